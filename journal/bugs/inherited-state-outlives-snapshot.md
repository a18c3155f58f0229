# An inherited state could differ from the log

**How it showed.** An independent check read [the change](../catching-up.md) before it landed. Neither case was reproduced on a cluster.

**Cause.** A leader may offer a snapshot that is older than the state which a replica has inherited. If that snapshot was empty, or held only some pieces of a split, the shard kept its state, and would have applied the later entries twice.
Also, a replica could inherit from one whose own inherited entries had been discarded, and so skip the entries that replaced them.

**Fix.** Every snapshot replaces the whole state, and nothing is inherited after a discard (ecdf31c0).

**Test.** `EmptySnapshotTest` covers the first case. `InheritedStateTest` covers the second.
