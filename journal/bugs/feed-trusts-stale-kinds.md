# A server that was cut off denied a new kind, or gave its lines late

**Found by** an independent check of the feed, on real processes. A cut-off server gave a final 400 for an acknowledged kind. As the cut ended, it gave a sensor's `seq` 2 before its `seq` 1, which was in the new kind, and said that there was no more.

**Cause.** `Feed` confirmed that each shard was current, but took the list of kinds from its cached metadata.

**Fix.** It refreshes the metadata before it denies a kind. For a reader of all kinds it does so after the outlines, and starts again if the kinds differ. Refreshing before the outlines would not do: a kind could be added, and a sensor pass through it, in between.

**Tests.** The first two cases of `FeedCursorTest`.

**Cost.** One read of the metadata for each page of all kinds. Such a page gets a 503 while the metadata has no majority.
