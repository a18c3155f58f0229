# A server that is wiped during `create` blocks every later try (open)

**Found** on real processes, while checking [the creation of a cluster](../creating-a-cluster.md).

**How it shows.** A founder is killed and wiped about half a second into `harbinger create`. No cluster exists, and every further request is refused until all folders are emptied. Nothing is lost.

**Cause.** The cluster's id follows from the founders' folders, and each saves it before the metadata exists. The new folder gives another id. A server with an id and no metadata must not create, since a real cluster may just have called it.

**Not fixed.** It was reproduced in the simulation, and no fix was built. Going on with the id that the others have is unsafe: the wiped seeds of a real cluster are in the same state, and would make a second cluster under its id.
A fix needs each frame to say whether its sender has metadata, and a way for a running server to give an id up.

**Test.** `WipedDuringCreationTest` is expected to fail.
