# A budget for storms

## How we measure

A whole `storm-front` takes about two CPU-hours, so we tuned on a cut: 40,000 sensors at the city's density and demand, 30,000 of them in the storm, recorded traces, one server, an hour of warm-up,
and a quarter of the clients scored. That is a tenth of the storm, so its target is 3,000 contacts a minute. A run takes three CPU-minutes. Seeds 21 to 23 are the tuning seeds.

We profiled the replay first, hoping for a cheap doubling. There was none: answering queries is 31%, planning 16%, applying entries 9% and the poller 6%, and no method has 4% to itself.

`stress` used to take the cheapest minute before the front for calm. Renewals come in waves (air's calm minutes ran from 450 to over 1,000 contacts), so it now runs a twin with no storm. It also
judges what the target asks and it did not: rejected matches, unchecked storm sensors, and calibration as the storm leaves.

One seed's figure moves by about 300 contacts with any change of the code, and a calibration error by about 0.01, so we trusted only what showed on most seeds. The cut's front takes 60 s over a third of the distance, so
for questions of detection we also ran it with 20 s, which is the whole storm's speed. "The fast cut" below means that.

## The problem

The cut's costliest minute was 6,007, 5,744 and 5,318 above its twin. Printing reads by purpose, with the prices beside them, showed three causes.

- The two storm multipliers climbed, and bought reads ahead up to the pace: 3,000 a minute for bays, where calm has 400, for twelve minutes.
- The storm's errors also moved the shard's own multipliers. A river's price fell from 0.018 to 0.002, for the gauges outside the storm too.
- After a start from hour-old history, air's price fell to 0.001 while the pace held every read back anyway. It was still at half of its settled level an hour later.

We were paying to beat the poller: over the run, air missed half as many matches as it did, and rivers an eighth.

## The budget

`StormBudget` is a token bucket for the reads of disturbed sensors. It fills at their usual rate plus a fixed number an hour each.

- **Their usual rate is not the shard's mean.** A small storm over a busy place would get less than it had in calm. The best rate grows with the root of demand, so the storm's share of the usual reads is its share of those roots. A running
  sample of 1,024 sensors gives both that and the storm's size, at a fixed cost.
- **The level is kept as a share of the depth.** A bucket of tokens would be nearly empty at the moment when the storm, and so its depth, grows.
- **It has no wall.** The surcharge goes on rising below empty, so a sensor that is barely disturbed is never refused outright.
- Disturbed answers move no multiplier, as a rationed app's do not. While either bucket holds reads back, none moves at all.

| Seeds 21 / 22 / 23 | Costliest minute above the twin | All 19 minutes | Docks' false claims from 5 minutes, % (1.46 / 1.52 / 1.88 allowed) |
|---|--:|--:|--:|
| 0.2.0 | 6,007 / 5,744 / 5,318 | 49,400 / 32,700 / 34,300 | 2.08 / 2.41 / 2.48 |
| The budget alone: 2.5 and 10 an hour, levels count 4 times | 3,152 / 2,444 | 20,500 / 15,200 | 1.97 / 1.28 |
| Levels count 10 times and states twice, with the first alerts and the CUSUM | 3,416 / 3,305 / 3,173 | 38,500 / 34,100 / 36,900 | 1.40 / 1.39 / 1.67 |
| Kept: 2 and 10 an hour, 1.5 and 10 times, 5 s saved up, and all that follows | 3,536 / 2,822 / 2,977 | 33,200 / 23,400 / 31,700 | 1.63 / 1.23 / 1.39 |

The larger boost is a real trade. It spends the budget in the middle of the storm, where a boost of 4 leaves it unused, and so gives back about two thirds of the saving in total. We kept it because the limit that matters is the worst minute, which it
hardly moves, and the quality from five minutes on needs it. In six hours of the recorded flood it costs air 1% more than a boost of 3.

What each smaller change gained by itself, on docks and air of the fast cut, seeds 21 to 24:

| Change | Docks' false claims from 5 minutes, % | Verdict |
|---|--:|---|
| None | 1.38 / 1.32 / 1.77 / 1.22 | |
| A forecast against the sensor's last reading counts 3 times | 1.25 / 1.22 / 1.46 / 1.22 | Kept. A poller's errors all lag the shift, so the aim is strict only for those that lead it. |
| A storm sensor is valued as if its reading were at most 10 minutes old | 1.29 / 1.39 / 1.69 / 1.36 | No gain. We had expected one, since a storm's risk does not grow with age as the value rule assumes. |
| With the first, sentinels come three times as soon in a district that may turn | 1.41 / 1.35 / 1.59 / 1.15 | No gain, in the first minute either |

Holding the multipliers while reads are paced, by itself, saved 1% of air's contacts in six hours of the flood (12.55 to 12.43). Air's price still starts low, at 0.002, so most of that is not wind-up; we did not trace the rest.

## Pooling the evidence of bays

One reading of two states says little. A prototype had each reading add to a CUSUM in every district near it, and took the first minute's calibration from 0.099 to 0.031. We could not repeat that (9c687a0b has ours).
Our guess is that its budget starved the sentinels, which here get through, and a district's news to its neighbours then does the same job.

| Bays alone, on the fast cut, seeds 21 / 22 / 23 | First minute | From 2 minutes | As it leaves |
|---|--:|--:|--:|
| No pooling (seeds 22 and 23) | 0.056 / 0.038 | 0.028 / 0.018 | 0.038 / 0.019 |
| The CUSUM, a move against weather of 10%, threshold 7 | The same: it never fired | | |
| Weather grows with a reading's age, threshold 4.5 | 0.061 / 0.065 / 0.047 | 0.026 / 0.023 / 0.018 | 0.023 / 0.036 / 0.023 |
| Threshold 3 | 0.077 / 0.076 / 0.072 | 0.041 / 0.033 / 0.035 | 0.027 / 0.034 / 0.021 |
| No CUSUM; the calibrator's quick filter for all bays | 0.034 / 0.034 / 0.036 | 0.015 / 0.021 / 0.009 | 0.010 / 0.027 / 0.010 |
| That filter only where districts have moved | 0.043 / 0.051 / 0.051 | 0.012 / 0.013 / 0.009 | 0.011 / 0.025 / 0.012 |
| The same at a quarter of the speed (kept) | 0.058 / 0.046 / 0.038 | 0.016 / 0.013 / 0.016 | 0.012 / 0.028 / 0.016 |

The third to sixth rows also halved the worth of a sentinel, and the last five count states 1.5 times. With the prototype's own settings (20% against none), the CUSUM took an ordinary hour's filling for a storm in `StormTest`, and gave 0.073 and 0.067 in the first minute of the
cut, against 0.071 and 0.039 without. A lower threshold raises false alarms in calm, which cost up to 30% more reads.

The calibrator already pools the whole shard's readings, but its quick filter was off for two states. Switched on for all, it gives the best first minute, and shows why it was off: bays far *outside* the storm were biased by up to 0.12 for a minute and a half.
The lab's storm figures do not see that. So only moved districts share it. At full speed it overshot in a shard of 4,000 as the storm ended.

Two more things failed. Halving the worth of a sentinel saved about 300 contacts in the first minute, but left four times as many bays sure and wrong after 30 s where nobody asks. Fading the quick filter whenever a district confirms a move, so that the move
is not counted twice, changed nothing that we could measure in seven runs.

**The first minute is still not calibrated.** A district takes 7 to 10 s to be sure, and nearly all of the first half minute's forecasts under 0.1 come from those seconds, so that bin is off by 0.3 to 0.8. Only a forecast of the front's arrival, from its speed across
the districts behind it, could cure that. We did not try it, since it would learn the lab's straight front.

## Alerts between shards

A leader tells the shards around a district that has confirmed a move, of any kind. They put 8% of the sensors there up for one read, and fewer each minute.

The first version took every alert. A river's rise is confirmed again at every bend, so bays made over 1,000 sentinel reads a minute in the middle of the storm, for nothing. A district now takes one alert in five minutes, and none if it has just turned itself.
The test on a cluster found that a shard whose sensors have each been read once has no districts yet, and so ignored every alert. It then passed by luck, with 7 reads where about 13 were due, and
failed with 4 after an unrelated change: the first read that an alert bought drew the shard's districts, and they began without the alert. A district's parts now inherit it.

With shards of 2,500, on the fast cut and seed 22, once each:

| | Costliest minute above the twin of large shards | First minute's calibration: bays, docks, air, rivers | As it leaves |
|---|--:|---|---|
| No alerts | 3,047 | 0.049, 0.045, 0.005, 0.031 | 0.012, 0.037, 0.025, 0.003 |
| Alerts | 3,598 | 0.048, 0.036, 0.005, 0.015 | 0.011, 0.032, 0.030, 0.002 |

So where apps ask, alerts gain little: a district is read every few seconds anyway. We kept them for the kind that nobody is asking about, which the test on a cluster shows being read, but **we have not measured that gain**. In `storm-uneven`, which never reaches
the bays, alerts cost the bays 15% more contacts over the run. The other kinds met the storm's calibration and slices there, at 2,316 above the twin. If a quiet city shows no gain either, alerts should go. ([It showed one.](storm-second-pass.md#alerts-between-shards))

## The whole storm

`storm-fifth` on seed 31, which we had not tuned on, cost 26,487 above its twin in the worst minute: 10,336 for bays and 16,151 for the rest, as the storm left. No slice failed from five minutes. [Results](../docs/results/storms.md#storm) has the rest.

It showed a cost that the cut hid, since there the middle bins of rivers are too small to count. While rivers rise, their unsure chances are 0.1 to 0.3 too low. They lagged before too, but less, and far fewer were unsure. Rivers alone, same seed:

| | Calibration over the run | As it leaves | Contacts a sensor-hour | Costliest minute above calm |
|---|--:|--:|--:|--:|
| 0.2.0 | 0.014 | 0.018 | 12.6 | 5,163 |
| The budget (with the sentinels' bucket below, as are the next three) | 0.049 | 0.035 | 8.7 | 2,777 |
| Without the boost for contrary forecasts | 0.060 | 0.031 | 8.2 | 2,633 |
| Young forecasts calibrated in full where a district has moved | 0.055 | 0.029 | 8.9 | 2,939 |
| 20 extra reads an hour | 0.022 | 0.047 | 10.0 | 5,113 |

More reads hide the lag, and would use most of the room under the target. The bias is the model's, and is **open**. Our untested guess: a gauge that is read just before its own rise begins is taken for a bystander, and under a budget it is not read again in time. [A later look](bugs/rising-rivers-lag.md) found other causes.

Bays reject 2.4% of their true matches, where the target is 1%. A storm that fills bays leaves few matches among many taken bays, each with an honest chance of a few percent, and 0.2.0 did no better with twice the reads. On a calm day even the poller misses 2%.

## A small storm is still too dear

A storm over 3,000 of the cut's sensors, on seed 22, cost 2,296 in its worst minute, and 2,037 on 0.2.0. Its proportion is 300. The budget holds its own sensors, but most of the cost is around it: news reaches every district of the shard, and each is read to refute it.

We gave sentinels a bucket of their own, with 3 an hour for each disturbed sensor and a half for any (the commit "Limit the sentinels around a storm in proportion to it"). That gave 1,873, with no change in a large storm's cost, and a first minute for bays of 0.032 against 0.050.
The doubt that is not refuted buys reads ahead instead. It also failed `CountErrorsTest`, for a reason that we did not find, so it was taken out again. Sending news only where its chance is over 5%, with half as many sensors on alert, gave 1,809 on top of it, but doubled the false claims of rivers.
The cure is probably news that fades with the size of what has moved so far.

## Other days

`harborline-day`, seed 12, once each: 3.32 on 0.2.0 and 3.31 with the budget, and every gate passes on both. That run came before the slower spell of two states and the change for silent sensors.

The recorded flood got a little worse. With air and rivers alone, air went from 10.82 to 11.27 and rivers from 5.89 to 6.14, and three river slices fail where one did. Real moves there keep 5 to 8% of the sensors disturbed, and those now count ten times over whether or not their answers need it.

We ran it once more on the final code with no ration on apps: air took 11.16 and rivers 5.89, one river slice failed, and 4.9% of monitors were unchecked, against 5.0% with the ration. For air's first six hours the two runs were identical. So on this seed the ration
is not why monitors are unchecked, and its default is unchanged. One run each cannot tell the rivers' difference from luck.

## Silent sensors

The budget changed a few draws in `PlannerTest`, and three of eight towns then missed the end of a shared outage. The old code missed it in 3 of 40 towns too. Sensors that fall silent together are tried in waves, and between two waves nobody hears them return.
One is now tried when none has been for twice the usual gap, and another after each that answers. That gives 0 of 40, for about a third more tries during such an outage. Letting all of them be tried in a lull nearly doubled the tries.

## Large sensors go further

Learning the [onset](bugs/biased-chances.md) tipped a case of `StormTest` from a bias of 0.048 to 0.052, where 0.05 is allowed. Eight variations of that storm gave 0.039 to 0.058 on the old code, so the test
had passed by luck. Its monitors are multiplied, while their swings are all alike and so the scale is straight: one distance for all is too far for a low monitor and too short for a high one. Docks have the same trouble, if a
crowd takes more from a large one.

`SizeEffect` regresses a follower's gain on its standardised size, once for the whole shard. It starts at no effect.

| | Before | With it alone |
|---|--:|--:|
| That storm after 90 s: monitors on the wrong side, mean of eight | 8.9% | 1.8% |
| Docks of the cut from five minutes, missed, seeds 21 / 22 / 23 | 2.75 / 2.64 / 3.11% | 2.29 / 2.33 / 2.88% |
| Their false claims | 2.08 / 2.41 / 2.48% | 1.92 / 2.09 / 1.68% |

It first *tripled* the sentinel reads of half of the test storms. We guessed that small sensors were held to too tight a spread, and widened that, which made it worse. Printing the courses showed the cause. With the sizes
explained, a few close readings took a district's `variety` to its floor of 0.002, and ordinary scatter then passed for new slopes, each of which was news to the neighbours. With a floor of 0.015, the median
storm took 420 sentinel reads in its first 90 s, against 860 at the old floor and 290 with no size effect.
