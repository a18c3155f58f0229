# While a server is down, a change to a gateway or a kind makes waiting searches incomplete

**How it showed.** An independent check found it on four real servers, in an attempt to break [shard-goes-by-old-map](shard-goes-by-old-map.md). One was dead and marked as down, and its replicas were all elsewhere.
With a change every 0.6 s to an unrelated gateway, the kind or `quality_poll_s`, 138 of 226 searches that waited for reads came back with `complete: false`. Searches with no wait were all whole. Nothing was lost.

**Cause.** While any server is down, such a change has the shards turn away searches that go by an older map (`ShardNotices.bind`). A search keeps the map that it began with (`Gathering`), so its look after the reads finds its shards missing.

**Fix.** Each look after a wait goes by the server's newest map, unless a restore or a recovery has begun or ended since. The ranges stay as they were, since a shard names its successors.

| Option | Why not |
|---|---|
| Start again whenever an answer is incomplete and the map has changed | A dead server changes the map too, so a search that had already waited for a silent shard would wait twice. It would also count its demand twice, and forget why its reads were refused. |
| Always take the newest map | A search that began before a restore has already decided that it may be complete. |

A change that falls inside one look, which takes milliseconds, still makes that answer incomplete, as it does for a search with no wait. Our clients then ask another server.

**Test.** `MapChangeUnderASearchTest.shouldStayCompleteThroughAChangeWhileAServerIsDown` failed before the fix. Its two controls pass: one has no change, and one no dead server.

**Checked.** On the real servers, 0 of 40 such searches were incomplete with no change, and 0 of 59 with changes to the kind and all four up. At 0816ab54, with a server down and the same changes, 0 of 144 were. Removing the dead server was not tried.

**Cost.** None.
