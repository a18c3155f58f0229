# A watch says that it skipped a change, though it skipped none

**Found by** an independent check on real processes (P100). Outside faults, 4 watches of 265 got a status with `skipped: true`, and were complete again at once. No change was missing.

**When.** The watch has no `seq` for a sensor, because it was moved or restored. Its next reading has a number above 1. At that search, its shard's trail of replaced readings is not whole.
In the real run that was because the replica was hiding another reading that was being saved.

**Cause.** A trail that is not whole may begin before the last search, so `Replay.follow` picks it up only from a number that it has sent. With no such number it ignores the trail, sees a jump from 0, and assumes a gap.

**Why it is left.** A trail that holds only the row with no reading would usually prove that nothing was skipped. But a trail that has lost its start looks the same after a closure, or after a second move.
A needless warning costs an app little, and a missing one can cost it a flood alert. So we did not loosen the rule just before a release.

**Test.** `BriefChangesTest.theFirstReadingAfterAMoveRaisesNoAlarmIfItsTrailIsKept` is expected to fail. It makes the trail partial by a flood of readings.
