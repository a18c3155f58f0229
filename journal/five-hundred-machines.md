# Five hundred machines

## The question

Do the promises hold with 500 servers on separate machines, with shards of 2,500 sensors? [Simulated servers](costs-that-grow.md) had said yes, but they have no sockets, compilers or shared hosts.
[Two rehearsals](spread-rehearsal.md) on one-core machines had failed in herds and after a power cut.

## What we ran, and why it is not the benchmark's run

The benchmark asks for 1,000 machines. No more than 500 could be had at the time, so **the run on 1,000 has not been made.** We kept the number of processes, and put several on a machine.

| Machines | Cores each | Ran |
|--:|--:|---|
| 440 | 2 | 500 servers |
| 40 | 1 | 400 gateways |
| 20 | | The loads |

Servers got two cores because about 88% of a herd fails on one, and [both cures that we built lost](herds-across-shards.md). So the second core hides that bug, and does not mend it.

It was one run of `harborline-spread`, on c664ba1b, with seed 19, two million sensors in 830 groups, and packed answers. That commit [asked fewer voters to confirm a read](background-at-scale.md#asking-fewer-voters), which we took back afterwards.

## Result

| | |
|---|---|
| Queries; failed; incomplete | 1,470,255; 0; 0 |
| Cases of freshness, completeness, durability and monotonic numbers | 517,607; 69,922; 4.1 million; 5.7 million. None was broken. |
| Budget | Not exercised, since the run was under an hour |
| No-wait p50 and p99 | 6.7 and 45.3 ms |
| The network's own round trip, p50 and p99 | 1.8 and 10.6 ms |
| No-wait p99 after each fault | 40 to 52 ms |
| Gates failed | `calibration`, for bays, at 0.033 |
| Cores that the servers used | 82.9. Their machines were 26% busy, and the busiest 67%. |
| Until all servers were up; loading; from the last query to the verdict | About 3 minutes; 90 s; 82 s |
| Cost | About 410 core-hours |

The run's raw files were lost before they were stored. These figures were copied from its report beforehand.

## What we learned

- A fault no longer shows in the tail at this size. The p99 after one is about the p99 of the whole run, and the run on 150 machines had 174 incomplete answers where this had none.
- The tail is longer than on 150 machines, 45 ms against 17. The network's own p99 nearly doubled too, and shards had five copies in place of three. We did not separate those causes.
- The servers used 0.17 cores each for about six queries a second each. At this size, nearly all of the CPU is the cost of being a server.
