# Asking about a later time

## The problem

A journey planner wants the dock that will have bikes when its user arrives. The models could always say, but no query could ask. One `nowMillis` also ran through
the forecasts, so the cache would have mixed the two times, and an armed sensor's silence would have counted as evidence up to the later one.

## The two times

`ForecastTime` now goes all the way down. Ages, `max_age_s`, silence and the planner go by the present. The curve and the hold on a fresh reading go by the time asked about.

- The coordinator fixes the time once, and puts it in the answer and the cursor. Shards are sent the *lead* and not the date, so a server whose clock is an hour out
  still forecasts the right distance ahead. A query that waits 4 s for a read is thus answered for up to 4 s after its `forecast_for`.
- `in_s=0` is a later time too. It has `forecast_for` and verifies nothing, so a slider has no special case at its left end.
- A second cache holds [a sketch](any-threshold.md) at seven times, from now to 64 minutes. Any lead is a look-up, and never disturbs the sketches or curves for now.
  Between those times it differs from the full forecast by 0.01 on average and 0.15 at worst. We think that is where one curve hands over to the next, but did not check.
- For an armed sensor the chance starts at what silence says now, and moves to the plain forecast by the root of the lead's share of the whole age. That is reasoned, and errs toward doubt. No armed day was scored.

## What a read is worth

A read removes doubt about the present, and none about what has yet to happen. `Lookahead` takes the ratio of the present risk to the later one. For a random walk that is how much
of an improvement now is left at the later time. It scales a waiting query's stake, and the demand that a query leaves behind. Renewals for `max_age_s` are not scaled.

Contacts in two hours, for one query a minute among 200 bays that change every half hour:

| | Now | In 5 s | In an hour |
|---|--:|--:|--:|
| A listing, first try | 1,620 | 887 | 885 |
| A listing | 1,620 | 860 | 423 |
| The nearest five, first try | 546 | 476 | 383 |
| The nearest five | 546 | 516 | 256 |

The first try also counted such a query as less of an answer. The price of a read follows the number of answers, so it fell and undid the scaling.

These answers are left out of the controller, since no poller sets an aim for them. A shard that is asked *only* about later times therefore gets no steering, which is
probably why a listing 5 s ahead buys half the reads of one about now.

## Air was too sure

On `day-arrival` with air alone and the tuning sources, calibration was 0.012, 0.033 and 0.051 at 10, 30 and 60 minutes. Small risks came true 0.9, 1.9 and 2.7 times as often as stated.

A replay takes 15 minutes, so the search used the forecaster alone: 1,500 monitors for a day, read more often near an edge. Each cell has calibration, tails and log loss an hour ahead.
Rows under one heading share their random draws.

| | Wednesday | Monday |
|---|---|---|
| **As it was** | .073, 2.11, .0856 | .104, 1.73, .1217 |
| Spread wider by 16% | .086, 1.44, .0864 | .119, 1.17, .1228 |
| Wider by 35% | .093, 1.02, .0896 | .130, 0.79, .1277 |
| Without the calibrator | .061, 3.64, .0862 | .099, 2.85, .1182 |
| Without the weather too | .066, 3.41, .0862 | .108, 2.46, .1194 |
| Without online learning too | .096, 3.21, .0893 | .155, 2.35, .1254 |
| **As it was,** on other draws | .080, 2.17, .0845 | .096, 1.97, .1219 |
| Trials, remembered for 12 hours | .047, 1.45, .0926 | .016, 0.97, .1225 |
| **Trials, remembered for about 8 days** | .033, 1.38, .0905 | .013, 0.90, .1200 |
| The same, growing as the root of the lead | .027, 1.37, .0893 | .020, 0.91, .1194 |

**The obvious fix, a wider spread, made calibration worse.** Signed errors showed why: in every bin the chance of being above an edge was too low, by up to 0.2. The forecast leant
downward, and its tails were thin as well. Switching parts off showed that the lean is in the trained network. Online learning removes most of it at ten minutes, and only a third at an hour,
because it only ever sees the step to the next reading.

`LeadCalibrator` supplies the missing tests. Every two seconds it notes a random sensor's forecast, and judges it by the first reading after a random lead. It took the shift that grows in
proportion to the lead, since the root cost log loss at ten minutes.

**What it costs.** On Wednesday the log loss an hour ahead rose by 7%, so it buys calibration there and not skill. Rivers needed no correction, and lose up to 4%. Like the other calibrator it is not
stored, so a restarted replica has only the fixed raise of small risks for its first hour or so.

## Values in rows

`expected`, `low` and `high` are read off a traced sketch. The estimate of one sensor used to search for each of 52 quantiles, with some 1,500 full chances. It now traces 32.

A 0.2.0 Java client names `lat` and `lon` whenever it adds a field, and could not read a rejected row with a place. So the binary forms add those only for `rejected=places`, which today's client sends.

## A probability that was shown as its threshold

The promise check once saw a rejected row with a probability of 0.1. Printing added a fixed 3e-4 of a step to undo a float's error, which near 0.1 is four floats too many. It now adds
half a float's last place. A threshold with over four places is also rounded up to four, or a predicted 0.95557 would be shown as 0.9555 under a `confidence` of 0.95555.

## Results

`day-arrival` at a quarter of its size, for a whole day on one seed, passed the `arrival` gate, which pools each kind's leads. It ran without the poller, so `quality` and `slices` were not judged.

| Minutes ahead | Brier score | The last reading's | Calibration | Tails |
|---|--:|--:|--:|--:|
| Air: 10; 30; 60 | .0134; .0184; .0224 | .0191; .0255; .0305 | .007; .025; .022 | 0.63; 0.84; 0.83 |
| Docks: 5; 10; 20 | .0138; .0189; .0273 | .0176; .0252; .0393 | .015; .012; .024 | 0.36; 0.47; 0.72 |
| Bays: 5; 10; 30 | .0678; .0820; .1155 | .0820; .1027; .1595 | .006; .003; .005 | 1.23; 1.26; **1.61** |
| Rivers: 30; 60 | .0056; .0080 | .0079; .0116 | .017; .016 | 0.39; 0.20 |

The replay of air alone that first showed the fault now gives .027, .011 and .017, with tails of 0.82, 1.24 and 1.42. So ten minutes got worse there, and is still inside the gate.
On held-out sources and another day, the forecaster alone went from .042 and 3.18 to .020 and 1.32 an hour ahead.

With every query of `harborline-peak` about a later time, a core answered 1,666, 1,686 and 1,722 a second, against 1,715, 1,708 and 1,831 about now in [the same runs](any-threshold.md).
The no-wait p99 was 10 to 13 ms against 6 to 7, which is just over its bound.

Values take 1.8 µs a row on a busy core, and a listing works them out twice, once to spread the tracing over turns. Keeping them is the next gain.
