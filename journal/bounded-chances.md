# Cached chances with a bound on their error

## The problem

[An independent check](checking-quorum-reads-and-tiles.md) found a search's probability 0.12 to 0.27 from the full forecast for continuous kinds, and up to 0.86 from it at a later time on a young model.
[Sketches](any-threshold.md) were slow as well. In [one process with the whole city](rows.md), forecasts took 146 µs of a query of `peak-scattered`, and 25 of one of `harborline-peak`.

Reading the code showed four causes of the error:

| Cause | Why it mattered |
|---|---|
| A sketch for later had its times at fixed *leads*, and a forecast has its knots at fixed *ages*. | Every 32 minutes of age a new curve starts. A young network has not trained its first knots, so the chance jumps there, and the sketch ran straight past that. |
| An "exact" point was measured at the edge that stood for its position on the axis, not at the edge asked. | A second after a reading, the onset stretches a distance 120 times, and so that rounding. |
| A line through time was assumed to be straight. | In an onset it rises as a root, or as an S. |
| A line could outlive the start of a new curve by up to two seconds. | It then missed the jump. |

Nothing checked any of these. The cost had two causes. After each reading a sensor took 13 misses and then 64 full chances. And a look-up read 112 bytes a sensor.

## What is built

**A line is used only if it has been shown to follow the forecast.** A monotonic function lies between its values at the two ends of an interval. So `ChanceLine.follows` accepts an interval once those two values and the
line's own are all within the tolerance, and halves any other. Most sensors' chances change by less than that in four minutes, and need no further value. A line that fails is marked, and that chance is worked out in
full on each query. Lines for later are checked piece by piece between the curve's knots, where a forecast may turn back or jump.

**Up to 64 edges a shard get a column each** (`EdgeColumns`), measured at the edge itself. A look-up reads 12 bytes a sensor, whatever the number of edges. When a sensor is asked often enough, one miss fills all its columns.
Edges far out in a tail are interpolated between two that differ by at most 0.004. That and the lines' 0.036 make the bound of **0.04**.

**Further edges go to sketches,** which are now traced at the fourth query. Each point's line is checked through time, and each gap between points at both ends of the span.

**Later times use the same two tables,** once for each doubling of the lead. That removed the second packing, with seven times of nine bits each.

**Tables are pages of 256 slots,** made when first asked. A shard that grows, or is asked about a new edge, keeps its lines. Before, either emptied its whole cache.

### What the bound does not cover

- It assumes that a chance is monotonic in time between the points that were tried, within a piece. Falling with the edge is a property of the models; this is not, though no test has found it to fail.
- Inside a sketch's gap *and* inside its span, both errors can add up. A range with two ends also has two errors.
- It holds against the model as it was when the line was made. Other sensors' readings change the model meanwhile, as they did before.

## How it was checked

`CachedChanceErrorTest` makes up a kind for each seed, with steps from 0.001 to 3, and trains a young model on random walks. It asks about edges beside the last value and at the top of the range, from the moment of a reading
to 40 minutes on, with listed and with random thresholds, for now and for any lead.

The old cache failed 17 of its 24 seeds. The new one passed those, and then failed 20 of 1,000 more, by up to 0.16. There were two causes. A header keeps only the second of its start, so a line that was added
later could be measured from before the reading. And a sketch's last point also answered for the top of the kind's range, against which it had not been checked. With those fixed, none of 1,100 seeds fails.
We first blamed a gap that changes shape in a continuous value's first seconds, and stopped making sketches then. That was not the cause, but it stays, since the check does not cover that case.

## What it costs

In µs of forecasting a query, in [one process](rows.md). The first two lines are the medians of three runs on an idle machine. The others are one run each, in a tenth of the city on a busy one, before tails were interpolated.

| | Before | After |
|---|--:|--:|
| `harborline-peak` | 17 | 21 |
| `peak-scattered` | 77 | **41** |
| Six later times | 18 | 25 |
| 2,000 thresholds for air and for rivers | 67 | 121 |

So **sliders and later times pay for the bound.** Interpolating the tails, by itself, halved the share of a scattered query that went on filling columns, from 20% to 10%, though the second profile was of a later minute.

Contacts did not change measurably. Four hours of a quarter of `harborline-day`, just before and just after this work, gave 2.42 and 2.47, 2.55 and 2.54, 2.19 and 2.21, and 2.19 and 2.18 contacts a sensor-hour
on four seeds. That is 0.5% more on average, with both signs. A fifth seed was stopped for lack of time.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Checking a line after holding it in order with its neighbours | Where the model had drifted, the line failed, and its chance in full was then up to 0.18 out of order with the cached ones. Lines are now checked first, and a chance in full is held in order too. |
| Adding a neighbour's line after a chance had been given in full | A reversal of 0.015. A line that fails now has its neighbours made at once. |
| A tolerance of 0.05 | One later chance was off by 0.045, where an existing test allows 0.04. |
| Estimates in rows from the same wide spans as chances | A dock's expected value was 8.04 against 7.92. Each line was within its bound, but a mean adds a dozen errors of one sign. Estimates now use spans of two minutes of lead. |

These were reasoned about and not built:

| Design | Why not |
|---|---|
| Checking only the middle of a line | An S-shaped rise passes. |
| Defining a later forecast as the straight line | The line would depend on when it was made, so two servers would still disagree by as much. |
| Columns alone, and no sketches | A slider's threshold near the usual values would be worked out in full for a large share of rows, on every query. |
