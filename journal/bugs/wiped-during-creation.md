# A server that was wiped during `create` blocked every later try

**Found** on real processes, while checking [the creation of a cluster](../creating-a-cluster.md).

**How it shows.** A founder is killed and wiped about half a second into `harbinger create`. No cluster exists, and every further request is refused until all folders are emptied. Nothing is lost.

**Cause.** The cluster's id follows from the founders' folders, and each saves it before the metadata exists. The new folder gives another id. A server with an id and no metadata must not create, since a real cluster may just have called it.

**Fix.** Simply going on with the others' id is unsafe, since the wiped seeds of a real cluster have an id and no metadata too. So the `server` file and each frame say whether the id is only *proposed*. That ends for good once a server has metadata, or hears from one for which it has ended.
A founder may go on with a proposed id. The first fork still follows from the present folders, so a cluster that the earlier try did create would be a rival, and would discard nothing.

**A bug in that fix.** A review found that a founder could take the proposed id to other, empty seeds, while the rest finished the first try. A seeded test got two clusters with one id, which would stop each other as rivals.
Twenty bits of an id are now a hash of its founders' names, and only the same names may go on with it.

**Cost.** One stored flag. A try with other servers is refused until the folders are emptied. An id has 43 random bits, where it had 63.

**Test.** `WipedDuringCreationTest`. If all servers crash after the cluster exists, and one is wiped, servers without marks meet [another wait](power-cut-needs-operator.md). That case is expected to fail.
It had been changed to give `servers recover` after it failed, which hid the wait, and has been put back.
