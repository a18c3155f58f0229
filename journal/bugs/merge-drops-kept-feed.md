# A merge of small shards dropped a fifth of a feed that was within its limits

**Found by** an independent check of operations, on real processes.

**Cause.** Every shard of up to 25,000 sensors may keep `feed_shard_mb`, so two that merge have half the room. `MergePolicy` did not look at the feed.

**Fix.** Each replica reports the size of its feed, and two shards merge only if one could keep both. Giving the merged shard both allowances would have needed new stored state, and would let a shard's feed grow with each merge.

**What is left.** A split, or the removal of many sensors, lowers the room of a shard that had over 25,000. That was found by reading, and is not mended.

**Test.** `FeedFilesTest.shardsDoNotMergeIfOneCouldNotKeepTheFeedOfBoth`.

**Cost.** Small shards with full feeds stay apart. A server of 0.5.0 reports no size, so its shards merge as before.
