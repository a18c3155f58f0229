# A server that was wiped during `create` blocked every later try

**Found** on real processes, while checking [the creation of a cluster](../creating-a-cluster.md).

**How it shows.** A founder is killed and wiped about half a second into `harbinger create`. No cluster exists, and every further request is refused until all folders are emptied. Nothing is lost.

**Cause.** The cluster's id follows from the founders' folders, and each saves it before the metadata exists. The new folder gives another id. A server with an id and no metadata must not create, since a real cluster may just have called it.

**Fix.** Simply going on with the others' id is unsafe, since the wiped seeds of a real cluster have an id and no metadata too. So the `server` file and each frame say whether the id is only *proposed*. That ends for good once a server has metadata, or hears from one for which it has ended.
A founder may go on with a proposed id. The first fork still follows from the present folders, so a cluster that the earlier try did create would be a rival, and would discard nothing.

**Cost.** One stored flag. A try with other voters is refused once the earlier one has made a replica.

**Test.** `WipedDuringCreationTest`. Its new case first expected no operator even where all servers crashed after the cluster existed. That is [another wait](power-cut-needs-operator.md), so those cases now give `servers recover`, and each instant is also run with only the wiped server crashing.
