# A wave of small splits overshot the limit on a server's replicas

**Found by** the suite: `HeapGuardTest.shouldLeaveSmallShardsWholeBeforeTheirReplicasFillTheHeap` failed, with the replicas at 88% of their heap, once splits [waited for watches](watch-misses-last-words.md).

**Cause.** Small shards stop splitting when a heartbeat says that a server is crowded, which it does only after the replicas are made. Splits that begin together all pass that check. The new wait probably brought them into step; that was not traced.

**Fix.** `SplitPolicy` also counts the replicas that are planned. The test is unchanged.

**Cost.** One pass over the groups for each small split.
