# A restored id took a push from its later life

**How it showed.** An independent check of the operator's tools found it on real servers, with `adb4a9b2:lab/bugs/operating/restored_sensor_takes_other_kinds_push.py`.
After a backup, a dock became an air monitor, pushed 40 and was removed. Once restored, it took a repeat of that push as 40 bikes.

**Cause.** The restore overwrote the tombstone's place and kind, so the shard saw no move.

**Fix.** If the tombstone is of another place or kind, the restore counts as a move.

**Test.** `PushesAcrossLivesTest.shouldTakeNoPushFromWhereARestoredIdWasBeforeItsRemoval`.
