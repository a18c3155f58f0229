# A split's child saved another header until it was built

**How it showed.** In burn seed 10 a server was paused just after it had adopted its half of a split. Its snapshot said that it had no sensors, and the state restored from it said 32.

**Cause.** Until it is built, a child's snapshot is the parent's image of it, whose header left out three numbers that a restore works out again. Nothing reads them from a snapshot, so no answer was wrong.

**Fix.** The parent fills them in.

**Test.** `RebuiltStateTest.shouldDescribeASplitsChildAlikeBeforeAndAfterItIsBuilt` fails without the fix.

**Checked.** An independent check let shards split on five real servers, at a `shard_sensors` of 40, through six pauses and two kills. Afterwards all 417 ids were as their writes allowed, and a complete search listed each of the 404 sensors once. The snapshots' headers were not read.

**Cost.** One more pass over the rows of a split.
