# A restore took a device's share for an arm that had ended

**Found by** an independent check of the fixes, with `lab/bugs/budget/restore_takes_share_for_ended_arm.py`.

**How it showed.** Three sensors shared a device with 10 reads each, and one had once had `reports`. After a restore one had 0.

**Cause.** A sensor keeps its last arm's endpoint, in case it is armed again in entries that are lost. Switching `reports` off did not clear that. The restore took it for a live arm, and claimed 11 reads for it.

**Fix.** The endpoint is forgotten once a sensor neither has `reports` nor may hold an arm, whichever ends last. A first try cleared it only where a sensor gets a new slot, which a change in place does not, and with `Origin.cancelled`, which keeps an endpoint that has no gateway.

**Test.** `ArmReserveTest.anArmThatEndedLongAgoTakesNoShareInARestore`.
