# An arm from a lost history took a sensor past its budget

**Found by** reading the code, after an independent check of restores.

**How it showed.** In the simulation, a dock that was read at its full budget also made one report and four repeats, under an arm that the cluster did not know. That took one of these:

- A forced recovery lost a change of gateway, or a whole life of a removed sensor.
- The sensor was registered or armed in a new cluster before the restore, or the backup lacked it.
- The sensor got `reports` after the backup.

The opposite happened too: a repeated restore, or a cluster's own backup after a forced recovery, brought back an arm that had ended.

**Cause.** Each path decided for itself whether to doubt the record of an arm, and none recorded that it had.

**Fix, and its cost.** [Each sensor records that its history was lost, and allows for one unseen arm](../unseen-arms.md).

**Tests.** `UnseenArmTest`, and `ArmReserveTest.throughANewKeyAndARestoreFromBeforeItsReportsWereSwitchedOn`, which was expected to fail.
