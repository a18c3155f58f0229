# A restore guessed whether a cluster was new

**How it showed.** A cluster that had lost all its sensors got a revoked key back. A new one with a test sensor got no keys or settings. Neither said so.

**Cause.** The guess went by the count of sensors.

**Fix.** A backup names its cluster. Its own cluster keeps its keys, settings and kinds. Another takes the keys that it has never revoked, the settings that are still at their defaults, and the built-in kinds that it has not changed. A backup
or cluster without an id counts as another. `restore` prints what it took and what it left.

**Test.** `RestoreAccessTest`, which fails without the fix, and `BackupFilesTest`.

**Checked.** An independent check restored a real backup of aa481e6 into that same cluster, upgraded. The revoked key stayed out. But such a cluster has no id, so it took the backup for another's, and a setting
that had been put back to its default got its old value again, which aa481e6 did not do. One that has sensors now keeps its settings and kinds against a backup without an id. And a first line that lacked
a part gave a stack trace, and left answers incomplete; it is now refused as no backup. `BackupFilesTest` has a case for each, which fails without its fix.

**Cost.** One more field in a backup's first line.
