# One stuck shard kept the sensors of sound shards frozen

**How it showed.** An independent check read it from the code. In the simulation a load moved one sensor into a shard without a majority, and five between two sound shards, and was refused.
After 25 s a search at the old place of one of the five still listed it. Such a sensor is in two shards, until the stuck one returns or somebody asks for its id. One that has yet to reach its new shard is not read.

**Cause.** A partition's leader finishes the writes that were given up. It took them as one batch, which ends only when every shard has taken its part. It also looked only at the first 10,000 ids.

**Fix.** Each pair of an old and a new shard has its own batch, of up to 10,000.

**Test.** `StuckShardTest.theOtherMovesAreFinishedForTheirWriter` failed without the fix. An independent check had meanwhile seen 50 and 135 sensors stay at both places on real servers. With the fix, that script found none after 10 s.

**Checked.** An independent check reran the script on five real servers with two killed. Ten seconds after the refused load, the sound places counted 1,406 of their 1,406 sensors.
In two more runs, two servers were paused amid loads that moved 12,000 sensors, and 31 loads were refused. Once the loads had ended no sensor was at two sound places, and when the servers came back all 12,000 were listed once.

**Cost.** More and smaller commands after a load that was given up. A sensor on its way to a stuck shard still waits for that.
