# A young cursor got a final 400 once its shards had merged

**Fixed.** Listings are promised to carry on through a merge.

**Found by** an independent check of a record of requests, on three servers with over 50 small shards.

**Cause.** If another server stalls during a page, the cursor carries a pin for each shard. Each pin costs a scan, so a cursor with over twice as many pins as the kind has shards was refused as forged. That allowed for splits, and was older than merges.

**Fix.** The bound also counts the groups that have been deleted, which the metadata remembers. A 410 would have been simpler, but would still have ended the listing. A number in the cursor could be forged too.

**Test.** `MergeTest.shouldGoOnWithALongCursorOnceMostOfItsShardsHaveMerged`. The forged cursor of `PinsOfOtherAppsTest` is still refused.

**Cost.** In a cluster that has had many merges, a forged cursor may have more pins. Its length still bounds them, and the scans wait in its own app's line.
