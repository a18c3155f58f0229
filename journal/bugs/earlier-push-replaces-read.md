# A push replaced a reading that was measured after it

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/earlier_push_replaces_read.py`.
A read took 2 s to reach a dock, which pushed 12 bikes meanwhile and then answered 0. It was verified empty for 5 s, and then matched at over 0.99.

**Cause.** An answer was dated as exactly the time of its charge, though the device measures at some time up to its reply.

**Fix.** By [the one rule of order](../reading-order.md), an answer spans the time from its charge until the gateway had it. A push from that time that differs leaves the sensor unchecked.

**Test.** `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`.
