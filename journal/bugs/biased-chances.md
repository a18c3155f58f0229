# Stated chances were off for cold stores and falling rivers

**How it showed.** Soon after a reading, cold stores crossed an edge far oftener than stated: 0.35 stated, 0.63 seen. Unsure forecasts of falling rivers were 0.12 to 0.23 too high.

**Cause.** Up to its first knot, at two minutes, a curve blends from the reading to that knot. That is right for a value that jumps. One that wanders or ramps crosses a near
edge far sooner. The calibrator cannot mend it, since it pools both sides of the reading, and splitting them would make ranges disagree.

**Fix.** `Onset` mixes three distributions for those minutes (jumps, wanders, ramps), by weights that each replica learns from early readings. Nothing stored changes.
Calibration error of 4,000 cold stores over eight hours, with quick training, where the gate is 0.03:

| Seed | 12 | 21 | 22 | 23 | 24 |
|---|--:|--:|--:|--:|--:|
| Before | 0.034 | 0.043 | 0.028 | 0.041 | 0.026 |
| After | 0.004 | 0.012 | 0.011 | 0.009 | 0.009 |

The first three had a slower rate of learning. The last two were run only once, on the final code.

**What was left.** The network still learns from early readings as if values jumped, so on a noiseless ramp that is read every minute or two it states 0.55 where 0.70
is seen (0.29 and 0.58 before). Mending that changes what replicas learn, and kinds' trained models. In small river storms, which pass the gate, forecasts on readings
of 20 to 120 s lag a fall by 0.09 to 0.16, and older ones by under 0.08. Looking 8 s ahead, and correcting young forecasts in full, did not help.

A second attempt had the network learn from an early reading under an even mixture of the three ways. On five new seeds of `OnsetTest` the mean gap fell from 0.13 to 0.07, and on its own seed to 0.08, where 0.06 is asked.
Learning nothing from early readings overstated by 0.11. Neither passes the test, and both change what replicas learn, so neither was kept.

**`harbinger quality`** is unchanged, since its thresholds are not the cause. In a river hour that missed 60% of a few matches, its estimate of them was below 0, as far as we can tell because no reading met the change.
Over five runs none of 528 hourly estimates reached 0.9 of its allowance, so leaving out the term for luck would not have warned. In a half-armed day it estimated 0.58% of rivers' matches missed, and 1.09% were.
It also has no line for the least-asked places.

**Test.** `OnsetTest`: one case, whose ratio was 0.51 without the fix, passes, and the other is expected to fail. No test shows the rivers' lag, or a warning that is missed.

**Cost.** An unsure continuous forecast is made up to eight times in its first two minutes, with three curves each time.

## Closed: learn by the same mixture that forecasts

The second attempt had the right idea and the wrong weights. An even mixture teaches the network a first knot that is a compromise, while the forecast then applied other weights to it. Now there is one
`Onset`. An early reading is scored under the mixture as it stands, by stretching its change to the first knot. The network takes the slope of that loss, and the weights take one step of
expectation maximisation. Every early reading teaches them, where before only those with an asked edge did.

That changes what replicas learn, so the weights are stored (version 5 of the forecast state), and only entries with rules 6 teach them. Trained models are unchanged, since history is marked at the knots.
The case of `OnsetTest` that was expected to fail passes, with its seed and its limit of 0.06 as they were.

The rivers' lag belongs to [the storm](../storm-budget.md). That `harbinger quality` cannot count an error which no reading has met is no bug that code can mend, and the planner's manual states it as a limit.

## Open: noisy readings

An independent check gave the cold stores of `OnsetTest` other ways to move, on two new seeds each. These are the chances above 0.1 of a crossing within 90 s of a reading:

| The value | Stated | Seen |
|---|--:|--:|
| Ramps | 0.80, 0.81 | 0.79, 0.80 |
| Ramps, and the state is saved and restored every ten minutes | 0.75, 0.75 | 0.75, 0.74 |
| Rises slowly and falls fast | 0.75, 0.78 | 0.74, 0.76 |
| Wanders | 0.27, 0.27 | 0.28, 0.30 |
| Jumps | 0.12, 0.12 | 0.09, 0.10 |
| Ramps, in a shard where the other half jump | 0.55, 0.42 | 0.54, 0.47 |
| Ramps, with 0.3 degrees of noise in each reading | 0.50, 0.48 | 0.40, 0.38 |
| The same on 0.2.0 | 0.39, 0.40 | 0.48, 0.46 |

So the fix holds except with noise, where the bias has changed its sign and is no smaller. Our untested guess is that the mixture lacks a fourth way, since noise is all there at once.
`OnsetTest.itAlsoComesTrueIfReadingsAreNoisy` is expected to fail.

## Closed: a fourth way

The guess was right. `Onset` now has a way in which the scatter is all there at once. Each way also lets the trend come steadily, where a wandering value's trend had grown with the root of the time.
We did not measure those two changes apart. The test passes with its seed and its limit as they were. Each cell has two seeds:

| The value | Stated less seen, before | After | Log loss within 90 s, before | After |
|---|--:|--:|--:|--:|
| Ramps | 0.00, 0.03 | 0.00, 0.03 | 0.007, 0.009 | 0.008, 0.010 |
| Ramps, with 0.1 degrees of noise | 0.05, 0.09 | 0.04, 0.09 | 0.034, 0.043 | 0.033, 0.042 |
| With 0.3 degrees | 0.11, 0.09 | 0.05, 0.04 | 0.104, 0.111 | 0.089, 0.098 |
| With 1 degree | 0.02, 0.01 | 0.00, -0.01 | 0.299, 0.299 | 0.261, 0.268 |
| Rises slowly and falls fast, with 0.3 degrees | 0.06, 0.08 | 0.04, 0.04 | 0.099, 0.100 | 0.094, 0.092 |
| Wanders | -0.03, 0.00 | -0.03, 0.00 | 0.192, 0.175 | 0.193, 0.177 |
| Jumps | 0.00, 0.01 | 0.00, 0.01 | 0.280, 0.285 | 0.281, 0.287 |

**Faint noise is not mended.** With 0.1 degrees the gap is still 0.04 to 0.09, mostly in the first minute. A reading is scored as an interval, which there is probably wider than the noise, so the mixture cannot see it.
Narrowing the interval for early readings gave 0.04 and 0.08, and made the plain ramp 0.02 to 0.05 too low, so it was not kept.
`OnsetTest.itAlsoComesTrueIfTheNoiseIsFaint` is expected to fail.

A later attempt used 16 seeds. The mean gap is 0.051, and the test's seed is the worst of them, at 0.09. A fifth way, with half of the scatter there at once and the rest growing as on a ramp, gave 0.048 and 0.08.
Letting the calibrator correct forecasts in full from an age of 20 s gave 0.055 and 0.09. Neither was kept.
