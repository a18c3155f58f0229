# Two clusters from before there were ids can take each other's folders (open)

**Found** while [giving clusters ids](../cluster-identity.md). It had only been reasoned about, and now has a test on released folders.

**How it shows.** Two clusters that 0.1.0 or earlier created have one set of credentials and the same server names. A server of one is started on a folder of the other, and its replicas join the groups with the same numbers.

**Cause.** Such folders hold no id, so all count as cluster 1.

**What is fixed.** Finalizing gives each cluster [a fork of its own](../naming-histories.md). A folder that has that fork is a rival in the other cluster, and takes no part.

**What remains.** A folder that never got its fork looks like that of a server which was down during the upgrade, and that one must be let in. Setting every such folder aside would discard the data of servers that are merely late. Use different credentials for each cluster.

**Test.** `ClustersWithoutIdsTest`. `shouldKeepOutAFolderOfTheOtherThatWasNeverUpgraded` is expected to fail.
