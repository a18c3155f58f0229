# A stuck recount let two sensors spend one share

**Found by** reading the code. The design of [shared devices](../shared-devices.md) had admitted it.

**How it showed.** A forced recovery turned one sensor back to a share of 20, after another had taken 25. The first partition of the directory then stopped, so nothing recounted the shares. In the second hour the simulated device had 33 contacts.

**Cause.** A forced shard rested its sensors for an hour, and trusted the recount to end by then.

**Fix.** A recovery that forces a shard puts its floor of sequence numbers in the map, and the recount takes it out just before it ends. Meanwhile no leader reads a sensor that has a device and whose numbers have reached that floor.
Those are the sensors of the forced shards, wherever they move to. A second recovery keeps the first one's floor. This applies from cluster version 9.

A flag in the forced shard was considered. A move keeps its share without a claim, so it would have escaped that.

**Cost.** Two writes of the map for each such recovery. While a recount is stuck past the hour, those sensors stay unread.

**Test.** `StaleShardTest.shouldNotSpendAShareThatIsTurnedBackWhileTheRecountIsStuck`.
