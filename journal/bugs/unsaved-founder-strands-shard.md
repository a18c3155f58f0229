# One lost disk stopped a new shard

**How it showed.** The burn, seed 20900017. A shard split just as one server's disk stopped syncing. That server then lost power, and another's disk was wiped. Every other group went on, but the new shard waited for a forced recovery.

**Cause.** A server said that it had founded its replica before that was on its disk. After the power cut it had none, which looks like lost data. So two of three replicas counted as lost.

**Fix.** It answers once the replica is durable. Until then the group is not created and holds nothing, and the plan is made again without a server whose disk takes no writes.

**What failed first.** The fix moved every simulated run by some milliseconds, and a case of `StoredSampleAfterMoveTest` failed. The planner had read its sensor 27 s before the test asked for a read, so the sensor was resting, as [the planner's page](../../docs/internals/planner.md) says. That test was mended.

**Test.** `UnsavedFounderTest` fails without the fix. The seed is in `lab/failed-seeds.txt`.

**Checked.** An independent check froze one of three real servers' disks, asked for a new kind and a split, cut that server's power and wiped another. The cluster became healthy with every sensor 4 of 4 times; before the fix, two new shards were left stuck in 1 of 2. With one disk full, a kind and a split still went through, 2 of 2.

**Cost.** A new group waits for a sync on its slowest server.
