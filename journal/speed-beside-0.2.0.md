# Speed beside 0.2.0

Many changes were merged after 0.2.0, and one timing on busy cores suggested that they had made queries slower. We asked two questions. Does a trial of the whole
city still keep its promises? Is the merged code faster or slower?

At 12,000 queries a second, the merged code answered **26% more queries for each core-second** (medians of 2,431 and 1,933). Its worst run was 13% above the best of 0.2.0.
The no-wait p50 and p99 did not change. No run broke a promise, but runs this short cannot exercise the budget.
**The merged code refused 13% to 18% of the queries of its warm-up,** and we have no such figure for 0.2.0.

## Method

0.2.0 (a22198db) and the merged code (e0b00eb8) ran in turn, three times each, with 0.2.0 first, on an otherwise idle 32-core AMD EPYC virtual machine. These six are all the runs that we made.

```sh
bin/harbinger trial scenarios/harborline-peak.yaml --traces traces --seed 48271 --fit quick \
  --format json --client plain --pin 0-3,4-7,8-11 --rate 12000 --warm-up 40s --duration 15s --out runs/peak
```

That is two million sensors on the recorded traces, and three servers of four cores each. The seed had not been used before. Each version ran with its own lab and its own default JVM flags.
Only the servers' CPU is counted. The load and the field were not pinned. The host kept the machine's cores waiting for 0.7 to 4.2 s in all during a run, and longest in the last one.

The warm-up and the measured time are shorter than the 60 s and 20 s of [the comparison with 0.1.0](cost-of-the-fixes.md), which also had generated traces. So do not compare these figures with those.

## Every run

A cell has the three runs in order. Each run measured 180,451 queries, of which 73,963 were no-wait, 104,542 were allowed to wait and 1,946 were large. An answer was 56 kB on average in all six.

| | 0.2.0 | Merged |
|---|--:|--:|
| **Queries a core-second** | 1,933; 1,927; 2,010 | **2,431; 2,444; 2,270** |
| No-wait p50, ms | 1.31; 1.22; 1.21 | 1.19; 1.22; 1.21 |
| No-wait p99, ms (bound: 10) | 8.1; 7.2; 6.7 | 7.5; 7.1; 6.9 |
| No-wait p99.9, ms | 14.2; 12.2; 11.4 | 18.0; 11.5; 11.3 |
| Slowest no-wait query, ms | 27; 27; 18 | 29; 19; 20 |
| Waiting p50, ms | 1.38; 1.29; 1.30 | 1.25; 1.30; 1.30 |
| Waiting p99, ms | 993; 993; 992 | 978; 980; 980 |
| Longest time beyond `wait_ms`, ms | 29; 25; 20 | 85; 15; 24 |
| Large p99, ms (bound: 50) | 14.5; 13.6; 12.8 | 14.4; 12.7; 11.8 |
| Failed | 0; 0; 0 | 0; 0; 0 |
| Incomplete | 0; 0; 0 | 0; 0; 0 |
| Refused in the warm-up, of about 480,000 | Not reported | **77,943; 64,043; 85,093** |
| Contacts | 40,651; 38,663; 40,389 | 39,069; 39,490; 39,639 |
| Starting the cluster and training, s | 5.8; 4.7; 4.7 | 6.0; 5.9; 5.9 |
| Registering the city, s | 44.5; 37.6; 39.3 | 37.4; 37.7; 39.1 |
| Fitting and uploading models, s | 33.7; 30.5; 33.7 | 28.5; 29.2; 30.0 |
| Live bytes for each replica of a sensor | 390; 390; 392 | 401; 400; 401 |

The first run of 0.2.0 was also the machine's first. Its 44.5 s is probably the cost of [touching fresh memory](collapse.md), so we count registering as unchanged.

| Cases checked | 0.2.0 | Merged | Violations |
|---|--:|--:|--:|
| Freshness | 23,224; 22,651; 24,441 | 22,371; 25,156; 22,254 | 0 |
| Completeness | 5,482; 5,568; 5,675 | 5,695; 5,809; 5,571 | 0 |
| Budget, which needs an hour to be exercised | 314,575; 305,937; 314,146 | 304,214; 306,678; 306,584 | 0 |
| Durability | 4,000,000 in each | 4,000,000 in each | 0 |
| Monotonic | 24,571; 23,020; 24,032 | 25,750; 24,180; 27,317 | 0 |
| Labels | 4,875,183; 4,964,943; 5,050,754 | 5,073,431; 5,162,615; 4,953,175 | 0 |

All six passed the gates `abstaining`, `calibration` and `verification`. None passed `tails`, because river gauges had too few cases to judge.

## What this does not show

- **Whether the warm-up got worse.** The merged servers refused those queries as overloaded, and in the third run one connection was also reset. None of these failures fell in the measured 15 s.
  The likely cause is that [code which is not yet compiled](warm-up.md) meets the full rate at once, but we did not record when the refusals came. The `trial` of 0.2.0 does not print such failures, so its silence says nothing.
  To settle it, run both versions with `--warm-up 0s`.
- **Which change gave the gain.** The servers together used about 6.2 cores before and 4.9 after, in the median runs. We timed only the sum of the changes.
- **Other conditions.** There was one seed and one rate, on idle cores, with no faults and three copies of each group. We did not time the highest rate, five voters, the Java client or servers that share their cores.
