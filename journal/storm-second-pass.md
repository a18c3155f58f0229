# Storms, the second pass

[The budget](storm-budget.md) met the storm's target for contacts, and missed several for quality. This entry is about those.

## How we measured

We drove the real planner and forecaster of one kind from the baselines' harness, as [before](other-cities.md#how-we-measured). "The small cut" is 60,000 sensors at the city's density, 45,000 of them in an 8-minute storm
whose front has the real speed, after 15 minutes of warm-up. A kind takes 20 s of CPU. "Full size" is the 20,000 gauges of `storm-fifth`, and takes 90 s.

A calibration error from one small run is mostly noise: with 100 cases in a bin, chance alone gives 0.035. Two other measures showed what it hid.

- The **log loss**, summed over all cases of a phase. It cannot be lowered by hedging.
- The **signed** gap of each bin, pooled over six seeds.

The most useful tool was plainer still: print every thirtieth unsure forecast, with the truth and each part that went into it. Three of the five causes below were obvious on one screen, after summaries had suggested other things.

We profiled the full replay again. It is still flat: answering 38%, planning 20%, applying entries 9%, checking 7%.

## What each change gained

Rivers on the small cut, means of seeds 21 to 26. Each row takes one change out of the same whole, which at that time also had two ideas that we later dropped.

| | Log loss: first 2 minutes | Until it leaves | As it leaves | True matches rejected, % |
|---|--:|--:|--:|--:|
| All | 2,075 | 3,454 | 1,952 | 0.32 |
| Without sentinels first | 3,702 | 8,200 | 2,147 | 0.76 |
| Without the mended guard | 2,055 | 3,524 | 2,223 | 0.35 |
| None, the old code | 2,413 | 3,941 | 2,544 | 0.43 |

**Sentinels first.** A sentinel paid the budget's whole surcharge and had no boost, while a waiting query paid a tenth and counted ten times. So the reads that correct 170 forecasts each came last. The second row is worse than the old code, probably because the old
guard, for all its faults, covered for districts that had fallen behind. We first let sentinels go free. Those of docks then took up to 2,337 reads in a minute, and the worst minute averaged 1,980 against 600 in calm.
Now they may overdraw the bucket by a fixed amount, which the other reads repay: 1,390. That also needs no exception for bays.

**The guard.** It asked whether the hypotheses took *this sensor* that far *since its last reading*. It now asks whether they contain such a move at all. That halved the cases between 0.2 and 0.5 during the fall. With no guard at all, the first column was 2,264.

**No read just before a crossing.** At full size, seeds 22 and 23:

| | Calibration as the storm leaves | Missed from 5 minutes, % (0.99 and 0.61 allowed) |
|---|--:|--:|
| Reads as before | 0.037, 0.037 | 0.34, 0.11 |
| Let a ramp's forecast go against a recent reading (5c30e19f) | 0.008, 0.018 | |
| Value a read by the lesser of its risk now and in 15 s | 0.035, 0.030 | 0.46, 0.14 |
| Value it by its risk, less the chance of crossing in the next 20 s (kept) | 0.012, 0.018 | 0.52, 0.20 |

The second row is the truthful one, and it was a mistake to merge it. "No forecast is sure against a reading of a moment ago" is a promise that the lab checks from outside, and the rig has no checker. It was taken back within the hour.
The third row failed because it still read gauges whose risk was small now and large soon, which are exactly those about to cross.

**An emptied dock.** A storm takes 13 bikes from a dock that has 8. How far it has gone unseen is uncertain, and that doubt was spread both ways. So a dock that had read 0 six seconds before had a 0.42 chance of a bike, and after the storm
a spread of up to 11 bikes around the 2 that it had before. It now stays at its limit until the district moves back, and the doubt about its gain cancels as it does. In the middle of the storm, the docks' pooled calibration went from 0.080 to 0.017.
Only forecasts changed, so replicas learn as before.

**Calibrating only what rests on the move.** A monitor that was read 28 s ago, in a storm that has stood still for minutes, took the corrections that were learnt from hour-old readings: 0.89 became 0.72. For rivers the pooled error in the middle of the storm went
from 0.026 to 0.016, and over the run from 0.014 to 0.008. For air's first two minutes it went from 0.074 to 0.046, together with a new cache of chances; the middle of air's storm went from 0.038 to 0.057, in bins with few cases. For docks it was worse (0.017 to 0.045), so counts are left as they were.

## What failed

| Idea | Why we believed it | Result |
|---|---|---|
| Give the Kalman filter the right derivative for a second reading | A gauge's gain is measured against the slope, so its second reading says nothing of the slope's size. The filter took it as proof, and stayed 10% to 20% low for minutes. | The slopes were right sooner. Once sentinels got through, the log loss was the same (2,099, 3,309 and 1,958 without). Dropped, since it needed a second set of learning rules. |
| Carry a sensor's own delay from one reading to the next | It is as lasting as its gain | No change |
| Learn a factor for the spread of moved forecasts | Forecasts from within a move were three to four times too wide | The same log loss. At full size, 0.037 against 0.020 from two minutes on one seed. Tight forecasts fail together at each turn. |
| Test the calibrator at made-up edges, three for each reading | Most readings test only a sure forecast | Better in the rise, and 0.077 against 0.048 in the fall. Errors that a district shares count many times over. |
| Drop the weights of the calibrator's tests | They might no longer be needed | The first two minutes went from 0.046 to 0.061. Kept. |

## Bays that are rejected

The target is at most 1% of true matches, and bays have 2.2% to 3.6% in a storm that fills them. We looked for a fault and found none: those with a chance under 0.1 match about as often as they say, or less.
At half past four a taken bay has about a 3% chance a minute of coming free. It is rejected for the first few minutes after each reading, so **more reads do not lower the figure**. Two seeds:

| Reject below | 0.1 | 0.05 | 0.04 | 0.03 |
|---|--:|--:|--:|--:|
| True matches rejected, % | 2.9, 2.2 | 1.6, 1.1 | 1.2, 0.7 | 0.7, 0.4 |
| Unchecked in listings, % | 15, 13 | 22, 21 | 27, 25 | 40, 36 |

So the target could probably be met by quietly using 0.03 in a storm. We did not, because `reject_below` is the app's own setting and no probability would be any better. The lab still reports the miss, and beside it judges the figure against the poller's.

## A small storm

News of a move reaches a fixed number of districts away. We made that grow with the root of the number that have moved, from a sixth of today's.

| Worst minute above calm; three or four seeds | Bays | Docks | Rivers | Bays' first-minute calibration in a large storm |
|---|--:|--:|--:|--:|
| Today | 815 | 242 | 353 | 0.058 |
| News reaches as far as the storm is large | 523 | 157 | 357 | 0.082 |

The bays' 523 also narrowed the hedge. Narrowing it for rivers raised their false claims from 1.5% to 2.4%. So at best seven times the proportion becomes about five, and a large storm is noticed later. In its first seconds a large storm looks exactly like a small one,
and most of a small storm's cost is finding out which it is. About 400 contacts in one minute did not seem worth that, so **it was not kept**.

## Alerts between shards

They were to go if a quiet city showed no gain. It showed one. These are full replays of 40,000 sensors in shards of 2,500, over the minute before the front and three after, on seeds 21 and 22.

| 3 queries a second | Bays | Docks | Air | Rivers |
|---|--:|--:|--:|--:|
| False claims without alerts, % | 2.28, 4.46 | 3.87, 2.63 | 2.36, 0.69 | 6.63, 7.49 |
| With | 1.83, 3.62 | 3.57, 1.88 | 2.39, 0.68 | 4.97, 5.29 |
| Missed without, % | 3.45, 5.54 | 2.65, 2.60 | 1.39, 0.54 | 4.66, 7.20 |
| With | 3.22, 5.30 | 3.26, 1.42 | 1.08, 0.56 | 4.90, 9.95 |

False claims fall by about a fifth in three kinds on both seeds, for 10% more contacts of bays. Missed matches show no clear change. At the usual 60 queries a second there is no gain. So alerts stay for the kinds in which they cost next to nothing. Bays [gave them up](#the-whole-storm).

## The whole storm

`storm-fifth` on its own seed, 13, with all kinds together for the first time on the budget. Every condition held but the main one. The rig had predicted about 26,000, and has no alerts, which pointed to the cause: an alert puts 41 bays of each district up for a read.

| Contacts above the twin, one run each | As it arrives | As it leaves | Bays, a sensor-hour |
|---|--:|--:|--:|
| As above, but for the reads before a crossing | 33,918 | 31,788 | 4.34 |
| Bays ignore alerts | 29,415 | 29,707 | 3.83 |
| With that, 1.5 and 9 extra reads an hour in place of 2 and 10 (kept) | 29,469 | 25,688 | 3.82 |

Bays' errors did not rise. The arrival's peak hardly follows the budget, because it is mostly sentinels in districts that are not yet known to have moved, and those draw on the pace. Charging every sentinel to the storm budget cut the bays' worst minute
from 1,100 to 400 above calm in the rig, but raised their false claims from 1.8% to 3.0%, since the budget is empty until the storm is found. Charging a part is the next thing to try if the whole city goes over.

## Air after an outage

On `rough-day`, air's calibration in the first minute back is 0.064, and every other condition of that target holds. We replayed the outage for air alone on eleven seeds. Within one seed the unsure bins err together, by up to 0.3, but the sign
changes from seed to seed, and pooled they are off by 0.021. The monitors share their weather, so half an hour of drift is one draw and not thousands. A lasting bias could be corrected, and this cannot be until readings show it. **We changed nothing.**

Air's first minute behind a front is still off too, by 0.06 to 0.07 on the small cut. Most of that comes from the ten seconds before a district's first readings.
