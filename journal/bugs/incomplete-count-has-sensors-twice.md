# With no recovery, an incomplete count has moved sensors twice, and is higher than the number of sensors

An independent check found it on real processes, and `adb4a9b2:lab/bugs/recovery/incomplete_count_has_sensors_twice.py` shows it.

**Promise:** P15 (docs/reference/guarantees.md lets a count include sensors that have left a shard only during a forced recovery).

**Steps:** five servers with replicas=3, and 800 sensors in eight shards. While one server is paused, all sensors move into one shard. The other two servers of a shard that they have left are killed, and the paused one goes on. Expected: at most 800, as the listing gives, and as with --control, which pauses no server. Got: `in_scope` is 900 for as long as the two are down. The answer does say `complete: false`.

**Cause:** a count adds the stale replica's part to the current ones. Only a listing lets its stale rows give way. How often: 2 of 2 runs.

**Fix.** A count follows the listing's rule. If a part that is not current has sensors, and so does another part, it compares their rows. With over 10,000 sensors it leaves out the parts that are not current.

**Test.** `StaleCopyTest` counted 201 of 200 without the fix.

**Cost.** Such a count takes a second round, with up to 10,000 rows. A larger one is lower than before, and names the same `missing`.
