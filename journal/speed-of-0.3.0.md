# Timing 0.3.0

We planned six runs on one 32-core AMD EPYC virtual machine, with the new seed 70913. Ours were of 719c7711. **Only two ran to their end,** and none was repeated.
The figures are [below](#throughput).

| Run | What happened | Seconds that the cores waited for their host |
|---|---|--:|
| `harborline-peak` | It finished and passed. We did not keep the verdicts of its gates. | 11, with the next |
| Lucene, with 2,600 updates a second | It finished. It started while our trial was reading back and checking, which took 69 s and may have overlapped its warm-up. We did not trace its 18 failures. | |
| 30,000 watches | All four phases ran. Our limit of 400 s ended it before its report, so the bytes, the delay and the checks were lost. | 2 |
| `peak-scattered` | Its field could not bind a port, probably because we started it at the same moment as the watches' trial. | |
| `peak-faults` | We added `--queries-while-loading`, which sends this scenario's 20,000 a second. Loading took most of our limit of 480 s, which ended the run before its first fault. | 9 |
| 0.2.0 | The host was busy, and our limit ended it before its report. At 20,000 a second for 8 s, 55,998 queries failed, the no-wait p99 was 1,015 ms, and a core-second gave 1,246. We draw no comparison from it. | 391 |

## Throughput

| Engine | Queries a second | Timed for, s | No-wait p50 / p99, ms | Large p99, ms | Queries a core-second | Failed |
|---|--:|--:|--:|--:|--:|--:|
| Harbinger | 12,000 | 8 | 0.6 / 3.7 | 6 | 2,366 | 0 |
| | 20,000 | 60 | 0.6 / 4.0 | 7 | 2,955 | 0 |
| | 30,000 | 60 | 0.8 / **12.9** | 8 | 3,442 | 0 |
| | 40,000 | 8 | 1.5 / **313** | 32 | 3,687 | 0 |
| Lucene | 12,000 | 8 | 0.6 / 3.8 | 9 | 3,406 | 18 |
| | 20,000 | 10 | 0.6 / 3.3 | 8 | 3,529 | 0 |
| | 30,000 | 8 | 0.7 / 3.8 | 8 | 3,540 | 0 |
| | 40,000 | 8 | 1.3 / 7.7 | 10 | 3,587 | 0 |

At the highest rate at which each kept the bounds, Harbinger answered 0.82 times Lucene's queries for each core.

## Watches

The traffic's 3,000 queries a second got 1,187, 736, 1,089 and 599 for each core-second in the four phases of 20 s. That is 2.53 cores alone, 4.08 with the watches, 2.75 alone again, and 5.01 with polling.
Over the cheaper quiet phase, as the trial reckons it, watches added 1.55 cores and polling 2.48, so the share is 62%. [The first design](watches.md#results) had 130%.

## Loading beside 20,000 queries a second

Of 7,078,956 queries, 137,230 failed and none was incomplete. The no-wait p99 of each 3 s was 337 ms at first, then 5 to 23 ms for half a minute, and rose with the city to 851 ms at worst.
[The pacer](bulk-loads-and-queries.md) holds a load while queries queue, which is the likely reason for the 355 s. We did not profile it.

## The rules for sizing

The servers used 5.1, 6.8, 8.7 and 10.8 cores at 12,000, 20,000, 30,000 and 40,000 queries a second. A line through those gives 0.21 cores for each 1,000 a second, and 2.6 for the two million sensors.
The bounds held with 1.8 times the cores that were used, and not with 1.4. We kept the headroom of 2.5, since this is one run with no fault.

## Beside 0.2.0, again

Later, 0.2.0 and b229bcd2 ran in turn on an idle machine with the new seed 91307, three times each, and all six runs finished. [The earlier timings](earlier-timings.md#beside-020) have them.
The cores waited for their host for 1.3 to 8.2 s in a run. Only our runs went on with `--then 20000:20,30000:20`.

- At 20,000 a second a core-second gave 3,136, 3,333 and 3,171 queries. That is 6% to 13% above the single run that we compare with Lucene, so that comparison is no more exact than this. Lucene was not run again.
- 30,000 a second kept the bound in one run of three. We did not trace the 164 ms of the worst.
- The gain of 27% is about what [the first changes](speed-beside-0.2.0.md) had already given. So at 12,000 a second, all later work together halved the latency and left the CPU nearly where it was.
- Every run passed `abstaining`, `calibration` and `verification`. `tails` passed in two of ours and none of 0.2.0's. We did not keep the reasons; earlier runs this short had too few cases.

## Faults in the whole city

Our figures for a failed server came from [one run](hedging.md#what-apps-saw) of 05fe181d with a fifth of the city. So that build and 120a55c9 played all of `peak-faults` in turn, three times each, on an idle machine.
[The earlier timings](earlier-timings.md#a-server-is-killed-cut-off-or-paused) have the command, and the figures of 120a55c9, which answered every query whole. These are of 05fe181d:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| No-wait p99 in the split, ms | 6 | 13 | 13 |
| In the bulk load | 293 | 1,833 | 854 |
| After the pause | 109 | 418 | 118 |
| After the cut | 84 | 190 | 96 |
| After the kill | 35 | 3,609 | 2,613 |
| Failed, of 2,102,609 | 0 | 365,939 | 97,066 |
| Incomplete | 0 | 180,332 | 70,371 |

**The small city had flattered that build:** at full size it failed queries in two runs of three. Neither build broke a promise. We timed only the sum of the changes between them.
The later build used 8.5 to 8.8 of its twelve cores, and the earlier 9.0 to 10.1.
