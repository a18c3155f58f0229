# A restore forgot an arm that another gateway had sent since the backup

**Found by** an independent check of real servers, with `lab/bugs/budget/restore_forgets_arm_of_later_gateway.py`.

**How it showed.** A dock was backed up, given to another gateway, and armed there. After the restore its first gateway's cancel was confirmed, the reads took the whole budget, and the live arm's report came on top.

**Cause.** The backup's endpoint was taken for the only place where an arm could be.

**Fix.** A restored sensor with `reports` has one arm abandoned, whatever its backup shows (`LostLedgers.doubtEndpoint`). One whose arms the cluster still has on record is spared.
Doubting only in clusters with a second gateway would miss one that was added after the backup.

**Test.** `ArmReserveTest.throughARestoreFromBeforeItWasArmedElsewhere`.

**Cost.** Each restore into a new cluster takes 5 reads an hour for good from every sensor with `reports`. After three, it is not armed again.

[One rule for unseen arms](../unseen-arms.md) has since replaced `doubtEndpoint`, and covers forced recoveries too.
