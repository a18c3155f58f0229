# `false` became a reading of 0 for a sibling

**Found by** an independent check of the connectors: `lab/bugs/connectors/sibling_takes_false_for_zero.py`.

**How it showed.** Polluted air matched a search for clean air.

**Cause.** A push cannot say that its value was a boolean, and only servers know the kind.

**Fix.** Booleans are not pushed for siblings. The cost is that a two-state sibling whose value is a boolean learns only from its own reads.

**Test.** `SharedReplyTest.onlyAValueThatAReadWouldGiveIsPushed`.
