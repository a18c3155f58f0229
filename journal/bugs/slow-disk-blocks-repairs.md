# A slow disk kept a busy shard from replacing a dead copy

**How it showed.** An independent check of replication found it (`adb4a9b2:lab/bugs/replication/slow_disk_blocks_repairs.py`). With one follower's fsyncs at 0.5 s, no repair ended while pushes went on.

**Cause.** A change needed every next voter to be caught up. The mark for that moved at each resend, every 0.4 s, so a slower acknowledgement never reached it. Behind that lay a limit of 3 s on the entry that proves the voters alive.
The same test kept a slow newcomer from being promoted, and a dead voter of four from being dropped.

**Fix.** Changes of members go by `Followers.follows`, which does not depend on how long the disk takes. See [the design](../one-bad-disk.md).

That passed its tests, but the script still failed. The planner gives a fifth copy only to a group whose four are all current, and it went by the same mark. So a leader's heartbeat now counts a voter that is only slow as a copy, and `status` does too.

**Test.** `SlowDiskTest` and `RepairBesideSlowDiskTest`. The second needed fsyncs of 1 to 2 s to fail: with quicker ones, a chance gap in the pushes let the repair through.
