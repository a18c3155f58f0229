# `status` blamed the disk of a server that was short of CPU

**Found by** [the runs at full size](../scale-of-this-release.md), on crowded hosts.

**How it showed.** `status` said that a disk had been far slower than the others', though its fsync now took 0 to 2 ms. Those were mostly the starved servers.

**Cause.** The time of an fsync includes its thread's wait for a CPU.

**Fix.** While a server waits for a CPU a tenth of the time or more, its disk counts as slow only if an fsync takes 200 ms, which is two periods of a CPU quota. The two figures are reasoned, and were not measured on such hosts.

**Test.** `StragglersTest.aDiskIsNotBlamedForTheWaitsOfAServerThatIsShortOfCpu`

**Cost.** A server with both a mildly slow disk and too little CPU keeps its leads, unless it is listed for its CPU.
