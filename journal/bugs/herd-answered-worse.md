# A herd in a thinly asked town is answered worse than by a poller (partly fixed)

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

**Still open.** Four of the five fail. No reading corrects a herd's own estimate of errors, and its allowance is one or two docks in an answer.

That correction was then built: each reading's surprise was also booked to the herd, by the herd's share of the demand for that sensor. It made four of the five worse, and was not kept. Each seed ran once, on later code than above:

| Seed | 7 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|
| Without | 1.18 | 0.53 | 2.21 | 1.91 | 1.27 |
| With | 1.27 | 0.36 | 2.63 | 2.03 | 1.32 |

**Test.** `SavingTest.aGreatHerdBuysNoMoreThanASmallOneAndLeavesNoSensorBlind` is unchanged, and fails without the fix. `aHerdIsAnsweredAsWellAsByAPollerInAnotherTownToo` has seed 13, and is expected to fail.

**Checked.** No independent check has tried to break it yet.

**Cost.** The last row.
