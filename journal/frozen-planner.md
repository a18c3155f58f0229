# The figures of the frozen planner

We froze the planner at 8a76dcfd and measured it once. [Contacts](../docs/results/contacts.md) and [storms](../docs/results/storms.md) have the figures. This entry sets them beside the older ones.
"Before" is 08fe3f7d, which has [the quicker controller](gates-in-any-city.md) but neither [the mended price](a-price-that-stuck.md) nor [the lookout](following-a-front.md). The other cities ran on seed 792379.

| | 0.3.0 or 0.4.0 | Before | Frozen |
|---|---|---|---|
| `harborline-day` | 3.10 on five seeds | 3.20 and 3.30 on two seeds | **3.32** on five new seeds; every gate and hour passes |
| `day-independent` | 3.04; one jump late | 3.14; passes | 3.13; a bay hour fails by 0.6% |
| `day-neighbours` | 3.23; the least-asked bays fail | 3.33; three hours fail | 3.27; three hours fail |
| `day-flood` | 4.29; the least-asked bays, a river hour and `abstaining` fail | 4.70; `abstaining` fails | 4.40; a river hour and `abstaining` fail |
| German gauges, five seeds | 5.23; two hours fail | Not run | 5.15; passes |
| `threshold-herd` | 0.92 of the twin | Not run | **1.11** |
| `storm-front`, worst minute | 43,365 | 18,583 | Not run |

**The headline is 7% above the last one.** About 3% is the quicker controller, as two paired seeds show (540216 of the day, and `day-independent`). We take the rest for the seeds, which differ by a tenth, but we did not run the old planner on the new ones.
The last changes did not move `day-independent`. So the target of 3.0 is further off than the old five seeds suggested.

**The least-asked bays now pass everywhere.** What still fails in other cities is single hours, against one poller. Those of bays are within that poller's luck. Those of rivers are not: they are hours in which many gauges cross an edge together.
The flood's river hour passed before only while a fault had every gauge read at the legal limit. We did not run it with the least payment of 4 and the fault mended, so the lower payment may have a part in it.

**The herd's rise is not traced.** Three sets of changes lie between its two runs, and the ratio is of two runs that each have their own luck. Its bays also fail `quality`, by 5%, in a run of 75 minutes.

`day-any` and `day-blocks` were not run again, and nor were the baselines.
