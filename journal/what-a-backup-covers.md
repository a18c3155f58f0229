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
- If the map itself is turned back to before the mark was taken away, the mark returned. That gave complete answers without an acknowledged sensor, so [a recovery that forces the map now drops the mark](missing-sensors.md).
- A backup must work when disks are full, so it goes on without a mark if none can be set in 10 s.

**A test that held the old rule.** `RandomDisastersTest` registers ids again after its backup, and expected every restore to end with nothing missing. One seed of 30 lost a shard with its rows, and now ended with "may still be missing".
The test now requires that answer in that case, checks that answers stay incomplete, abandons the loss, and makes all its old checks.

**Keys.** A new cluster cannot know which keys were revoked after the backup. `restore` named only the first ten that it added, and none that an interrupted run had added. It now names every key of the backup that the cluster has, on every run.

**Tests.** `BackupCoverageTest`, `BackupFilesTest.backupsShareAMarkUntilASensorIsAdded` and `RestoreAccessTest`.

## An independent check

**A restore that stopped named no keys.** They were printed only after the kinds and gateways. So a run that failed in between, and was then abandoned, had brought back revoked keys without a word. `restore` now names the keys before it sends the first.
It also lists, as left out, a key whose name has another secret here. `InterruptedRestoreTest` stops a run after its first key.

**What held, on real servers.**

- Four of five servers were lost, with whole shards and their directory rows. A backup from before the last 60 registrations left every answer incomplete. The later backup brought back the rest, and only then were answers complete.
- Three folders of 0.2.0 were opened after a `kill -9`. They had 300 sensors, a changed built-in kind, 11 keys and a revoked one. The export, kinds, keys, settings and 43 sampled sensors were the same afterwards, and the revoked key got a 401.
- 0.2.0 then refused such a folder, and named the format. The new version opened it again.
- The backup of 0.2.0 gave the same again in a new cluster, though a first restore was killed and abandoned.

**The changed tests** are as strict as before. `RandomDisastersTest` asks the cluster which outcome to expect, so it would pass if no backup ever covered a loss, but `BackupCoverageTest` would not.
