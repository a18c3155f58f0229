# A sibling's fault in whole seconds lost to a value of that second

**Found** by reading the code. No release had this.

**How it showed.** A shared device said that it was out of service at 12:00:05. Its other sensor had pushed a value at 12:00:05.5, and went on matching, though the fault may have been the later.

**Cause.** The cluster takes a whole second for any moment of it. But the gateway [dates a sibling's fault 1 ms late](sibling-fault-dated-late.md), so that it follows a value with the same time, and that made the time look exact.

**Fix.** The gateway then sends the fault a second time, at the whole second. That disputes a value from later in the second, and changes nothing otherwise. Dating the fault at the second's end was not built, since it would reject a sensor that had recovered.

**Cost.** One more pushed line for each such fault.

**Test.** `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer`, and `lab/bugs/connectors/sibling_fault_in_whole_seconds.py`.
