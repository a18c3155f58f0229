# While rivers rise, unsure chances are too low

**How it showed.** After [the storm budget](../storm-budget.md), rivers failed `calibration` in `storm-fifth`, at 0.049 where 0.03 is allowed. A first look halved the error, and [a second](#the-second-look) brought the benchmark's storm inside the gate. The first two minutes of a rise still lag a little.

**How we looked.** We ran that storm's 20,000 gauges in [the rig](../other-cities.md#how-we-measured), with a quarter of the clients scored, and printed each unsure forecast beside the truth. Any change of the code moves one run by about 0.015.

**Causes.**

- The readings that test forecasts were calibrated to about 0.03 while the answers were 0.05 to 0.09 off. So the calibrator learnt from an unfair sample. Reads crowd into busy districts, whose pace is well known, and onto gauges that were read a minute ago.
- A forecast from before the move guesses the gauge's gain, and was too sure that it had not yet reached an edge. One from within the move was up to four times too wide. The calibrator told them apart only by age, so their errors cancelled.
- On one seed every district had the pace about 15% too low for a minute. We take that for the first district's early estimate, passed on with a doubt of only 15%.

Our earlier guess, that a gauge read just before its rise is taken for a bystander, explains few cases: most of the biased forecasts rest on readings from well before the storm.

| Calibration over the run | Seed 31 | Seed 21 |
|---|--:|--:|
| The old cache, which held a changing forecast flat for 4 s | 0.083 | 0.040 |
| The new cache. Each row up to the first "With" adds one change to this. | 0.052 | 0.059 |
| A told slope is doubted by 40% | 0.044 | 0.047 |
| A new move starts with 92% followers, not 75% | 0.077 | 0.068 |
| The quick filter fades in 90 s | 0.089 | 0.042 |
| Sentinels get the storm's boost | 0.077 | 0.045 |
| With the doubted slope, a prior for too wide or narrow a spread, and young forecasts corrected in full | 0.049 | 0.052 |
| With those, twice the deviations after a move | 0.034 | 0.044 |
| With those, tests weighed by their district's unread time | 0.031 | 0.048 |
| In place of the weights, a line for readings from before the move | 0.045 | 0.031 |
| Both, and a bell with the normal distribution's slope in place of its variance | 0.024 | 0.022 |
| All but the doubted slope | 0.031 | 0.038 |
| All but the prior for spread and the young forecasts | 0.028 | 0.040 |
| Only the bell and the doubted slope | 0.068 | 0.053 |
| **Kept:** all, but the old deviations, the prior in the quick filter only, and weights only in disturbed districts | 0.032 | 0.018 |

Seed 23 went from 0.053 to 0.024. Contacts moved by 2% at most. The last row's limits came from two tests: the wider deviations were too noisy, and the weights and the prior made the risk of lone spikes too low.
With the row "Both", air in a storm went from 0.017 to 0.010, and docks from 0.021 to 0.035. So the calibrator's changes are for continuous kinds only.

**What was left.** A replay of the whole product on an unseen seed, 4101, gave 0.040, and 0.049 with the row "Both". We did not run the old code on that seed.
As the storm leaves, the rig gives 0.029 to 0.040. The lab's gauges fall exactly as they rose, and the model keeps a doubt of 4% about that. We did not remove it, since a real river would not.

## The second look

The first look mended the calibrator. The second printed single unsure forecasts with every part that went into them, and found four causes before the calibrator. [The second pass](../storm-second-pass.md) has the figure for each, and what failed.

- **The storm budget starved the sentinels.** For four minutes of the rise, not one was admitted inside the storm. Districts that few queries reached missed the pace, and then its end.
- **The guard against lost storms contradicted the fall.** A gauge that is first read late shows the old rise late. The guard dated that as a new rise, and held half of many right forecasts to it.
- **Gauges were read just before they crossed,** since that is when a forecast is least sure. An answer is held to a reading for 20 s, so it then said 0.11 where the truth was 0.00, and 0.51 where it was 0.12.
- **Forecasts that no longer rested on the move shared its corrections.**

**What is left.** In the first two minutes, unsure chances inside the storm are about 0.04 too low. Part of that is no fault: a gauge at the rim may not follow, and the same doubt makes those just outside too high.

**Test.** `CalibratorTest`, `StormBudgetTest`, `ObservedShiftsTest` and `RampReadsTest`. `RisingRiversTest` is unchanged, and is still an expected failure at 0.031, where 0.03 is allowed. It judges only the middle bins of a small town's first minutes.
With its 2,700 cases, chance alone gives a perfect forecaster about 0.02, so any change of the planner can tip it either way.

## A third look, on many towns

The test now asks it of twelve towns, of which four fail, with a mean of 0.031. Of 16 further towns eight fail, with a mean of 0.038 and a range from 0.017 to 0.071.
Pooled over the towns, stated chances from 0.1 to 0.4 are still off by 0.02 to 0.03, all in one direction.

We tried wider doubt, on a draft whose own mean was 0.037 over the twelve towns:

| Change | Mean error | Towns over 0.03 |
|---|--:|--:|
| The draft alone | 0.037 | 8 |
| The bell of a move is a fifth wider | 0.038 | 9 |
| The quick calibration learns at a quarter of its rate | 0.037 | 7 |
| A hedge of 5% near a move, in place of 1% | 0.041 | 10 |

The slower calibration nearly removed the pooled bias, but not a single town's error, and it made [a storm's first minute](storm-first-minute.md) no better. None was kept.

On 16 new towns in the rig, a draft of [the storm's new budget and cache](../storms-in-proportion.md) took the mean from 0.044 to 0.034, with 11 towns still over 0.03. With no turn held back it was 0.041, so that rule is not the cause here.

[Earlier news of a turn](../following-a-front.md) took the pooled error of six storms' first minute from 0.021 to 0.008, and of their middle from 0.030 to 0.021. On four new storms only the middle was better. Single towns still miss the test's limit. In 0.5.0 the first that does so is 0.066 off.
