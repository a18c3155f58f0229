# A restore before finalizing kept nothing back for an unseen arm

**Found by** an independent check of the operator's tools, with `lab/bugs/budget/restore_before_finalize_forgets_arm.py`.

**How it showed.** A backup was restored into a cluster that ran this release, but was not finalized yet. A dock that had been armed through another gateway since the backup then had 35 contacts in an hour.

**Cause.** The record of [unseen arms](../unseen-arms.md) needs cluster version 9, and had replaced a rule that did not. Finalizing made up for nothing.

**Fix.** Before version 9, a restore of a lost history adds one abandoned arm to each sensor with `reports` that it places. Replicas of 0.3.0 heed that count too.
When a shard takes the rules of version 9, it allows for an unseen arm of every sensor if any restore or forced recovery has left it a floor of numbers. That also covers those that 0.3.0 ran.

**Left.** Until it is finalized, the cluster keeps nothing back for any other sensor, as in 0.3.0. After that, it still keeps nothing back for one without `reports` that the backup lacked, and that is first registered later.
Each has an expected failure in `UnseenArmTest`, with 34 contacts in an hour: `aSensorWithoutReportsIsRestoredAndTheUpgradeIsNotFinalized` and `aSensorThatTheBackupLacksIsRegisteredAfterFinalizing`.

**Cost.** A sensor with `reports` that is restored before finalizing loses 10 reads an hour in place of 5, since no older field can say that its arm was counted.
Finalizing a cluster that was ever restored, even from its own backup, or recovered costs what the restore of another's backup does, and one cancel for each sensor.

**Test.** `UnseenArmTest.theRestoreComesBeforeTheUpgradeIsFinalized`, also with a backup that has no record of arms. The script's worst hour now has 24 contacts.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
