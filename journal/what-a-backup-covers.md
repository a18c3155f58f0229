# Which backups make up for sensors that nothing names

**Problem.** A forced recovery can lose a shard together with the directory rows that name its sensors. Answers then stay incomplete until a restore. Any backup of the same cluster ended that, even one from before those sensors were registered.
The cluster then called answers complete that lacked them.

**Options.**

| Option | Result |
|---|---|
| No backup clears such a loss; the operator always abandons it | Safe, and least code. But the operator cannot learn whether anything is missing, even in a town whose sensors have not changed for a year. |
| Keep each shard's count in the map | It lags by seconds, changes the map all through an import, and one removal hides one addition. |
| Compare the backup's time with that of the last registration | That time is lost with the directory, and it would rest on wall clocks. |
| **A mark in the map, which the first added sensor takes away** | Chosen. It is exact, and costs one change of the map after each backup. |

**Design.** See `BackupMark`. Backups share a mark while no sensor is added, so a failed backup does not spoil yesterday's. The mark is random, so it also proves which cluster the backup is of, even one with no id. The flag `own_backup` is gone.

A restore adds sensors too, and so takes the mark away. The loss therefore keeps its own copy, from the moment of the recovery.

**Limits.**

- The mark is for the whole cluster. A sensor that was added to an unharmed shard also makes the restore ask for `--abandon`. So does a backup of 0.2.0, which has no mark.
- If the map itself is turned back to before the mark was taken away, the mark returns. That is one of the changes that only the lost servers held, of which a recovery already warns.
- A backup must work when disks are full, so it goes on without a mark if none can be set in 10 s.

**A test that held the old rule.** `RandomDisastersTest` registers ids again after its backup, and expected every restore to end with nothing missing. One seed of 30 lost a shard with its rows, and now ended with "may still be missing".
The test now requires that answer in that case, checks that answers stay incomplete, abandons the loss, and makes all its old checks.

**Keys.** A new cluster cannot know which keys were revoked after the backup. `restore` named only the first ten that it added, and none that an interrupted run had added. It now names every key of the backup that the cluster has, on every run.

**Tests.** `BackupCoverageTest`, `BackupFilesTest.backupsShareAMarkUntilASensorIsAdded` and `RestoreAccessTest`.
