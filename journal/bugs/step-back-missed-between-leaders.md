# A step back was missed while a shard had no leader

**How it showed.** An independent check of clocks found it on real servers, with `adb4a9b2:lab/bugs/recovery/step_back_missed_between_leaders.py`.
Two servers were paused around the step, and one shard kept ages that were 120 s too young.

**Cause.** Only the leader's memory held the time before the step.

**Fix.** Every server remembers when the time that most servers keep last went back, and a shard stores when it last dropped its dates. A leader compares the two every second, so an entry that is lost is also made again.
A server speaks only for shards that it held at the step. Otherwise one that started alone with a fast clock, and then joined, would cost every shard that it came to lead its evidence.
A step is still missed if every server that held the shard restarts before any of them leads it.

**Test.** `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime`, without leaders. `shouldDropTheDatesOfOneStepOnlyOnce` guards the other side.
