# A backlog of pushes on an ordinary disk lost over 100,000 lines of the feed

**Found by** an independent check of the feed, on real processes. With fsyncs of 10 to 30 ms, a lone server lost 116,000 of 1.2 million acknowledged readings, and three servers lost 42,000. `status` said `healthy`.

**Cause.** A chunk takes three fsyncs, which is 2 MB a second on such a disk, and the log takes pushes several times faster. `ChunkFiles.save` threw away every chunk beyond the 128th that waited, trusting the other replicas to have it. They were doing the same. The hourly sealing of over 128 shards could overflow that queue with no load at all.

**Fix.** `save` discards nothing. `Backlog` bounds the queue by bytes, so that many small chunks do not trip it. A server lets go of a chunk only when a majority of its group say that they have the file, and otherwise its groups refuse pushes. [The design](../feed-owes-its-files.md) has the options.

**Tests.** `FeedFilesTest.disksThatTakeNoFileRefusePushesAndLoseNone`, `slowFollowersHoldUpAQuickLeader` and `oneSuchDiskOfThreeHoldsNobodyUpAndIsNotHealthyUntilItHasItsCopies`.

**Cost.** A burst beyond 8 MB goes at the pace of the disks. Readings that answer our own reads are not refused, so they can add to a full queue, by about 24 bytes each.
