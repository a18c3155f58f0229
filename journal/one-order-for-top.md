# One order for `top`

**The problem.** `top` had three patches just before 0.3.0, and an independent check then found four more wrong answers: [out of order in a box](bugs/top-in-box-out-of-order.md),
[farther unchecked rows preferred](bugs/top-prefers-farther-unchecked.md), [a spent allowance](bugs/top-with-spent-allowance.md) and [a split](bugs/top-skips-after-split.md).
The API had been softened to "may", because `BruteForceTest` failed on 3 of 1,200 runs.

**The cause.** Whether a late match gives way depends on other rows: on whether it is the only one, and on what could replace it. That was built into the order, which the shard, each merge and the coordinator all cut by.
An order that depends on its company cannot be merged, so each patch had to guess what a cut had lost. The shard and the coordinator also knew different reasons for the same row.

## Options

| Option | Outcome |
|---|---|
| Late matches never give way | Not run. It is the simplest rule, but [a slow radio left 41% of such answers unverified](controller.md), and these apps asked for verified rows. |
| Keep the tiers, and have each part state a horizon up to which it is whole | Not built. It needs a new field between servers, a loop of further looks with a bound of its own, and the allowance's refusals in the shard. |
| One order that depends only on the row. Late matches give way once, at the end, among a fixed number of first rows. | **Chosen.** |
| ... with 2 × `limit` + 3 rows, which is as far as the planner reads | Exact, but too short. With a tenth of the sensors verified, `LateMatchesAcrossShardsTest` got under one verified row an answer, and failed. |
| ... with 2 × `limit` + 20 rows | **Kept.** That test passes unchanged. |

`TopOrder` is the order, and `LateMatches.answer` the last step. The first n rows of an area are among the first n of each part, so neither splits nor the order of arrival can matter.
The deep look, its ranks and the tier of late matches are gone. No message between servers changes. A shard on 0.3.0 still cuts by its old rule, so the answer is exact once every server is upgraded.

Reading the code showed one more cut on the wrong facts. A shard that was asked for only part of its range ranked all of its sensors, and filtered afterwards. It now filters first.

## The check

`BruteForceTest` holds the rule exactly, and now also stages pushes, splits, slow replies and spent allowances. We ran seeds 50,000 to 50,999, with 150 searches each:
300 seeds of that new property, 500 of strict searches, and 200 of the other two. 999 passed. The last found [a wrong reason](bugs/spent-sensor-called-unavailable.md), not a wrong order. With that fixed, all 1,000 ran again and passed.

## Cost

Only searches with `confidence=1` that may wait pay anything, and we did not time it. Each part has 2 × `limit` + 20 rows, and the shard usually widens its scope for them, which in a box is a second pass.
A late match that stays is now listed at its rank, and not after the verified ones. A stand-in comes from at most `limit` + 20 rows further on, where a deep look could go 200.
