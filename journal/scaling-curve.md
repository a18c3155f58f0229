# The scaling curve, with five voters and warm servers

## The question

Does a core keep its throughput from 3 to 24 servers? One machine cannot say, since 24 servers of four cores and their load need about 150 cores.
[The first curve](scale.md#the-curve-and-the-region) had no step at 12 servers that was 99.9% whole. It was taken while the cluster grew, so we did not know whether the design or cold servers were to blame.

## Method

This is one run of a82af00f, with `lab/spread` on 39 virtual machines: 24 servers and 12 loads of four cores each, and 3 fields. The city was that of `harborline-peak`, with two million sensors and a new seed (30301). Answers were packed, and heaps were 6 GB.
The cluster grew from 3 to 8 and then to 24 servers under load. Each new size had 140 s at a low rate before its timed steps, which lasted 15 s each.

The machines' speeds may differ by a factor of two. Their network is a tunnel that uses their own cores, with a round trip of 1.9 ms at the median and 12.6 ms at the 99th percentile.
The figure for each core counts only the servers' processes, and not that tunnel. A profiler ran on four of the 24 servers during the Java client's step of 2,500.

## Result

A cell gives the queries for each core-second, the no-wait p99, and the share answered whole if that was under 100%.

| Queries a second for each server | 3 servers | 8 | 24 |
|---|---|---|---|
| Java client, 1,500 | 1,416; 20 ms | 1,252; 20 ms | 1,480; 20 ms |
| 2,500 | 1,853; 21 ms | 1,614; 29 ms | 1,901; 33 ms |
| 3,500 | 2,103; 43 ms | 2,010; 30 ms | 2,367; 158 ms; 99.86% |
| 5,000 | 2,457; 393 ms | 2,491; 130 ms | 2,838; 1,045 ms; 95.7% |
| Plain HTTP, 1,500 | 1,294; 36 ms | 1,250; 26 ms | 1,227; 34 ms |
| 2,500 | 1,806; 26 ms | 1,659; 31 ms | 1,569; 229 ms |
| 3,500 | 2,201; 35 ms | 1,824; 3.2 s; 96.0% | 1,213; 4.7 s; 70.4% |

No promise was broken. The run was too short to exercise the budget.

- **A query costs no more on 24 servers than on 3.** Two things cancel out. Each shard has five copies in place of three, but the city is the same, so its background work is shared among eight times as many queries. A city that grew with the cluster would not get that help.
- **The highest step that was 99.9% whole did fall,** from 5,000 a server to 2,500, with 3,500 just short. We cannot say how much of that is the servers'. The loads were up to 81% busy, and a sixth of all failures were a client that could not read its answers fast enough.
- **Growth cost no answers.** All were whole while 5 and then 16 servers joined. That was at a fifth of capacity, so it does not test the target of 70%. The p99 reached 492 ms when apps first asked the cold servers.
- **The busiest server no longer caps the cluster.** At 84,000 a second the mean machine was 67% busy and the busiest 79%. In the first curve they were 57% and 100%. So read-only replicas are still not needed.
- **The balancer comes to rest.** It made 193 steps of moves for 8 servers and 345 for 24, and one more in the last minute and a half. Measuring unequal machines did not make it oscillate.
- **Plain HTTP gets about 70% of the Java client's rate on 24 servers:** 60,000 a second against 84,000. Four of five queries are then relayed.

At 60,000 a second a server used 0.78 cores for queries, 0.23 for its peers' network and 0.16 for its loops. It sent and took 13,300 packets a second, for which the tunnel took 0.40 cores.

## The next question

Does `harborline-region`, with ten times the sensors, keep its rate and the promises under faults? There the background work is ten times as large for each server, and no single machine has the memory for five copies of 20 million sensors beside their gateways and load.

Before a run on 1,000 machines, `spread-power-cut` also needs a rehearsal on servers of one core each. Do five such holders carry the herd, and does the cluster return from the power cut when every server shakes hands and warms up at once?
Sixty such servers do not fit on one machine without sharing cores.
