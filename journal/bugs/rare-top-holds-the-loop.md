# One app's `top` for a rare match held up other apps

An independent check of the limits found it on real processes (`rare_top_holds_up_other_apps.py`).

**How it showed.** Beside 200 searches a second for the five nearest of a match that no sensor had, another app's small searches took 9 to 15 s.

**Cause.** A ranking forecast a whole shard in one step, of 0.1 to 0.5 s. Requests lay unread behind such steps, where no fair queue saw them.

**Fix.** `TopScope` keeps its place in the scope, and goes on in steps of 4,096 forecasts. So do the wider scope that labelling may ask for, and the estimates of a long ranking. A ranking that proves long then leaves the small line, so it does not hold up its own app either.

**Tests.** `WideSearchStepsTest`, `RankingInStepsTest` and `WideJobsTest.smallJobsThatProveLongDoNotHoldUpTheSameAppsOthers`. In the script, the other app's longest search now takes about 0.3 s.

**Cost.** Each step selects its nearest from all that are left, so sorting a whole shard of 100,000 takes about three times the comparisons. A ranking that ends within one step does what it did.

## A search by id in a crowded cell

The same check once saw a search for 1,000 ids, each with its own `in_s`, take 42 s on 300,000 sensors at one point. Each of its 1,000 parts made a string of every id in the cell.
In a cell of over 256 sensors, a part now first compares hashes that the table keeps (`SensorTable.mayHaveIdOf`). The parts are steps of one job, which the long line bounds.
That search now takes 3.0 to 3.5 s on a busy machine. The rest is finding the cell's sensors for each part. Of 200 at once, four were answered within 4.6 s, and the others refused.
