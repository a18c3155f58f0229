# A restore dropped the push that ended an outage

**How it showed.** An independent check of the operator's tools found it on real servers, with `lab/bugs/operating/restore_drops_push_after_out_of_service.py`.
After any restore, a value that was measured before it and pushed after it was acknowledged and dropped, if its sensor had been out of service.

**Cause.** A restore widened the time of every "out of service" up to the restore, and a backup did not hold that time.

**Fix.** A restore leaves the time alone, and a backup holds it with the place in [the one rule of order](../reading-order.md).

**Test.** `PushesAcrossLivesTest.shouldTakeALateValueThatFollowsAnOutOfServiceFromBeforeARestore`.
