# A herd in a thinly asked town was answered worse than by a poller

**How it showed.** Once [replays answered their queries again](replays-failed-their-queries.md), `SavingTest`'s herd missed 0.88% of its matches, where 0.75% are allowed. The release passes on that seed,
and fails on each of the next five, by 1.4 to 2.9 times. So the test had passed by luck.

**Cause.** A multiplier moves only as fast as 100 cases arrive, and a burst of any size counts as about 8. With a burst every two minutes, a herd's boost took most of an hour to rise, and could then stop at its ceiling.

**Fix.** A herd's multiplier waits for 8 cases, since its errors are only what forecasts state and hold no luck, and its ceiling is 400. Seeds 6, 8 and 9 chose those. On five others, each run once, the worse of
missed and false over its allowance:

| Seed | 7 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|
| Before | 1.98 | 1.39 | 3.05 | 2.99 | 2.91 |
| After | 1.35 | 0.74 | 2.09 | 1.63 | 1.42 |
| More contacts | 7% | 3% | 11% | 16% | 15% |

**That was not enough.** Four of the five still failed. No reading corrects a herd's own estimate of errors, and its allowance is one or two docks in an answer.

That correction was then built: each reading's surprise was also booked to the herd, by the herd's share of the demand for that sensor. It made four of the five worse, and was not kept. Each seed ran once, on later code than above:

| Seed | 7 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|
| Without | 1.18 | 0.53 | 2.21 | 1.91 | 1.27 |
| With | 1.27 | 0.36 | 2.63 | 2.03 | 1.32 |

**The real cause** showed as soon as we printed the boost beside each burst's errors. It reached its ceiling of 400 within 20 minutes and stayed there, while the forecasts themselves stated twice the allowed errors.
The boost multiplies a sensor's stake, which in a listing of 790 docks is 1/790. At a price of 0.08, 400 buys only the reads whose risk is over a sixth. That is also why the correction above could not help: it raised a multiplier that had no room to rise.

The ceiling is now 20,000. Nothing else changed. In [the rig](../storm-second-pass.md#how-we-measured), with bursts of 100:

| Seed | 7 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|
| Ceiling 400 | | | 2.31 | | 1.25 |
| No ceiling in reach | 0.52 | 0.78 | 0.88 | 0.87 | 0.73 |
| The boost after an hour | 2,400 | 57 | 6,400 | 2,100 | 1,400 |

Seed 10's herd covers only 55 docks. A herd's cost is still bounded by the pace, the app's ration and each sensor's budget.

**Test.** Both of `SavingTest`'s herds are unchanged. The one on seed 13 was an expected failure, and now passes.

**Checked.** No independent check has tried to break it yet.

**Cost.** While the herd lasts, that town makes 25% more contacts on seed 13 and 55% more on seed 11, about 4.7 a sensor-hour. The poller makes 30.
