# While a server is down, a change to a gateway or a kind makes waiting searches incomplete

**How it showed.** A tester found it on four real servers, in an attempt to break [shard-goes-by-old-map](bug-shard-goes-by-old-map.md). One was dead and marked as down, and its replicas were all elsewhere.
With a change every 0.6 s to an unrelated gateway, the kind or `quality_poll_s`, 138 of 226 searches that waited for reads came back with `complete: false`. Searches with no wait were all whole. Nothing was lost.

**Cause.** While any server is down, such a change has the shards turn away searches that go by an older map (`ShardNotices.bind`). A search keeps the map that it began with (`Gathering`), so its look after the reads finds its shards missing.

**Fix.** None was tried. It was found too late for a change to the path of every search, and the change that brought it stays, since without that answers were wrong, and these only say that they are incomplete.
A search could start again by its server's newer map. Until then, repeat the search, change many gateways in one request, or remove the dead server.

**What failed first.** Nothing was tried.

**Test.** `MapChangeUnderASearchTest.shouldStayCompleteThroughAChangeWhileAServerIsDown` is expected to fail. Its two controls pass: one has no change, and one no dead server.

**Checked.** On the real servers, 0 of 40 such searches were incomplete with no change, and 0 of 59 with changes to the kind and all four up. At 0816ab54, with a server down and the same changes, 0 of 144 were. Removing the dead server was not tried.

**Cost.** None.
