# A second run that could not read its file ended an interrupted restore

**How it showed.** An independent check killed a restore on a real server, ran it again, and moved the file away as it began. The cluster then answered as complete with 42,133 of 60,000 sensors, and once more with 50,533. No release had this.

**Cause.** [Keeping restores apart](overlapping-restores.md) let a run give up its backup's name whenever the first reading failed, since the same bytes would have failed before. But a read error is no property of the bytes.

**Fix.** The server says whether that backup's restore was under way already. The command gives up only one that it began.

**What failed first.** Nothing.

**Test.** `BackupFilesTest.aRunThatCannotReadItsFileDoesNotEndAnEarlierRunsRestore` fails without the fix.

**Checked.** The check ran the script again. After both runs that could not read the file, answers stayed incomplete, and two runs at once then restored all 60,000.

**Cost.** If the reply to a restore's first request is lost and the file is damaged, answers stay incomplete until `restore --abandon`.
