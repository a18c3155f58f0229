# A wiped founder joined an earlier cluster

**Found by** an independent check of recovery.

**How it showed.** A founder without seeds lost its disk. A forgotten cluster with the same credentials called it first, and it served that cluster's data. `lab/bugs/recovery/wiped_server_joins_earlier_cluster.py` shows it.

**Cause.** [The first fix](wiped-joins-earlier-cluster.md) still let a server join any caller if it had no seeds, or if those were empty or removed.

**Fix.** An empty server joins only through its seeds. See [naming histories](../naming-histories.md).

**Test.** `EarlierClusterTest.shouldNotLetAWipedServerJoinTheEarlierClusterWhileNoSeedHasData` and `shouldGoWithMostOfItsSeedsIfOneIsBackOnAFolderOfTheEarlierCluster`
