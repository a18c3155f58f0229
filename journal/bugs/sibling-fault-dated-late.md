# A stored fault undid a sibling's push of 1.5 s later

**How it showed.** An independent check of the connectors found it, with `adb4a9b2:lab/bugs/connectors/sibling_fault_dated_late.py`. No release had this.

**Cause.** [The allowance for a rounded age](sibling-ignores-fault-with-age.md) was added to exact times too.

**Fix.** A fault that states its time is dated 1 ms after it.

**Cost.** None known. Beside a rounded age, a push within 2 s of the sample still gives way to the fault.

**Test.** `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` has its first expectation back. Changing that had been a mistake.
