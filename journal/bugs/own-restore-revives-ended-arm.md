# A cluster's own backup revived an arm that had ended

**Found by** an independent check of restores, with `lab/bugs/budget/own_restore_revives_ended_arm.py`. No release had it.

**How it showed.** A dock's arm was cancelled after a backup, and the dock joined a shared device. The restore put the arm back on record, and the next takeover left the dock with no share.

**Cause.** Any liability that the cluster no longer had was taken for news. The server did not know whose backup it was restoring.

**Fix.** `restore` sends the cluster's own backup with `own=true`. A registered sensor then inherits no liability, since the cluster has seen all that followed.

**Test.** `ArmReserveTest.aClustersOwnBackupRevivesNoArmThatHasEnded`.

**After a forced recovery** it still happened, until [each sensor recorded whether its history was lost](../unseen-arms.md).
