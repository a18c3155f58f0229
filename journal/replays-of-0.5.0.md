# The whole replays of 0.5.0

## The problem

The planner was frozen at 8a76dcfd, but most rows of the benchmark still had a figure from an earlier planner, from part of a day, or from one kind alone.
Two results were also unexplained. The day had risen from 3.10 to 3.32, and the herd from 0.92 to 1.11.

## Method

We ran every row on adb4a9b2, whole, on the first of the headline's five seeds. That seed was fixed before any result was in. The three events kept their scenarios' own seeds.
No run was repeated for a better result. [Contacts](../docs/results/contacts.md) and [storms](../docs/results/storms.md) have the figures.
Some fixes to searches and pushes came later. On a0ca33f8, which has most of them, that seed's day takes 3.37, where it took 3.36.
The benchmark wants five seeds for each day, and only the headline has them.

| Run | Wall time on a busy machine | Memory |
|---|--:|--:|
| `storm-front` | 62 minutes | Up to 27 GB, with a heap of 18 |
| `server-loss`, with 10 minutes of warm-up | 76 minutes | 26 GB. A heap of 16 GB is only just enough. |
| A day with `stress` | 32 to 65 minutes | 3 GB |
| `compare` with all baselines | 70 minutes | 5 GB |

`server-loss` takes about three minutes for each simulated one, so its whole hour of warm-up would need nearly four hours. It has never had that.

## The day's rise is 3%, and the rest was the seeds

| Seed | 159011 | 488469 | 685700 | 811620 | 264337 | Mean |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 (3c08a826) | 3.24 | 3.16 | 3.18 | 3.29 | 3.25 | 3.22 |
| 0.5.0 (8a76dcfd) | 3.37 | 3.24 | 3.27 | 3.38 | 3.35 | 3.32 |

So 0.4.0's 3.10 came from five kind seeds. The 3% is about what [the controller's allowance for doubt](gates-in-any-city.md) was expected to cost. Air rose by 6%, bays and docks by under 3%, and rivers fell by 2%.
We did not judge 0.4.0's gates on these seeds. **Compare two planners only on the same seeds:** the mean of five moved by 4% with no change of code.

The baselines move with the seed too. The best took 4.35 on seed 792379 and 4.96 here, while its ratio to ours stayed at 1.47 and 1.48.
Rivers' best baseline went from 4.74 to 6.21. So that rivers now beat theirs is mostly the seed's doing, and little of it is their later renewal. On 792379 the margin would be about 1%.

## The herd's 1.11 looks like the worst of a spread

After that miss we ran four of the headline's seeds. They gave 1.03, 1.01, 1.01 and 0.99. A ratio of two runs that differ in every later choice is noisy, and 0.4.0's 0.92 on the scenario's seed says the same.
We found no cause beyond that, and did not look inside the run. The miss stands in the results, since the other seeds were chosen after it.

## What the shortcuts had hidden

| We had | The whole day on an unseen seed gave |
|---|---|
| `any` took bays from 2.33 to 2.23, and from 2.59 to 2.55, in the first six or eight hours | It took them **up,** from 2.89 to 3.72 |
| Groups saved 30% and 42%, on the two seeds that chose their constant | **15%,** with a Brier score 19% better than the listings' |
| Sleepers at 4.57, and changes at 0.25, in a quarter of the city | 4.36 and 0.20. Those shortcuts were sound. |
| Docks and bays rejected just over 1% in the storm, before sentinels followed a front | 0.8% |

**`any`.** Both short runs began at 04:00 and ended by noon. Our guess, which we did not test, is this. A poller misses 1.88% of bays on the plain day, mostly in `top`, and only 0.19% with `any`.
The aim is relative to the poller, so the large allowance that `top` brought is gone, and the listings must be read nearly to their own standard. We had meant that [an easier question never costs more](any-good-matches.md), and over a day it does.
The next thing to try is to give an `any` query the allowance that the same query would have had as `top`. That would hide the listings' errors just as `top` does, so the benchmark's two halves would still conflict.

**Groups.** They now buy more quality than was asked for. At the listings' Brier score they would save more, but their share was chosen on mornings, and the planner was frozen.

## Still failing in a whole city

The totals of air listings are 0.64% off in `storm-front`, and 0.66% in its twin, where 0.38% is allowed. Release 0.4.0 [failed that gate too](confirmed-turns.md), with 0.44%, so **it has got worse.** It also failed `slices`, which now passes.
The run judges 22 minutes of one city-wide sum, whose error comes in lumps. The lost server's run has 0.23%, and the whole day 0.33%. We have not separated luck from the planner there.

## A figure that left the results

With an earlier planner, `slack_m: 25` on both `top` lines took the day from 2.96 to 2.86 on seed 792379. Scored against the exact nearest five, bays then missed 3.1%, which failed `quality` and `slices`.
