# Another backup's restore ended one that a sensor had stopped

**How it showed.** Reading the code, and then a test with a real server. A gateway was removed during a restore, which stopped at its first sensor. The restore of an empty backup then succeeded, and the cluster no longer counted anything as missing.

**Cause.** A refused row was taken to mean that the file could never be restored, so its restore was left for any other to end.

**Fix.** Such a file is now [refused at the start](null-in-backup.md). A row that is refused later means that the cluster has changed, so the restore stays unfinished until it is run again or abandoned.

**What failed first.** Nothing.

**Test.** `InterruptedRestoreTest.aRestoreThatASensorStoppedIsNotEndedByAnotherBackups` fails without the fix.

**Checked.** On a real server, an independent check removed a gateway just before a restore sent its sensors, once. The command exited with 1 and named a sensor, and a second run added the 10 of 50 that were lacking.

**Cost.** None.
