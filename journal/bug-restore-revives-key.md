# A restore guessed whether a cluster was new

**How it showed.** A cluster that had lost all its sensors got a revoked key back. A new one with a test sensor got no keys or settings. Neither said so.

**Cause.** The guess went by the count of sensors.

**Fix.** A backup names its cluster. Its own cluster keeps its keys, settings and kinds. Another takes the keys that it has never revoked, the settings that are still at their defaults, and the built-in kinds that it has not changed. A backup
or cluster without an id counts as another. `restore` prints what it took and what it left.

**Test.** `RestoreAccessTest`, which fails without the fix, and `BackupFilesTest`.

**Cost.** One more field in a backup's first line.
