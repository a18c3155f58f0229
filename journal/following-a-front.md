# Following a front

## The problem

Storms kept missing two targets by a little: the calibration as the storm leaves, and the docks' rejected matches. [Four attempts](bugs/storm-first-minute.md) had tried wider doubt, and mended nothing.

This time we plotted the squared error of every answer against the seconds since the front passed its sensor, beside the error that the forecasts themselves expected. Both are in thousandths, for air as six storms leave.

| Seconds behind the front | -5 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 |
|---|--:|--:|--:|--:|--:|
| Actual | 19 | 200 | 97 | 42 | 31 |
| Expected | 33 | 46 | 48 | 28 | 23 |

So the forecasts are honest except for ten seconds. The gate picks its cases by the truth, so doubt that is spread over sensors on both sides of the front only moves errors into its small middle bins. The only cure is to find the front sooner.

Printing every read around the front showed why that took so long.

1. **News waited for readings that nothing asked for.** Three sensors confirm a turn, and sentinels then stop. But neighbours were told only after five, so ten districts could have turned with no news sent.
2. **News set off a burst.** Each district in doubt sent three sentinels before the first could answer: 85 reads in 0.4 s, many of them ahead of the front. The storm's budget was then overdrawn, and nothing was read for up to 4 s, just as the front came.
3. **A district that had once refuted the news was left alone** for ten seconds, since the model expected a neighbour's move about a minute later.

## The design

- A turn is told as soon as it is confirmed.
- A read on its way stands in for further sentinels, for half a second. Confirming a turn now outbids all other sentinels.
- `Lookout` reads the districts next to one that has turned at growing gaps, from 0.7 s. It is not stored, and moves no forecast.
- Hearers allow for a swift front as well as a slow one, so one reading can show that it has come.
- Sentinels go to sensors that have room to show the turn.

The first and fourth change what replicas learn, and apply from cluster version 10. Nothing new is stored. We did not fit a line or a speed to the front, which would learn the lab's straight one.

## What each change gains

These are storms in [the rig](../lab/planner/README.md), over a fifth to nine tenths of a shard, at the benchmark's speed or a sixth of it. Seeds 21 to 28 drew their sizes and directions. The error is the squared one, in thousandths, over the first minute behind the front.

| Eight storms, all answers scored | Air: error as it leaves | Its calibration then | Docks: error as it leaves | Docks rejected |
|---|--:|--:|--:|--:|
| Before | 75 | 0.041 | 57 | 0.78% |
| Reads on their way count | 70 | 0.033 | 56 | 0.76% |
| And the lookout | 51 | 0.023 | 51 | 0.73% |

| Six of them, fewer answers scored | Air: error as it comes, and leaves | Its calibration as it leaves | Docks: error as it comes, and leaves | Docks rejected |
|---|--:|--:|--:|--:|
| Before | 39, 57 | 0.031 | 44, 62 | 0.73% |
| Reads on their way count, news is early, and fronts may be swift | 36, 54 | 0.019 | 43, 57 | 0.68% |
| And the lookout | 36, 46 | 0.019 | 42, 55 | 0.58% |
| And sensors with room, and longer gaps for a slow front | 34, 43 | 0.018 | 41, 53 | 0.61% |

The worst minute's contacts moved by under 0.01 a sensor, since the reads come from the same budget. The lookout alone made air's arrival *worse* (31 against 29): its early reads refuted the news, and the old model then needed three readings to believe in the front.

### Storms that nothing was tuned on

Seeds 41 to 46 were run once, on the kept design. Rivers ran on the first four. Each cell has before and after.

| | Error as it comes | Error as it leaves | Calibration: first minute | From 2 minutes | As it leaves | Rejected, % |
|---|--:|--:|--:|--:|--:|--:|
| Docks | 33, 31 | 66, 55 | 0.124, 0.069 | 0.012, 0.010 | 0.020, 0.013 | 0.58, 0.62 |
| Air | 46, 44 | 36, 32 | 0.187, 0.178 | 0.015, 0.019 | 0.017, 0.021 | 0.39, 0.38 |
| Rivers | 19, 20 | 2, 2 | 0.069, 0.075 | 0.023, 0.013 | 0.004, 0.006 | 0.59, 0.48 |
| Bays | 118, 119 | 98, 100 | 0.087, 0.098 | 0.011, 0.012 | 0.015, 0.015 | 1.26, 1.19 |

**The gains are smaller than on the tuning seeds.** What holds is a tenth to a sixth less error as a storm leaves docks and air. Of the 44 calibrations from 2 minutes on and as it leaves, two were over 0.03 before, and none after.
Docks' mean of rejected matches did not fall here, and bays gained nothing that we can measure. Air's worst minute went from 0.11 to 0.13 contacts a sensor.

Two whole replays of a cut, with all kinds and 45,000 sensors in the storm, ran on a draft that treated bays like the other kinds. Both met every target of the storm.

| Seed | Worst minute (4,500 allowed) | Docks rejected, before and after | Worst calibration from 2 minutes, and as it leaves |
|---|--:|--:|--:|
| 41 | 2,552 | 1.1%, 0.8% | 0.017, 0.026 |
| 43 | 3,164 | 1.6%, 1.0% | 0.021, 0.021 |

## What failed

**Bays are followed only as a storm ends.** One reading of two states says so little that looking hard for a move finds some by chance. These are 50 towns of `StormTest`.

| For bays | Towns that fail |
|---|--:|
| Before | 10 |
| The lookout | 22 |
| The lookout, and a swift front | 19 |
| Both, and sensors with room | 14 |
| The lookout, and sensors with room | 8 |
| **The same, but only once the district has moved** | 11 |

The fifth row was about as good as any, and had the best first minute in the rig (0.056 pooled, from 0.078). But two of the suite's own towns failed with it, one by disturbing a district far from the storm, which that count did not look for. We took the more careful rule.

A slow front first cost 2,229 sentinels in a town where `StormTest` allows 2,000, since each district was read every second for the half minute that the front took to cross its neighbour. The gap now grows with the time for which the front has been heard of.

## What is left

- **The first minute still misses its calibration.** The first districts that a front reaches have no neighbour to warn them, and in a small shard that is a third of the storm.
- Alerts between shards are as they were, so a front is found anew in each shard. Giving them the lookout might help, but costs reads outside the storm's budget, which only a whole city would show.
- **The size of a storm over bays is near the limit of what its readings can show.** About 180 of them bear on it after 90 s, so even one estimate for the whole town would leave a bias with a deviation of 0.019. We have 0.027, and the test allows 0.05 in each of 19 towns at four moments.
