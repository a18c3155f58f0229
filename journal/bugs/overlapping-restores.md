# One restore ended another

**How it showed.** An independent check found it on a real server. A backup of 100 sensors was restored while one of 100,000 was under way. The large one then failed, and the cluster was healthy and gave complete answers with 8,190 sensors.

**Cause.** The map had one flag for a restore, and whoever finished cleared it. Reading the code showed two twins: a damaged file could clear it under a restore that had begun meanwhile, and any restore finished an interrupted one of another backup.

**Fix.** The map lists the backups whose restores have begun, each by its length and checksum. An end, or a damaged file, takes only its own off the list, and answers are incomplete until that is empty or `restore --abandon` is run.
A program that names no backup, as for 0.1.0, works as before. A file with a row that was refused did so too, [until such files were refused at the start](refused-row-ends-restore.md).

**Test.** `BackupFilesTest.oneBackupsRestoreDoesNotEndAnothers` fails if an end clears the whole list.

The check's script passed when run again.

**Checked.** An independent check ran the first script again, and no complete answer was short. An interrupted restore stayed unfinished through another backup's, a cut copy and a restart.
But a second run that could not read its file ended it, 2 times of 2, and the cluster gave complete answers with as few as 42,133 sensors of 60,000 ([since fixed](unreadable-file-ends-restore.md)).

**Cost.** One more pass over the file. A restore exits with 1 while another backup's is unfinished, so after interrupting one file for another, run `restore --abandon`.
