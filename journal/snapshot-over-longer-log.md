# Does a snapshot drop acknowledged entries?

**The suspicion.** `ReplicaStore.install` replaces the whole log with the leader's snapshot. An independent reading of the code pointed out that a voter may have acknowledged entries beyond that snapshot, which would then be lost.

**What was run.** `SnapshotOverLongerLogTest` stages it on three servers. A follower with a stalled disk holds 301 entries, and is offered a snapshot of the first 300. Its acknowledgement then commits the last one, and the leader dies.

The first stagings passed for the wrong reason. The follower learnt the commit index before the offer came: from an empty append in one, and in the others from a read that the third server's pre-vote had prompted. Only a stack trace showed that.

**Outcome: it holds.** When the offer does come first, MicroRaft's `fastForwardCommitIndex` sees that the log has the snapshot's last entry, and commits up to it without installing anything.
If the log lacks that entry, nothing after it can have been committed. An older source of MicroRaft that we read has no such step, so the test stays as a guard on the library.
