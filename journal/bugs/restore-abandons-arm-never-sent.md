# A restore takes 5 reads an hour for good from a sensor with `reports` that was never armed, even from a new backup (open)

An independent check found it on real processes, and `lab/bugs/budget/restore_abandons_arm_never_sent.py` shows it. The cause comes from reading the code.

**Promise:** P39 and P64. docs/reference/contact-budget.md assumes such an arm only of "the sensors in a backup of 0.3.0 or before, and any that is first registered after a restore or a forced recovery".

**Steps:** a CoAP dock is registered with `reports` behind a paused gateway, so it is never contacted. This release backs it up, and restores it into a new cluster. The gateway, the same process, is resumed, and the dock is read once.

**Expected:** no abandoned arm. Got: `abandoned_arms: 1`.

**Cause:** a backup cannot say "never armed". ArmBudgets.presume gives such a sensor Origin.ANY_BOOT, which no cancel can match, so ArmBudgets.closed abandons it. The sensor might have been armed after the backup, so the cure may be to say so in the manual.

**What was tried.** The backup was made to name the gateway's boot. If that boot still ran after the restore, and had used one endpoint, no arm was abandoned. That worked in the simulation, and was taken out again.
It is unsafe: since the backup the sensor may have been [armed through another gateway](restore-forgets-arm-of-later-gateway.md). The backup, the first gateway's memory and the device's answer to a cancel are then all as in this script.
So a rule that passes this script allows a 31st contact there. The script is expected to fail.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
