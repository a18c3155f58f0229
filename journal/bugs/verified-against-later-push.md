# A dock was verified after it had pushed that it is empty

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/verified_against_later_push.py`.
A reply of 12 took 1.5 s. A push of 0 was acknowledged meanwhile, and the dock then became a verified match.

**Cause.** Only an arriving push ended a verification, so the result depended on which came first.

**Fix.** An answer verifies only if its value is surely the newest, by [the one rule of order](../reading-order.md).

**Test.** `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`. A case of `PushesTest` asserted the wrong rule, and was replaced by `oneFromAfterTheAnswerWasHeardKeepsThatFromVerifyingAndIsShownAtOnce`.
