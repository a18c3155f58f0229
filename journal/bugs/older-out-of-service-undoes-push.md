# An "out of service" on its way undid a later push

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/older_out_of_service_undoes_push.py`.
The answer took 3 s to arrive. The dock was mended and pushed 12 meanwhile, and was then rejected.

**Cause.** The answer was let in because its time was in doubt, and then stored as if its time were exact.

**Fix.** By [the one rule of order](../reading-order.md), a doubt stays a doubt: the dock is unchecked until its next value.

**Test.** `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`.
