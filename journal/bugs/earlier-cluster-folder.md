# A folder of an earlier cluster was let in

**How it showed.** After a new cluster was created with the same credentials, two servers of the old one were started. The new cluster answered with the old one's sensors, or deleted its own replicas.

**Cause.** Every cluster had the id `harbinger`, so equal group ids passed for the same groups.

**Fix.** Each creation has [its own id](../cluster-identity.md), in the map, the `server` file and every frame. Servers of two clusters ignore each other and log why. Neither changes its data.

**Test.** `EarlierClusterTest`. `ReleasedClusterTest` starts the folders of three real servers of each release, which must agree on one id by themselves, and keeps one out of a new cluster. The first fails 3 of 4 without the fix.

**Checked.** An independent check ran two servers of a recovered earlier cluster beside a new one, and wiped one of the new servers, on 20 seeds. The other two always answered whole, with only their own sensors. In 8 the wiped one did not come back to the new cluster: with its seeds away for 3 s, an empty folder joined whoever called. That [has been fixed](wiped-joins-earlier-cluster.md).

**Cost.** Two clusters that 0.1.0 created with one set of credentials still have the same id.
