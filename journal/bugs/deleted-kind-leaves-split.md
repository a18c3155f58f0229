# A deleted kind left half a split behind

**Found by** an independent check of replication, with `adb4a9b2:lab/bugs/replication/deleted_kind_leaves_split.py`.

**How it showed.** A kind was deleted while its shards were divided ahead of a load. One group stayed, and the next kind of that name took no sensors in its range. Backups then failed for the whole cluster.

**Cause.** A write to the metadata is compared only on the entries that it changes. The deletion changed the groups that it had seen, and the split added a new one, so both applied. The split then called its deleted parent for ever.

**Fix.** Adding a half also writes its parent's entry, so one of the two writes always fails and looks again. That covers every source of splits, and the replacement of a kind by a restore. Comparing the parent without writing it would not stop a deletion that comes second. The metadata leader deletes a half that has no parent, which heals a cluster that has one.

**Test.** `DeletedKindTest.shouldLeaveNoHalfOfASplitThatBeginsAtAnyStepOfItsDeletion` and `shouldClearAwayTheHalfOfASplitThatAnOlderReleaseLeft`.
