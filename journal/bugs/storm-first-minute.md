# Probabilities are off in a storm's first minute

**How it showed.** In `storm-front`, over each sensor's first minute behind the front, the calibration error is 0.064 for bays and 0.039 for docks, where the gate allows 0.03. Air and rivers pass on that seed, but air fails on others.

**Cause.** Until a district's first readings show the storm, its forecasts are those of a calm day. For air, [most of the error](../storm-second-pass.md#air-after-an-outage) came from those ten seconds.

**What was tried.** Alerts between shards and earlier reads of sentinels help, but they are also most of the storm's peak of contacts, which is already over its target. [The second pass](../storm-second-pass.md) has the figures.

**Test.** `StormCalibrationTest` is an expected failure, at 0.043 for a town of air monitors.

## A third attempt, on twelve towns

The test now asks it of twelve towns. Each row changes one thing, and was run once. The rows from the second on rest on a draft that also cut new slopes short.

| Change | Mean error | Towns over 0.03 | Worst |
|---|--:|--:|--:|
| None | 0.018 | 2 | 0.043 |
| The draft alone | 0.018 | 3 | 0.043 |
| A hedge of 5% near a move, in place of 1% | 0.017 | 1 | 0.032 |
| A move out of calm is ten times as likely | 0.025 | 3 | 0.105 |
| Three readings confirm a move, in place of five | 0.018 | 1 | 0.039 |
| The quick calibration learns at a quarter of its rate | 0.021 | 5 | 0.048 |

None passes, and no mean differs by more than chance, so none was kept. The failing towns err in opposite directions, so no fixed correction serves them all.

[A fourth attempt](../storms-in-proportion.md#a-storms-first-minute), on 24 new towns, found that holding back unconfirmed turns makes half of the error in the unsure bins. It mended nothing.

[A fifth](../following-a-front.md) found the front sooner, which lowered the errors as a storm leaves docks and air. The first minute is still outside it, because the first districts that a front reaches have no warning.

With [the rules of cluster version 11](../heeding-own-readings.md) the first twelve towns pass, but that is chance. Of thirty, three fail, at 0.040 to 0.066, and the mean error is 0.017 as before. The test now asks it of all thirty.
