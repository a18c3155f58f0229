# A forced recovery from a replica that missed a merge loses the donor's sensors

**Open.** The recovery names them as missing, answers there are incomplete, and a restore brings them back.

**Steps.** One of a shard's three servers dies just after a merge has begun. The merge ends on the other two. Those are then lost for good, before the first is back or has been replaced, and the operator forces a recovery.
A merge begins only while every copy of both shards is up to date, so the first failure must fall in its few seconds.

**Cause.** The survivor's lower shard has none of the donor's rows. It still has its own copy of the donor, but the metadata has deleted that group, so the copy is not used.

| Option | Why not |
|---|---|
| The donor drops its range only once every member has the rows | The donor is sealed meanwhile. One dead server would stop its writes and reads until it is replaced, in every such merge, to save data only after two more losses. |
| Register the sensors again from the directory | A row there has a kind and a place, but no gateway, budget or attributes. |
| A server keeps a deleted donor until its own lower shard has the merge, and a recovery reads it | Right. But the metadata must remember the donor and its range, which is a new stored field, and the recovery gains a new kind of source. |

None was built. The last is the one to build.

**Test.** `RecoveryDuringMergesTest` has an expected failure, with 20 sensors of 40 left.
