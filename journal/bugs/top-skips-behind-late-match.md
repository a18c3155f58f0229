# With `confidence=1`, `top` could skip a verified match behind a late one

**How it showed.** An independent check ran the test of [the last fix](top-skips-nearer-match.md) with other limits and more verified sensors. In 6 of 2,400 searches, the answer had a verified match and lacked a nearer one.
Every label was true. It takes a search that may wait, an area over a shard's edge, and late replies in two shards.

**Cause.** A late match keeps its place if it is the only one. `Ranking` acts on that in two places before it has every part. If another shard then brings a second late match, both give way, and the row that should move up is missing.

1. `Round` cuts the rows so far down to `limit`. The late match pushes out the last verified one.
2. The other shards are asked only within the distance of the first shard's last row, counting the late match. But in a deep look the first shard also sends rows from further on.

**Options.** Each cell has the searches that skipped a match. The second sweep verified other sensors, and was stopped after 50 s.

| Change | First sweep | Second sweep |
|---|--:|--:|
| None | 6 of 2,400 | Not run |
| Keep `limit` rows that are not late, and `limit` others, until all parts are in | 0 of 2,400 | 3 of 1,600 |
| Do not narrow a deep look by rows that include a late match | 10 of 2,400 | Not run |
| Both | 0 of 2,400 | 0 of 2,000 |

With both, the strict searches of `BruteForceTest` pass on seeds 1000 to 1199. Seed 1018 fails without them.

**Fix.** Both changes are in `Ranking`. Their cost was not timed.

**Tests.** In `LateMatchesAcrossShardsTest`, the second test fails without the fix. The third has a case that the first change alone gets wrong.
