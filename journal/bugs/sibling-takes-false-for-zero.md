# `false` became a reading of 0 for a sibling

**Found by** an independent check of the connectors: `lab/bugs/connectors/sibling_takes_false_for_zero.py`.

**How it showed.** Polluted air matched a search for clean air.

**Cause.** A push cannot say that its value was a boolean, and only servers know the kind.

**Fix.** At first booleans were not pushed for siblings. Now [they go as booleans](sibling-bays-learn-nothing.md), which servers refuse unless the kind has two states.

**Test.** `SharedReplyTest.onlyAValueThatAReadWouldGiveIsPushed`.
