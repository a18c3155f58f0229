# After the restore of an older backup, a closed station dropped a later push

**Found by** an independent check of the order of readings, with `lab/bugs/recovery/old_backup_drops_push_after_out_of_service.py`.

**How it showed.** A dock was out of service in a backup of 0.3.0, and measured 12 ten seconds later. That push was delivered after the restore. It was acknowledged, and the dock kept probability 0.

**Cause.** Such a backup holds no time for an "out of service", and none of its own. Only the restore bounded it, so either might have been the later.

**Fix.** `restore` bounds it by the date of the backup's file, plus 5 s. It ignores a date from before the file's newest reading, and the restore's own time stays the upper limit.
Letting any push win was ruled out: one from before the closing would make a closed station a match.

**Test.** `BackupWithoutOrderTest`.

**Limits.** A copy that does not keep the file's date moves the bound to the time of the copy. If the machine that wrote the file was over 5 s behind, and no reading shows that, a delayed push from just before the closing can reopen the station.
