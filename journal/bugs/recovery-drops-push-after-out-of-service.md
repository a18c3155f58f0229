# A recovery dropped the push that ended an outage

**How it showed.** An independent check of recovery found it on real servers, with `adb4a9b2:lab/bugs/recovery/recovery_drops_push_after_out_of_service.py`.
A value that was measured while the cluster was down was acknowledged and dropped.

**Cause.** A forced recovery widened the time of every "out of service" up to the recovery.

**Fix.** That still keeps it from rejecting the sensor, but no longer moves its place in [the one rule of order](../reading-order.md).

**Test.** `ReadingOrderTest.aLateValueFollowsAnOutOfServiceAcrossARestoreOrRecovery`.
