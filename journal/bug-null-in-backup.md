# A null in a backup's first line left answers incomplete

**How it showed.** A review of backup and restore tried a file that was edited by hand. With `"origin": null`, or a null among its kinds, `restore` ends in a stack trace.
Every answer then has `complete: false`, until `restore --abandon`. `backup` writes no such file.

**Cause.** `BackupFile.read` checks that each part of the catalog is there, but not what is in it, nor the origin. So the file passes the first reading, whose failure would take back the mark of a restore, and fails later.

**Fix.** `BackupFile.read` refuses a null in any list of the catalog, and takes a null origin for none.

**What failed first.** Nothing.

**Test.** `aNullOriginIsTakenOrRefusedCleanly` and `aNullKindIsTakenOrRefusedCleanly`, in `RestoreMishapsTest`. Without the fix each meets a `NullPointerException`, and then an incomplete answer.

**Checked.** A tester restored 11 backups, each with one null, on a real server. Three were taken and five refused cleanly, and answers stayed complete. A null inside an entry, for a kind's model or a key's name or hash, still ends in a stack trace, and leaves answers incomplete.
What it found is open, and no fix has been tried. `RestoreMishapsTest.aNullKindModelIsTakenOrRefusedCleanly` is expected to fail.

**Cost.** None.
