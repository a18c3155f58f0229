# A shared device's fault missed its other sensors

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/sibling_ignores_fault.py`.

**How it showed.** The air monitor of a faulty post matched at 0.999.

**Cause.** The fault was pushed as ten years old, or with the stored sample's time, and was refused.

**Fix.** It is dated by the answer, less any age from a cache, [unless it has a time](sibling-old-fault-undoes-push.md).

**Test.** `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer`.
