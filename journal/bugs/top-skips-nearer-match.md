# With `confidence=1`, `top` could skip a nearer verified match

**How it showed.** We ran `BruteForceTest`'s two properties 759 times on new seeds, with 150 searches each. Twelve runs failed.

| Runs | Cause | Now |
|--:|---|---|
| 6 | [The scan did not round](top-unrounded-threshold.md) | Fixed |
| 4 | This bug, in a box or with no area | Fixed |
| 2 | A lone late match gave way, because its own shard had a second one further on | As before. The API says only that it may keep its place, and [other-cities](../other-cities.md) names the limit. |

**Cause.** A shard stops looking once it has enough likely matches, and counts those whose reply is late. The coordinator then lets late matches give way to verified ones from other shards.
Those could be farther than a verified match that the first shard never reached. It takes a search that may wait, an area over a shard's edge, and many late replies. Every label was true.

**Fix.** `Ranking` notes the last rank in each full part. If the answer has a match from beyond the earliest of those, it asks the shards once more, for 200 more rows and no reads.
It then takes no row from beyond where a full part ends. No message between servers changes.

**Not built.** Each shard could walk on until it has `limit` matches that are not late. But no reply is in at a search's first look, so every such search would walk its whole area.
With a slow radio, it would also replace near matches with very distant ones.

**Tests.** `LateMatchesAcrossShardsTest` shows the bug in a circle, and fails without the fix. `BruteForceTest` keeps three of the seeds.

With the fix, 3 of 1,200 runs on 400 seeds fail, all on the rule for a lone late match. Two are those in the table. In the third, seed 1018, the likeliest sensor keeps its place though another is late too.
`Round` had dropped the other while it merged the second look's rows. So that rule is only approximate across shards, where the scan holds it exactly.
Seed 1018 led to [another way to skip a verified match](top-skips-behind-late-match.md).

**Cost.** One more look for the searches that meet the case. We did not time it, or repeat the replays.
