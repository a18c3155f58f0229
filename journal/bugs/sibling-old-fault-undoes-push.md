# A stored fault undid a sibling's later push

**Found by** an independent check of the clients and connectors: `adb4a9b2:lab/bugs/connectors/sibling_old_fault_undoes_push.py`.

**How it showed.** A monitor got probability 0 from a fault of ten minutes before.

**Cause.** [An earlier fix](sibling-ignores-fault.md) dated every fault by the answer.

**Fix.** A fault with a time is dated 1 ms after it, so it follows a sample of that time and nothing later.

**Test.** `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer`.

The same cause kept a sibling out of service after its fault had ended: `lab/bugs/connectors/sibling_stays_out_after_fault_ends.py`.
