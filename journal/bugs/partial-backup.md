# Backup and export succeeded while sensors were known to be missing

**How it showed.** After an interrupted restore, or a lost shard, both exited with 0, and the export replaced the last whole one. Restoring any backup then ended `complete: false`.

**Cause.** Neither looked at the map.

**Fix.** Both ask before and after reading, and save nothing if the cluster is incomplete or was recovered meanwhile. The registry's cursors expire at a recovery. A restore that leaves
named sensors missing says so, exits with 1, and leaves answers incomplete.

**Test.** `PartialBackupTest`, whose two cases fail without the fix, and `RecoveryStateTest`.

**Checked.** An independent check ran real commands during a restore. `backup`, and `export` to a file or the terminal, saved nothing. The `export` of aa481e6 still exits with 0, since its requests are those of any listing. The check also found [a second recovery](second-recovery-forgets-loss.md) and [a restore](recovery-during-restore.md) that hid a loss.

**Cost.** No backup can be taken until the loss is restored or abandoned.
