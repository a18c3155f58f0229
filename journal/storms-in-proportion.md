# A storm's worst minute, and what holding back a turn costs

## The problem

`storm-front` cost 43,279 contacts above its twin in its worst minute, where 30,000 are allowed. The same storm in a fifth of the city cost 26,376. So a third of the cost lay outside the storm.
And since [a turn needs three sensors](confirmed-turns.md), docks' calibration as the storm leaves had gone from 0.013 to 0.029, and that minute's cost from 30,921 to 38,582.

**The dearer leaving minute did not repeat.** A whole run of 52282f78, beside its own twin, gave 31,354. The 38,582 had been set against another build's twin. In the rig, holding turns back did not change that minute either.

## How we measured

[The rig](../lab/planner/README.md) ran one shard of 8,000 sensors, or 20,000 bays, at the city's density and demand. Storms covered 12%, 45% or 90% of it at the real speed, or 60% at an eighth of it, with sizes and directions drawn from seeds 21 to 26.
Costs are contacts above the twin in the worst minute, for each sensor in the storm. The target is 0.1 over all kinds.

The rig's warm-up is 25 minutes, in which a shard learns only half of its usual rate of reads. That made our first budget look far tighter than it was. The figures below start each shard with its usual rate.

## Where the contacts went

**Around the storm, in the same shard.** A storm over nearly all of a shard of docks cost 0.17, which is its budget. One over half of it cost 0.40, and a small one over bays 0.47.
News of a move puts the districts around it in doubt. Their reads drew on the pace, which allows twice the usual rate for the whole shard.

**In other shards.** An alert reaches 12 radii of the district that moved. Where gauges are sparse, we put that at over 20 km. Each district there read 8% of its sensors, even if queries were reading it every few seconds.

## What each change gains

| Mean of the storms | Arriving | Leaving | Missed in the storm | Rejected | Unchecked outside |
|---|--:|--:|--:|--:|--:|
| Docks, before | 0.271 | 0.251 | 3.6% | 0.95% | 5.2% |
| **The surroundings share the budget** (and 10 extra reads, not 9) | 0.177 | 0.161 | 3.7% | 0.95% | **6.8%** |
| Bays, before | 0.142 | 0.073 | 6.6% | 2.2% | 3.9% |
| The surroundings share the budget | 0.036 | 0.028 | 6.6% | 2.1% | 3.6% |
| **And their sentinels pay a small surcharge** | 0.032 | 0.028 | 5.7% | 2.0% | 3.7% |
| Rivers, before and in a draft | 0.238, 0.175 | 0.235, 0.182 | 1.0%, 1.1% | 0.2%, 0.2% | 0.4%, 0.6% |
| Air, before and in a draft (three of the four storms) | 0.219, 0.119 | 0.222, 0.142 | 0.7%, 1.0% | 0.3%, 0.4% | 5.1%, 6.2% |

The small storm over bays now costs 0.05. **The price is paid around the storm,** where docks' missed matches go from 1.4% to 1.6%.
In the settled storm, docks' worst slice went from 1.04 to 1.17 of its allowance, on average over runs in which it ranges from 0.8 to 2.0.

**An alert buys a read only where nobody has read for 10 s.** In a replay of 120,000 sensors without bays, with a storm over 18,000, that alone took the worst minute from 7,200 to 5,100, and its sentinels from 6,427 to 3,115.
In that one run docks missed 8.2% of the storm's matches in its first three minutes, against 6.7%. Air and rivers did not change.

### Whole replays of a cut

These have 80,000 sensors of all kinds, with 45,000 in the storm, so their target is 4,500. Nothing was tuned on their seeds. They ran on a draft in which all sentinels paid the bays' surcharge.

| Seed | Worst minute: 0.4.0, now | Missed now |
|---|--:|---|
| 41 | 5,436, **2,555** | Docks reject 1.1%. Air's calibration as it leaves is 0.033. `abstaining`, at 3.25%. |
| 43 | 5,340, **3,154** | Docks reject 1.6%. One settled slice. `abstaining` and air's listings, which failed before too. |

Seed 43 then ran with quickly trained models, on the old planner and the kept one. The dearest minute went from 10,590 to about 7,900, where a calm one has about 5,000.
Docks rejected 1.13% and 1.16%, and their calibration as the storm left went from 0.098 to 0.061.
**But rivers' calibration in the storm went from 0.006 to 0.087, and air's in the first minute from 0.027 to 0.125.** The draft's run of that seed had 0.015 for rivers, and the rig's four storms showed no change.
We did not trace it. The tighter budget may have starved a district.

`storm-front` itself then ran on 08fe3f7d. Its worst minute was **18,583** above the twin, and docks' calibration as it leaves was 0.010. [The results](../docs/results/storms.md#storm) have the rest.

### What failed

The commit "Keep the switches that the storm and controller studies used" has all of these.

| Idea | Result |
|---|---|
| The surroundings pay the whole surcharge | The storm's sensors outbid them with their boost, and 8.6% of the docks outside were unchecked. |
| A district's doubt is worth 0.25 to 0.5 of its sentinels | In the rig, the best answers in large storms. But where nobody asks, 5% of a storm's docks were still sure and wrong after five minutes, against under 2.5%. It does keep all 19 towns of air under their limit of sentinels. |
| Docks' sentinels pay the bays' surcharge too | The storm's end was found later, and 1.15% of the true matches were rejected, where 1% is allowed. |

## Why docks' calibration fell

We switched off the holding back of unconfirmed turns, and printed the signed gap of each bin. Forecasts near 0.3 came true 0.08 more often than they said, and with nothing held back the gap was gone.
All of the excess came from the seconds after the storm left. **So it is the rule itself:** for a moment the district is nearly sure of a turn, and says 0.3.

The cache made that moment longer. A district's lines were dropped at the first sign of a turn, made again with the turn held back, and then kept for 4 s, though the turn was usually confirmed sooner. They are now dropped again when it is confirmed.

| Docks, five storms | From 2 minutes | As it leaves |
|---|--:|--:|
| Before | 0.017 | 0.032 |
| Nothing held back | 0.010 | 0.027 |
| Lines dropped again | 0.012 | 0.025 |
| With the shared budget too, and the usual rate known; before, and after | 0.016, 0.013 | 0.031, 0.027 |

One run moves by 0.01, so only the first column is clear.

## A storm's first minute

These are 24 new towns like those of `StormCalibrationTest`.

| | Mean error | Towns over 0.03 | Gap at 0.3 to 0.4, and at 0.6 to 0.7 |
|---|--:|--:|--:|
| Before | 0.041 | 10 | -0.33, +0.22 |
| A draft of the changes above | 0.043 | 11 | -0.28, +0.19 |
| And a hedge of 4% | 0.041 | 9 | -0.27, +0.15 |
| And nothing held back | 0.037 | 10 | -0.16, 0.00 |

**None mends it.** Holding back makes half of the error in the unsure bins, and the rest is there without it. The measure also picks its cases by the truth: it counts the sensors that the front has passed, and not those just ahead of it, which have the same forecast.
Over all sensors of the same runs the error is 0.024, and was 0.030. Wider doubt can only trade one group's error for the other's. Only finding the front sooner helps both.

What we would try next is to let a confirmed turn of the next district stand for one of the three sensors.
