# A watch said that it skipped a change, though it skipped none

**Found by** an independent check on real processes (P100). Outside faults, 4 watches of 265 got a status with `skipped: true`, and were complete again at once. No change was missing.

**Cause.** The watch had no `seq` for a sensor, because it was moved or restored, and its next reading had a number above 1. The shard's trail counted as partial, because the replica was hiding another reading that was being saved. `Replay.follow` then ignored the trail, saw a jump from 0, and assumed a gap.

**Fix.** Hiding a reading no longer makes a trail partial. A trail that is truly partial is consulted too: if it begins with the row that has no reading, nothing numbered is missing.
That had been left because a trail looks the same after a second move. A shard now says so itself, when it has both forgotten notes and edited a sensor since the watch's last search.

**Tests.** `BriefChangesTest.theFirstReadingAfterAMoveRaisesNoAlarmIfItsTrailIsKept`, and the calm rounds of `ChangesBesideWritesTest`.

**Cost.** A watch that falls behind a shard's notes is told `skipped` if that shard has had any edit meanwhile.
