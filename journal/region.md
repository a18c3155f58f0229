# The region on 20 machines

## The problem

0.4.0 answered [27,000 queries a second](region-with-five-voters.md) over 20 million sensors, against a target of 100,000, and nobody had profiled that run.
[Crews](crews.md#the-question-for-the-region), G1 and the shared beat had come since, and had been timed only on one machine.

## Method

Each run had 20 servers with heaps of 11 GB, 12 or 16 fields of two cores, and 13 to 20 loads of four. Answers were packed. `lab/meter.py` recorded threads and packets, and a profiler ran on a few servers.
**Every cell is one stage of 20 to 60 s, on virtual machines whose hosts withheld anything from nothing to 2.7 of their cores.** That moves the p99 far more than any change below does, so we compared CPU and packets.

The machines' network is a tunnel, which runs on their own cores. It takes about 1 to 1.4 cores of a busy server, so a four-core machine leaves its server about 2.2.
We therefore also ran on machines of six cores, with each server confined to four. That is nearer to a machine with a real network card, though the tunnel may still use those four too.

## The first run

This was 08fe3f7d, on four-core machines, with seed 40101. It broke no promise.

| Offered, a second | Whole | No-wait p50; p99, ms | A server's cores: `query`; `loop`; `network` | The tunnel's | Its packets out to apps; servers; gateways |
|---|--:|---|---|--:|---|
| None | | | 0.01; 0.11; 0.04 | 0.19 | 0; 380; 960 |
| Java, 25,000 | 100% | 5; 99 | 0.64; 0.47; 0.20 | 0.92 | 2,950; 3,130; 2,640 |
| 55,000 | 100% | 14; 144 | 1.05; 0.54; 0.24 | 1.14 | 6,060; 5,100; 2,660 |
| 100,000 | 67% | 65; 464 | 1.16; 0.56; 0.25 | 1.06 | 8,610; 4,540; 2,610 |
| Plain HTTP, 35,000 | 99.7% | 40; 477 | 0.87; 0.52; 0.32 | 1.16 | 3,250; 6,730; 2,410 |

It showed three things.

1. **The balancer never rested.** It made 1,044 steps of moves before any traffic, and about 200 a minute from then on. The crews were gone, and half of the packets between servers went beyond a server's four busiest peers.
2. **G1 paused for 30 to 55 ms every 2 to 4 s,** which is over 1% of the time. [Its flags were mended](the-tail.md), and the third run paused as long every 18 s.
3. **The rest of the profile is flat.** A further query costs 270 µs of the query threads. Forecasts are 15% of those threads, and HTTP/2 with its system calls about a quarter.

## The balancer

### A load that fills one district after another

An announced load finds its shards made and evenly spread. But they fill in order of place, so for the first half minute one crew held nearly everything. The balancer planned to move a third of that crew's shards away.
It kept those goals when the others filled, and evened things out by moving *other* shards back. The guard against this looked only for splits, and an announced load has none.

Now nothing moves for balance while the cluster grows by half a percent in 5 s (`BulkLoads`). **The cluster settled 11 s after loading in place of 297 s, with no move in between.**

Our first count was the sum of all shards' sensors. A split's stale report counts some twice, the load then seemed to pause, and shards moved to and fro in `UnequalServersTest`. It now adds up each shard's growth while its range stays the same.

### Timings that dissolved a crew

A server's speed is its cores times its measured pace. A crew of exactly five goes at its slowest server's speed, and crews are made larger when that wastes over a tenth of the cluster.
The pace is wall time in a search, so cold code and a busy host both look slow. At the first traffic four crews became three, which copies what seven servers hold. The moves made other servers look slow, and it never ended.

| Option | Verdict |
|---|---|
| Measure a thread's CPU time | Not built. It costs two system calls for each step of a search, and cold code would still look slow. |
| Average the pace for longer, and let it decide as before | Not enough. The average is not stored, so each new leader of the metadata would form the crews again. |
| **Only cores and zones decide who is in which crew. The pace, over 20 minutes, sets only the shares.** | Kept (`LastingPaces`). |

By itself that took the moves under traffic from 1,855 steps in 9 minutes to 190 in 15, and the packets beyond the four busiest peers from 2,460 to about 950 at 55,000 a second. With larger shards the third run made 30 steps in 11 minutes.
The price is that a machine which is always half as fast costs its whole crew two fifths of its share, where a larger crew would have lost only that machine's.

## Four savings of packets

We switched each on and off in one running cluster, twice for 20 s. A cell has both figures. They are packets that a server sent to servers beyond its four busiest, or in all, and the share of its machine that was idle.

| Switched on | Java, 55,000: beyond; all | Plain HTTP, 35,000: beyond; all | Plain: idle cores | Plain: no-wait p50, ms |
|---|---|---|---|---|
| None | 1,107, 886; 3,245, 3,136 | 3,768, 4,147; 5,197, 5,845 | 0.62, 0.69 | 54, 36 |
| **Seldom pings** | 973, 739; 3,279, 2,835 | 3,532, 3,626; 4,990, 5,310 | 0.77, 0.80 | 23, 26 |
| Partners | 865, 685; 3,055, 2,928 | 2,711, 2,899; 4,765, 4,983 | 0.69, 0.68 | 40, 40 |
| Waiting in place of a round | 970, 952; 3,280, 3,323 | 3,798, 3,965; 5,377, 5,613 | 0.57, 0.63 | 77, 50 |
| Those three | 699, 656; 2,925, 2,730 | 2,756, 2,714; 4,730, 4,546 | 0.64, 0.58 | 45, 60 |
| Those, and a pause between writes | 714, 637; 3,042, 2,719 | 2,429, 2,524; 4,426, 4,481 | 0.65, 0.69 | 36, 34 |

- **Seldom pings are kept.** A request that may still wait for sensors now pings after 200 ms of silence, and not 30. That was simpler than sharing one ping among a server's loops, and helps the Java client too. It saved 4% of a relaying server's CPU.
- **Partners** (72e13171) had each server relay to one server of each other crew, so that its requests would share packets. That saved a tenth of the packets and no CPU, and it gave up choosing the least busy holder.
- **Waiting in place of a round** (72e13171) let a search with `wait_ms=0` wait for an unapplied entry where rounds take milliseconds. It saved no packets, so such rounds are not what a crew's packets are. We had guessed that they were most of them.
- **A pause of 1.5 ms between writes to a busy peer** (b49df47b) saved 4% of the packets under plain HTTP and none otherwise. It would delay every commit.

**Our wrong guess was that the tunnel charges by the packet.** Its cost over its packets is 45 µs, but it takes them in batches, so from 12,000 to 28,000 packets a second it rose only from 0.84 to 1.18 cores. Bytes cost it little, so we did not shrink the relayed rows.

## One holder for each quiet district

All five holders of a shard forecast the same sensors, since the Java client takes the least busy. Making those forecasts is a tenth of the query threads. So we let all clients favour one holder for a district that they seldom ask about (b49df47b), and left busy places to even out the load.
At 70,000 a second the query threads took 1.32 to 1.38 cores with it, and 1.35 to 1.42 without, in six and five stages. That is 2%, and we took it out.

Clients' memory of places needed no change: with whole crews, relaying is under 1% of the query threads behind the Java client. Parts across crews, counts included, are under 2%, and the metadata's polls under 0.2%.

## Four cores for the server

The third run had large shards, the mended collector and the balancer's changes. Each server had four cores of six, and the seed was the first run's. Half of its Java stages had the favourite holders. We did not check its answers.

| Offered, a second | Whole | No-wait p50; p99, ms | The servers' cores |
|---|--:|---|--:|
| Java, 50,000 | 100% | 3.7; 26 | 42 |
| 70,000, in eleven stages | 100% | 4.2 to 4.9; 31 to 99 | 45 |
| 100,000, in four | 100% | 6.2 to 8.2; 39 to 110 | 53 |
| 120,000, in two | 100%, 94% | 11, 26; 72, 617 | 56, 61 |
| Plain HTTP, 40,000 | 98.8% | 10; 136, 375 | 44 |
| 70,000 | 97.6% | 30; 557 | 52 |
| 85,000 | 79% | 68; 1,250 | 54 |

The network's own round trip was 2.4 ms, and 21 ms at the 99th percentile. At 40,000 by plain HTTP, the failures were about a fifth of one server's requests. Its host withheld 2.7 cores, and the plain load cannot avoid a server. It was never listed as starved.

At 100,000 the busiest crew sent twice the bytes of the least busy, and held 17% fewer sensors. Its servers used 2.96 cores, against a mean of 2.65. **From that we concluded that hot places were not the limit, and the next seed showed that this was wrong.**

## The last runs

Three clusters of d9335d6b ran side by side, with a new seed (40207). They played `region-faults` and then stages, and the third had five servers and [a quarter of the region](../docs/results/scale.md#beside-five-servers). The hosts withheld a mean of 0.45 and 0.7 cores from each machine, and up to 2.4 from some.

| | Machines of four cores | Four cores of six |
|---|---|---|
| Loading the sensors with their models; settling | 297 s; 11 s | 296 s; 11 s |
| Offered through the Java client during the faults, a second | 50,000 | 100,000 |
| Answered whole: in all; outside faults. The target is 99.9%. | 97.9%; 98.9% | 80%; 80% |
| No-wait p50 / p99 | 21 / 252 ms | 18 / 433 ms |
| The network's own round trip, p50 / p99 | 5.5 / 57 ms | 4.3 / 56 ms |
| Highest later stage that was 99.9% whole, with its no-wait p99 | 50,000; 188 ms | 50,000; 88 ms. The next was 100,000. |
| Most answered in a second: Java client; plain HTTP to any server | 71,000; 36,000 | 102,000; 57,000 |
| Cores that the servers used during the faults | 40 | 52 |
| Violations of the promises, in over 40 million cases | None | None |
| Gates failed | `abstaining`, and `tails` for bays | Those, and `verification` |

They kept the promises, and **were much worse than the third run:** 80% of 100,000 a second were whole, where all had been.
The seed, the hosts and the build had all changed, and we did not separate them. These are the causes that we saw.

1. **The busiest crew was full while the others had room.** On four-core machines its servers sent 73 to 91 MB a second each, and the other crews' about 30. Yet it held only 14% fewer sensors.
   The balancer counts queries and sensors equally at every rate, and sees only the queries that were answered, so a full crew does not look as busy as it is. It also lets crews differ by a tenth, which is a fifth of a crew's sensors.
2. **A starved server in a busy crew.** With four cores of six, the host withheld 2.4 cores from one server of that crew. Two others of it sent 150 MB a second each, and two more far less, though they were as busy. On four-core machines a second crew was full because one of its servers had lost 1.7 cores.
3. **The loads were short of CPU too.** On the lead load of the four-core run, a seventh of the failures were the client's own, since it could not read its answers fast enough.

In the run with four cores of six, the server that was killed for 10 s was not back 31 s after the kill. Its groups dropped it and took it back, in about 170 steps.

All these runs together cost 399 core-hours. [Later runs](scale-of-this-release.md) checked the answers at 100,000 a second.

## What is left

- **Weigh a crew by the CPU that it uses, and count refused queries.** At 100,000 a second that could move a hot crew's cold shards away, which frees up to a third of its cores. It is reasoned, and not tried.
- **A sixth holder for a hot place,** if that is not enough.
- **Plain HTTP gets 51% to 57% of the Java client's highest rate,** where the target is 70%. A relayed query costs about half as much again, in two more hand-overs between threads on each server, TLS, and rows that are coded twice. Fewer packets did not change that.
  A query loop with its own connection to each peer would save the hand-overs, at the price of four times the connections.
- **Gateways** take 2,000 to 2,600 packets a second each way on every server, for about 1,100 contacts. A receipt follows any reply within 500 ms, and could wait for longer.
- Bays fail `tails` in these clusters, which are under a quarter of an hour old: twice as many sure forecasts are wrong as stated. It is 1.75 times on five servers that refused nothing, so overload is not the cause.
