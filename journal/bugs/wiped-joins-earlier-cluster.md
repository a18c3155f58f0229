# A wiped server joined an earlier cluster

**How it showed.** An independent check [wiped a server beside an earlier cluster](earlier-cluster-folder.md) with the same credentials. In 8 of 20 seeds it joined that one, and had to be emptied again.

**Cause.** After 3 s without a seed, an empty folder joined whoever called. An earlier cluster calls on a name and address just as the right one does. A server without seeds did so at once.

**Fix.** An empty folder joins only the cluster of a seed. It joins another caller only if every seed has just said that it has no cluster either. A founder without seeds has its cluster's id in `created-NAME`, and joins no other.

**Test.** `EarlierClusterTest.shouldNotLetAWipedServerJoinTheEarlierClusterWhileItsSeedsAreAway` fails with the 3 s put back, and `CreationTest.shouldJoinOnlyTheClusterThatItCreatedOnANewDisk` with only the id taken out.

**Checked.** An independent check wiped a real server while its only other seed was away, and let a server of an earlier cluster call it. In that one run it did not join within 15 s, and its log said why. Its joining the right cluster afterwards, and the mark, were not tried.

**Cost.** A wiped server whose seeds are all gone must be given a running one, as its log says. So the same command line no longer always does for an empty disk. The burn's operator now does that, and so does `RandomDisastersTest`, whose seed 310129 wiped one seed while the other two were lost.

**Left.** A server with neither seeds nor a mark has nothing to go by, and joins the first that calls. An older mark gets its id at the next start with `--create`.

**Since then.** [The mark is gone](../creating-a-cluster.md), so every server without seeds joins the first cluster that calls it.
