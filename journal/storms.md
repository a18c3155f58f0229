# Storms

## The problem

A front makes every model in a district wrong at once, and a wrong model asks for no reads. We must notice, correct
300,000 forecasts with under 60,000 extra contacts in the first minute, stay calibrated, and notice the end. The state
must survive a failover, so it may depend on committed readings alone.

## Why not a CUSUM and a Kalman term

That was the plan. We gave it up on paper, for one reason: **both say that something has shifted, and neither says
when.** A sensor read just after the front and just before the alarm would be shifted twice, and those are the sensors
most in demand. So each district keeps a posterior over the moment of the change, in 32 bins of 10 s. A pair of
readings multiplies the bins between them, and no others. This one structure gives:

- the alarm, as the total odds, and a measure of doubt to spend sentinels on;
- each sensor's chance of having been read before the front;
- warnings, as a neighbour's prior;
- one vote for each sensor on each moment, so a faulty sensor raises nothing;
- the end, as a second change in the other direction.

The shift's size is the last 128 seen, with no shape assumed. Each sensor keeps one number, its value but for the storm,
and is expected to return to it.

## What went wrong

Figures are from the single-shard harness: 120,000 sensors at the full city's density, 60,000 of them hit, seeds 13 to
15. The first version (77a7c25) had storm calibration errors of 0.010 to 0.040. After unrelated changes to the models,
rivers showed 0.09 and 0.14. Printing the beliefs beside the truth every 30 s found these.

| Fault | Seen as | Cure |
|---|---|---|
| A slow recession, shared by many gauges, raised storms | 17 districts "falling" before the front, which then took the real rise for their end | A storm must put most readings in the tail: a reading's ratio is at most about 15, and an ordinary one counts strongly against. A front with no clear time is dropped. |
| A rising gauge voted with every reading | The front was put 40 s late, and the rise at 170 s, not 240 | A level that is already on its way abstains |
| Districts at the rim | A tenth of the sizes were zero, and every forecast hedged | Each district has its own share covered, and sizes come from sensors that moved |
| Noise passed for the end | False departures in the air test, which stuck | A sensor must give back part of its displacement |
| Bins before the arrival could hold the departure | An end that came before the start | They are ruled out |
| The time's spread came from its variance | Thin tails made it ±40 s, and a real district was dropped as a drift | Quantiles |
| A 43-minute-old local shift hid the front at a busy place | Rivers missed 1.41% on seed 14 | Four freshly hit neighbours end an old storm: 0.55% |
| A gradual departure is seen 10 to 30 s late | River calibration of 0.056, 0.026 and 0.026 on the three seeds | Scenarios start it earlier, by up to an eighth of the rise: 0.030, 0.018 and 0.023 |

River calibration on seed 14 went from 0.138 to 0.054 with the first cure, and to 0.008 with the next two. For docks on
seed 15, the rim's cure, with five more minutes of attention after the end, took false claims from 4.0% to 1.7%.

Rivers stay near the gate: 0.023 to 0.036 over seeds 13 to 16. Leaning toward a longer rise time missed fewer matches
and was calibrated worse (0.030 to 0.040). The rise is hard to know until it has ended.

**Those last two cures did not carry over to the large replay.** There river calibration was 0.046 before them (49b2091)
and 0.051 after (447934a, which also has planner changes), so it misses the gate. The cause was not traced. A straight
ramp with one rise time for a whole shard is the first thing to doubt. The tolerances and priors here were chosen while
looking at the lab's storms, which are the only ones that we have.

Two more came from tests. Values that all grow livelier, each its own way, raised storms in whichever direction was
luckier; unrest is now a rival hypothesis. And we assumed that counts shift by a share of their size, as the lab's do.
A test that took 8 bikes from every dock was off by 4 points, so the basis is now chosen from the data.

Keeping the moves of the first five minutes out of a sensor's swing made no clear difference (missed 0.46%, 0.31% and
0.67%, against 0.53%, 0.29% and 0.39%), and was left out.

A quiet city notices late: 20 to 90 s with 20,000 sensors and a query every 2 s. We tried following each surprising
reading in a little-read shard with two more nearby. Over nine cases it took 20 to 100 s, and was left out.

## A better poller than it looks

The slice gate compares missed and false separately. From five minutes after the front, the poller's only storm error
is its lag at the end, and that is all in one direction. In the other we are held to its calm figure, while predicting
the end errs both ways. So we can have under a third of its errors in total and still fail. The planner counts storm sensors
several times over for this reason.

## Storms that we did not tune on

Seed 13 at commit 49b2091. Calibration is the range over the four kinds.

| Storm | Slice gate for all storm sensors | Storm calibration |
|---|---|---|
| Crosses in 10 minutes, lasts 6 | Passed | 0.018 to 0.058 |
| Lasts 3 minutes | Passed | 0.021 to 0.025 |
| Crosses in 5 s, outlasts the run | Passed | 0.013 to 0.072 |
| 4,000 sensors, about one district | **Failed** for every kind | 0.039 to 0.119 |

Districts that divide where sensors are dense would help the last. A fixed grid was chosen because it survives splits
and moves with no state to carry.

Killing the busiest server two minutes into a storm, in a replay of the whole cluster, changed contacts from 279,906 to
280,554, and the bays' missed share from 2.39% to 2.45%.
