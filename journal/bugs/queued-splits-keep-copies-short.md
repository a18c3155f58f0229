# Queued splits kept shards short of a copy

**Found by** an independent check of the limits, on five servers with two million sensors.

**How it showed.** `shard_sensors` was lowered while a server restarted. Ninety seconds after its return, 8 to 15 shards still had four copies, and one server used a core more than the others.

**Causes.** All due splits are planned at once, and then wait for their turns. A shard counted as splitting from the plan on, and so could not be given a copy. The planned halves kept the four servers that ran at the time.
Each waiting split also had its shard sort all its sensors in every round, only to find that it had no turn.

**Fix.** Only a split that has begun holds up a missing copy or a move between zones. A group that is yet to be founded is planned again when it can have more copies, or need no longer be [exposed](../one-rule-for-survival.md).
A split that was refused a turn remembers its shard's size, and asks with that before it looks for a cut again.

**Tests.** `SurvivalTest.shouldGiveShardsTheirCopiesBackWhileTheirSplitsAreQueued` and `SplitTurnsTest`.

**Cost.** A shard may be copied to a server just before it is split.

**Not yet shown on real servers.** The script that found the bug needs 20 GB, and has not been run since the fix. A copy with 400,000 sensors, heaps of 800 MB and shards of 2,000 failed twice.
Copies came back until the heaps were full, and 98 and 55 shards then stayed short. In the second run, `status` showed the other servers at 91% of their allowance, so that copy was too small to judge the fix.
It did show two things that may still miss the 90 s. Copies came back at under two a second on idle servers, three at a time. And a shard that splits before it has its fifth copy leaves two shards without one, so the count first rose from 128 to 175.
