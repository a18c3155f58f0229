# Storms

This is the alarm of the first release. [What neighbours share](neighbours.md) has replaced it, and [a budget](storm-budget.md) its multipliers; its code is last in the parent of commit 377a048.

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

## What went wrong at first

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

Those last two cures did not carry over to a replay of 400,000 sensors: river calibration was 0.046 before them (49b2091)
and 0.051 after (447934a). We suspected the straight ramp, with one rise time for a whole shard. That was a wrong guess, as
"Timing a gradual front" explains.

Two more came from tests. Values that all grow livelier, each its own way, raised storms in whichever direction was
luckier; unrest is now a rival hypothesis. And we assumed that counts shift by a share of their size, as the lab's do.
A test that took 8 bikes from every dock was off by 4 points, so the basis is now chosen from the data.

Keeping the moves of the first five minutes out of a sensor's swing made no clear difference (missed 0.46%, 0.31% and
0.67%, against 0.53%, 0.29% and 0.39%), and was left out.

## Timing a gradual front

On three new seeds, with 10,000 of 20,000 gauges hit, river calibration was 0.094, 0.084 and 0.054. So the earlier seeds had
been kind. We printed the calibration bins for each minute of the storm, and each district's beliefs beside the truth.

- **Dense districts placed the fall 40 to 100 s late, and were sure of it.** Sparse ones were right. More evidence made it
  worse, so the likelihood was at fault: each pair of readings voted as if the front were a step between them. An early
  reading, a centimetre down, ruled out the true moment, and a pair wholly on the slope voted for a later one.
- The rise was placed about 12 s late in the same way, and least squares ended it at 150 s while it was still going on.
- Gauges at the rim, in districts a tenth covered, were sure and wrong for the whole storm: 16 to 86% of the cases that were
  given under 0.1, on two of the seeds.

`Ramp` now asks of each moment what change it predicts for this sensor, and how near that came. The rise counts as ended only
when sensors that were read twice have stopped. A district with no storm of its own borrows a neighbour's, and learns in 16
cells where it reaches.

| Rivers, seeds 21 / 22 / 23 | Before (8c78ad0) | With these changes alone |
|---|---|---|
| Calibration from 2 minutes | 0.094 / 0.084 / 0.054 | 0.016 / 0.002 / 0.013 |
| Missed from 5 minutes, % | 0.43 / 0.43 / 0.47 | 0.08 / 0.10 / 0.06 |
| False from 5 minutes, % | 1.76 / 1.24 / 1.19 | 0.22 / 0.21 / 0.24 |
| Contacts a sensor-hour | 8.7 / 7.9 / 9.0 | 7.5 / 6.9 / 7.7 |

The first column had an hour of warm-up and the second 20 minutes. With 20, the old code gave 0.062, 0.59, 1.25 and 7.8 on seed
22. The 0.002 flatters: under 1,000 cases were left in the middle bins, so they did not count. Counted, it would be 0.02.

Three things went wrong on the way.

| Fault | Seen as | Cure |
|---|---|---|
| A rise and a fall that overlap can mimic a step, or the end of a rise | Air "left" 10 s after it arrived and missed its real end (missed 3.6%, against 1.5%). Late-found rivers stayed 60% wrong after the storm. | No fall may begin before the rise has ended, and a tie goes to the step |
| Borrowing at once, ahead of a front that was still coming | Its first witnesses said "not reached", and storm docks' false claims rose from 2.2% to 2.8% | A storm is lent when 30 s old: 1.8% |
| A dropped false alarm was remembered as a past storm | Two districts never confirmed the real one | A young one is forgotten |

### When has a rise ended?

The single-shard harness passed five seeds. Then a replay of the cluster on seed 27 gave a river calibration of 0.149, and its twin with no
failover was bad too. Printing the rise time every 20 s showed it jumping between "still rising" and 60, 117 and 125 s. A front placed a few
seconds late predicts a little too much growth from every pair of readings, and hundreds of pairs outvoted the margin for "still rising".
The rest of the rise then passed for a fall.

Now only a pair that has clearly slowed can end a rise. Our first version credited only the longest candidate for the other pairs, and so kept
the level rising for 80 s after it had stopped. Crediting every candidate that outlasts the pair ends it within about 20 s, and that replay
gives 0.001. The price is an overshoot: false claims from five minutes on went from 0.36% to 0.42% on that seed in the harness. A false fall
can still flicker for half a minute just after the top.

## A dock does not show its own shift

Docks failed the slice gate from five minutes on all three seeds: false claims of 1.63%, 1.79% and 1.81%, where 1.27%, 1.41% and
1.64% are allowed. We expected the errors in the seconds after the storm left. They were in the minutes after, among docks that
were sure and so never read. A dock that held 19 bikes an hour before the front and none after it was expected to get all 19
back, though the storm takes about 8.

`Displacement` now weighs what the sensor showed against the storm's usual size, and an empty dock is taken to have gone on
moving unseen. That gave 1.41%, 1.24% and 1.58%, and with the later lending 1.24% and 1.60% on the first and last. The margin is thin.

## A storm where nobody asks

With no demand, a sensor was read about twice a day, in no order, so a storm could pass unseen. We weighed three cures.

| Option | Verdict |
|---|---|
| Read a few sensors when a query reaches a district that has been unread | Free in calm, but over a third of the queries cannot wait, and the alarm needs several rounds of reads. Not built. |
| Call such sensors unchecked | Honest, but it is nearly always wrong, and fails `abstaining`. Not built. |
| Patrol unread districts, and follow up a surprise at once | Built |

An earlier try, following every surprising reading with two more, gained nothing, because it began only where there were readings.

The test is a city of 120,000 with a query every 100 s, and a storm over 20,000. We counted the minutes from the front's
start until under 5% of its sensors were given under 0.1 for the truth. Seeds 31 to 33; one of the bay storms never shows.

| A district counts as watched for | Rivers | Air | Docks | Bays | Sentinels on `harborline-day`, a sensor-hour |
|---|---|---|---|---|---|
| 60 s (only its cost was measured alike) | | | | | 0.035 |
| 120 s | 4, 3, over 16 | 2, 3, 2 | 0, 2, 6 | never, never | 0.025 |
| 15 to 120 s, by its size (kept) | 3, 4, 3 | 2, 1, 2 | 2, 2, 0 | 4, 4 | 0.022 |

The last column is the first five hours, and includes the sentinels of false alarms, which vary more than the options do. It is
under 1% of the day's contacts. In a city a sixth as dense, with a storm over 5,000, the kept option took from 2 to 10 minutes.

A river that is found late is still followed poorly at times, with 9% of its gauges sure and wrong on one seed. Nothing then
shows when it began to rise, so the time and the length of the rise are confounded.

## A better poller than it looks

The slice gate compares missed and false separately. From five minutes after the front, the poller's only storm error
is its lag at the end, and that is all in one direction. In the other we are held to its calm figure, while predicting
the end errs both ways. So we can have under a third of its errors in total and still fail. The planner counts storm sensors
several times over for this reason.

## Storms that we did not tune on

Seed 26, in the city of 120,000, for rivers, docks and air. The first, third and fourth rows are from just before 7afad4a.

| Storm | Slice gate for all storm sensors | From 5 minutes | Storm calibration |
|---|---|---|---|
| Lasts 3 minutes | Passed | Rivers miss 0.54%, over 0.43% | 0.005 to 0.032 |
| Crosses in 10 minutes, lasts 6 (969574f) | **Failed** for docks | **Failed** for all | 0.035 to 0.067 |
| Crosses in 5 s, outlasts the run | Passed | Passed | 0 to 0.012 |
| 4,000 sensors, about one district | **Failed** for docks | **Failed** for docks and air | 0.032 to 0.054 |

The slow front fails in the same places at 8c78ad0, where its errors are a little lower for docks and for missed rivers. It takes
nearly two minutes to cross a district, which has only one moment for all its sensors. Lending ahead of it does some harm.

The tolerances and priors here were chosen while looking at the lab's storms, which are the only ones that we have.

Districts that divide where sensors are dense would help the slow and the small. A fixed grid was chosen because it survives splits
and moves with no state to carry.

## The full city

A replay of `storm-front` with 10 minutes of warm-up took 54 minutes of CPU and kept 7 GB alive, so we tuned on cuts and other seeds.

| Commit | First minute above calm | Storm calibration: bays, docks, air, rivers | Gates that failed |
|---|--:|---|---|
| 8c78ad0 | 23,763 | 0.008, 0.026, 0.013, **0.047** | `calibration` for rivers; `quality` and `slices` were not judged |
| 473aa99 | 22,399 | 0.006, 0.013, 0.027, 0.015 | `quality` and `slices` for air, whose false claims were 0.98% in the city and 0.27% in the storm |
| 339d07f, with the planner's hourly controls | 20,534 | 0.011, 0.020, 0.026, 0.015 | None. Contacts over the run rose from 3.60 to 4.14 a sensor-hour. |

The cut is harsher in one way: half of its city is hit. There the first minute cost 13,301 contacts for 60,000 sensors, over the same
proportion of 12,000.

## Herds

We suspected that the herd took gateway capacity from the other kinds, since `threshold-herd` failed its gates for bays and air. It does not.
The harness runs each kind apart, and bays failed there too (missed 2.96%, against 3.07% in the replay and 2.72% allowed). The cause was the
evening peak, and the planner's hourly controls (0327d36) cured most of it.

| Commit | Contacts over the twin's | Read again within 5 s | Gate that failed |
|---|--:|--:|---|
| 0327d36 | 1.11 | 0 | Unchecked, 3.06% |
| 9f84376: a herd aims at three quarters of the usual unchecked share | 1.15 | 1 | Unchecked, 3.02% |
| 1451fd2 | 1.19 | 0 | Rivers missed, 0.33% against 0.32% |

The tighter aim bought little, and spent most of the ratio's margin. It was chosen after seeing this scenario.

The one early read came 3.8 s after its predecessor. We first blamed a probe that left late, and were about to lengthen the rest to 7 s. But a
probe can be at most 2 s late, which cannot give that gap. The only other path that we found is a charge closed with its outcome unknown,
as after a change of leader, which started no rest. It does now.

## A lost server

The contact ratio used to be estimated against other sensors. A replay repeats exactly up to its first fault, so a twin run can pick the same
server and count the same sensors.

| Run | Sensors that the server led | Contacts over the twin's in 10 minutes | In the first | Three copies |
|---|--:|--:|--:|--:|
| 200,000 sensors on 5 servers | 19,856 | 1.03 | 1.10 | 36 s |
| 500,000 on 10 | 23,942 | 0.93 | 1.02 | 31 s |
| 2 million on 40 (339d07f) | 17,537 | 1.06 | 1.14 | 31 s |
| 120,000 on 4, two minutes into a storm | 33,593 | 1.01 | 1.04 | 40 s |

A new replica starts with no demand. That did not show in these ratios, since the new leader is an old follower, so we left it.

The full run fails `calibration` for rivers (0.057), and so does its twin. We suspected false alarms, wrongly: see
[models](models.md#starting-from-hour-old-history).

## False storms after hour-old history

A profile of the peak found air monitors forecast through `Outlook` for minutes after a start, with no storm in the scenario. We ran the harness
for 25 s and 5 minutes from twelve start times (seed 21, `quick`, 27,000 monitors and 18,000 gauges), and counted the sensors under a suspected or
confirmed storm. At 7 starts for air and 6 for rivers it passed a tenth, and at one, 65% of the monitors were in a confirmed storm on average. Bays did
it at 4 starts. Docks never did.

Votes multiply as if sensors erred independently. Over an hour they do not: up to a third of all monitors lay in one tenth of their forecasts,
and the planner reads like sensors together. The shard's tally of thousands of such votes became certain, and warned every district. But such weather
is mild. No more than 11% lay in the last 2% of a tail, and 4% in the last 0.5%. So `Allowance` asks more of a reading the longer its gap.

| For continuous values, the tail narrows by | Starts over a tenth: air, rivers | With a confirmed storm | Real storms, six seeds |
|---|---|---|---|
| Nothing | 7, 6 | 2, 3 | |
| 3 for the shard alone | 1, 0 | 1, 0 | Not run under load |
| 2 for shard and district | 1, 0 | 1, 0 | With no queries, one rise of rivers was wrong five times as long |
| 3 for both | 0, 0 | 0, 0 | Rivers missed 70% more on one seed, or 50% and 90% more on two if confirmed districts had no allowance |
| 3 for the shard, 2 for a district (kept) | 0, 0 | 0, 0 | Rivers missed 0.26%, against 0.24%, and storm calibration was 0.019, against 0.016 |

Sentinels fell from 0.13 to 0.007 a sensor-hour for air and from 0.16 to 0.03 for rivers, and all contacts by 4% and 3%. Air's errors rose by 3%, since
a false storm had bought extra reads. With no queries, the time for which the average sensor was sure and wrong went from 6.3 to 6.4 s for air,
and from 7.7 to 6.8 s for rivers. One air storm then confirmed under a quarter of the city, where it had passed that in 90 s.

For two states the allowance raises the calm odds. Factors of 1.25 for a district and 1.5 for the shard cleared three of the four starts. The fourth
kept a brief suspicion, with no confirmed storm, and its contacts fell from 9.1 to 6.7. Its calibration went from 0.048 to 0.061: the false storm had been
correcting a real bias. Six real storms were followed as before. Factors of 1.5 and 2 cleared all four, but raised false claims in two storms by an eighth.

| `storm-fifth`, 10 minutes of warm-up | First minute above calm | Storm calibration: bays, docks, air, rivers | Contacts | Gates and targets |
|---|--:|---|--:|---|
| Before (73f4f69) | 15,501 | 0.011, 0.015, 0.023, 0.022 | 6.47 | All hold |
| After | 14,579 | 0.006, 0.019, 0.026, 0.014 | 6.38 | All hold |

These and the next runs also have the [cheaper outlook](#a-cheaper-outlook) and the [mended upload](models.md#starting-from-hour-old-history).
The factors were not fitted to them.

| Contacts a sensor-hour | Before | After | Gates after |
|---|--:|--:|---|
| `harborline-day`, seed 12 | 2.904 | 2.926 | All pass |
| Seed 41 | 2.776 | 2.771 | All pass |
| Seed 46 | 2.915 | 2.912 | All pass |
| `threshold-herd` | 3.77 | 3.66 | All pass. Before, rivers' `quality` and `abstaining` each failed by a hair. |

Seed 12's rise is in air, from 3.29 to 3.45. We take it for chance: without the allowance for bays, and with the same code for air, it had 3.31 and the city 2.902.
The herd's pass is one run, and may be chance too.

We did not reproduce the profile's extent at the peak's own start. With its 300,000 monitors alone, a replay and two trials of the old code had at most
6% of them under a suspicion. A harness run with queries before the upload had 82% for a few seconds.

## A cheaper outlook

`Outlook` asked the curve up to 64 questions at one age, each from scratch. Times are for one uncached probability, in µs, six minutes into a made-up storm.

| | Bays | Docks | Air | Rivers |
|---|--:|--:|--:|--:|
| Before | 0.31 | 3.2 | 3.5 | 4.0 |
| Each knot's weights and scales worked out once | 0.30 | 2.5 | 2.9 | 3.0 |
| Instead, flat loops over all questions, and equal questions of a count merged | 0.32 | 1.1 | 1.8 | 1.9 |
| With that, fronts that are wholly past or yet to come skip the scenarios | 0.26 | 0.9 | 1.6 | 1.7 |
| With that, a sigmoid that the JIT vectorises (kept) | 0.27 | 0.8 | 1.1 | 1.2 |

We expected the first step to do it. But the time was in the six sigmoids of each question, and C2 left any loop that builds a float from bits
scalar. Repeated squaring needs no bits. Sums of 240,000 probabilities agree with the old ones to 0.002, and nothing that replicas learn uses the new sigmoid.
