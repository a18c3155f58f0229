# A fault beside a sample's age did not reach the device's other sensors

**How it showed.** An independent check of the fixes to connectors found it (`lab/bugs/connectors/sibling_ignores_fault_with_age.py`). No release had it.

**Cause.** The fault was dated 1 ms after its sample. Each reply rounds the age anew, so the fault often seemed earlier than the value that had been pushed.

**Fix.** It is dated 2 s after the sample, or at the request if that is sooner.

**Test.** `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer`, whose expectation was the bug.
