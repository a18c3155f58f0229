# Every form of search gets only judged inputs

## The problem

A listing labels a sensor `unchecked` if it is stuck, is silent or has old evidence, however sure its forecast is. Counts, groups, rankings and tiles were added later, and each went back to the raw probability.
So a stuck gauge made its river safe at 0.9999. Completeness had the same fault: it was decided [after the sums had used it](bugs/restore-marked-too-late.md).

## What a sum takes for a distrusted sensor

| Option | Why not, or why |
|---|---|
| NaN for every unchecked row | It needs no new bit. But a sensor between the thresholds is unchecked too, and ten bays with an even chance are what groups are for. |
| Work it out from the row's age and reason | A stuck sensor has no reason of its own, and the rule would be written twice. |
| `Verdicts` notes its decision, and sums take NaN for a distrusted sensor (kept) | The usual sensors are trusted by definition, so the quick pass over rows is unchanged. |

Groups are summed on the coordinator, so the decision travels as one spare bit of a row. The bit means "trusted" and not "distrusted", because a server of 0.5.0 never sets it. Beside such a server more groups are null, and none is wrongly sure.
A count is summed on the shards, so it keeps the old fault for a shard on such a server until that is upgraded. Nothing is stored, and no cluster version is needed.

Our first version distrusted every sensor whose reading is being saved. That would have brought back [a ranking of groups that skips a new match](bugs/top-skips-a-new-match.md). Such a sensor's chance already allows for both its old and its new value, so it counts.

## When a figure is null

An unknown sensor counts as no match, so a figure can only be too low. The old rule gave null if the unknown sensors could lift it to 0.5. That still let "at least two" be 0.0001 beside one stuck sensor and one with a chance of 0.4.
The figure is now also null if they could lift it to its double plus 0.001.

## Tiles

A cell's `probability` is a mean, and a map is coloured by that alone. Taking NaN for each distrusted sensor was our first plan. But nothing polls a sensor that nobody asks about, so most of a quiet city would be grey, and the manual promises the chances of a usual day there.
Leaving out only the distrusted sensors that are sure would bias the mean, and `expected_matches` with it. So the sums stay, and a sure mean is left out unless half of the cell's sensors have that label. Labels are judged inputs, and the grid that servers exchange is unchanged.

## The cost: how many more figures are null

We asked a demo of 10,000 sensors the same questions under 0.5.0 and with these rules, about 15 s after its start and with `demand=none`. They were 40 circles for each of four kinds, each with `at_least` 1 and 5. The bays of each circle were also asked for as one group.

| Evidence | Null counts of 320, before | After | Null groups of 40, before | After |
|---|--:|--:|--:|--:|
| About 90 s old, within each kind's `max_age_s` | 31 | 32 | 0 | 0 |
| All older than the search's `max_age_s` | 31 | 320 | 0 | 40 |

So little changes where evidence is fresh. Where it has all run out, as it does in a place that nobody has asked about for hours, every figure is now null until sensors are read. A count does not wait by default, so its first answer there is null.

We replayed only a part of `day-blocks`: the bays alone, on recorded traces, with `--effort quick`, once each. The whole day was not run. The newer build has other changes too.

| Run | Contacts a sensor-hour | Groups unchecked or null | Their calibration | Brier score | Gates |
|---|--:|--:|--:|--:|---|
| 3 hours, 0.5.0 | 0.92 | 0.32% | 0.009 | 0.0074 | All four pass |
| 3 hours, these rules | 0.91 | 0.34% | 0.006 | 0.0079 | All four pass |
| 8 hours, these rules | 2.01 | 0.86% | 0.007 | 0.0157 | All four pass |

The gates are `abstaining`, `calibration`, `tails` and `verification`. The scorer counts a null as "no", which may be why the Brier score rose.
The baselines still take every forecast for their groups, as they did.
