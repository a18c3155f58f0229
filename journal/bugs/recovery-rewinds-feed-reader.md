# After a recovery, `resume` gave a kind's old lines again

**Found by** an independent check of the feed, on real processes. A kind's first shard was lost and recovered. The reader went on from the gap, and got every line of that kind's other shards a second time, so `seq` fell.

**Cause.** A cursor keeps each kind's place under the group of its first shard. The recovery gives a lost shard a new group, so the kind looked new.

**Fix.** At a recovery's gap, a kind with no place takes the lowest place that has no kind. Naming the kinds in the cursor would be exact, but would double a cursor that is already too long for proxies at 1,000 kinds.

**Test.** `FeedCursorTest.aRecoveryThatReplacesAKindsFirstShardRepeatsNoLine`.

**Cost.** None.
