# With `confidence=1`, `top` could skip a nearer verified match

**How it showed.** We ran `BruteForceTest`'s two properties 759 times on new seeds, with 150 searches each. Twelve runs failed.

| Runs | Cause | Now |
|--:|---|---|
| 6 | [The scan did not round](top-unrounded-threshold.md) | Fixed |
| 3 | This bug, in a box or with no area | Fixed |
| 2 | A lone late match gave way, because its own shard had a second one further on | As before. The API says only that it may keep its place, and [other-cities](../other-cities.md) names the limit. |
| 1 | Late matches kept their places, though a shard had verified ones beyond the end of its scope | As before. The rows were true, and outranked the ones left out. |

The scan is stricter than the product in the last two cases, so a few other seeds of its second property still fail.

**Cause.** A shard stops looking once it has enough likely matches, and counts those whose reply is late. The coordinator then lets late matches give way to verified ones from other shards.
Those could be farther than a verified match that the first shard never reached. It takes a search that may wait, an area over a shard's edge, and many late replies. Every label was true.

**Fix.** `Ranking` notes the last rank in each full part. If the answer has a match from beyond the earliest of those, it asks the shards once more, for 200 more rows and no reads.
It then takes no row from beyond where a full part ends. No message between servers changes.

**Not built.** Each shard could walk on until it has `limit` matches that are not late, which would also mend the table's last case. But no reply is in at a search's first look, so every such search would walk its whole area.
With a slow radio, it would also replace near matches with very distant ones.

**Tests.** `LateMatchesAcrossShardsTest` shows the bug in a circle, and fails without the fix. `BruteForceTest` keeps the three seeds.

**Cost.** One more look for the searches that meet the case. We did not time it, or repeat the replays.
