# A null in a backup's first line leaves answers incomplete

This is open.

**How it showed.** A review of backup and restore tried a file that was edited by hand. With `"origin": null`, or a null among its kinds, `restore` ends in a stack trace.
Every answer then has `complete: false`, until `restore --abandon`. `backup` writes no such file.

**Cause.** `BackupFile.read` checks that each part of the catalog is there, but not what is in it, nor the origin. So the file passes the first reading, whose failure would take back the mark of a restore, and fails later.

**What was tried.** No fix. `BackupFile.read` should refuse such a file.

**Test.** `aNullOriginIsTakenOrRefusedCleanly` and `aNullKindIsTakenOrRefusedCleanly`, in `RestoreMishapsTest`, are expected to fail. Each meets a `NullPointerException`, and then an incomplete answer.
