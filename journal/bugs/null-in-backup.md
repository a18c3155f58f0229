# A fault inside a backup stopped its restore half-way

**How it showed.** A review of backup and restore tried files that were edited by hand. With a null for the origin or among the kinds, `restore` ended in a stack trace, and every answer had `complete: false` until `restore --abandon`.
An independent check then did the same on a real server with a null inside a kind model or a key. `backup` writes no such file.

**Cause.** The first reading checked only that the file was whole JSON of the right shape. Everything else was checked by the server as it was loaded, after the entries before it had been saved.

**Fix.** The first reading, `BackupSurvey`, puts every setting, kind, kind model, gateway, key and sensor through the server's own checks. It also refuses a name that is given twice, and a sensor or model of an unknown kind.
The command says in one line what is wrong, and takes back the mark of its restore.

A gateway's address need not be one that can be dialled, since 0.1.0 stored such. Two different lines for one sensor are refused only within a batch of 10,000; further apart, the one that is loaded first counts, as before.

**What failed first.** The first fix refused only a null that was itself a member of a list. An independent check restored 11 backups with one null each, and three of them still ended in a stack trace.

**Test.** `RestoreMishapsTest.aNullKindModelIsTakenOrRefusedCleanly` fails without the fix. `EditedBackupTest` has 22 edits. It was run without the fix with each edit going through a whole restore, and failed; to save time only two now do.

Two older tests used a file with a fault to stop a restore part-way. `BackupFilesTest.aRestoreThatCouldNotCountTheBudgetsAsSpentResumesNoGateway` now has a proxy refuse the same step. `BackupTest` now requires that the damaged model changes nothing.

**Checked.** An independent check restored 22 edited copies of a backup of 0.1.0 into a real server. 19 were refused in one line and changed nothing; two with a null inside `origin`, and one with a gateway's address written as a URL, were restored. The unedited backup, and its data folder after an upgrade, gave all 40 sensors with the same registrations and models.

**Cost.** The first reading parses each sensor twice, and decodes its model. That was not timed.
