# Background work at scale

[The region with five voters](region-with-five-voters.md) answered 27,000 queries a second, against 50,000 with three copies and a target of 100,000. Nobody had profiled it.
We profiled a small piece of it, and found no single large cost. We halved one cost that five voters had quadrupled, saw no gain, and took the change back. **The rate is not recovered.**

## Method

The city is `harborline-region` cut to 3%: 600,000 sensors, 120 gateways, 44 km and 4 centres. It gets 1,200 queries a second, which is 40,000 for the whole region. Each of five servers holds all of it.

```sh
bin/harbinger trial SMALLER.yaml --traces traces --seed 40401 --servers 5 --fit quick --sample 10 --format packed \
  --jvm=-Xmx1300m --jvm=-XX:ActiveProcessorCount=4 --rate 1200 --warm-up 60s --duration 200s --out runs/a
```

The servers, the field and the load shared five cores of a busy machine, so **the times are rough**. Packets come from `ss -ti`, and the parts from 25 s of async-profiler on all five servers.
A server here holds an eighth of what one in the region does, and has 4 peers in place of 19. So fixed costs weigh more than they would there, and the cost of many peers does not show.
A million sensors did not fit in heaps of 850 MB: the servers refused the rest of the city, as they should.

Over seven minutes, 2971ede1 used 2.25 cores and made 900 contacts a second. A cluster this young keeps its busy gateways full, so a third of the queries that may wait did wait.
Its first minute, which is the warm-up, had 6,400 failed queries, and the rest had none.

## Where the time goes

The profile is of a second run, which used 2.7 cores just before it. The costs apply its shares to the 2.25. The floors are estimates, mostly from [the first pass](background-work.md).

| Grows with | Work | Share, % | Cost | Floor |
|---|---|--:|---|---|
| Queries | Finding, labelling and choosing reads | 8.2 | 150 µs a query | 30 µs for all three rows |
| | Forecasts, of which three fifths is making lines that had run out | 3.2 | 60 µs | |
| | HTTP, encoding, coordination and wake-ups | 21.1 | 400 µs | |
| Packets between servers | The `network` thread | 19.7 | 150 µs for each packet with data, at both ends together | 50 µs |
| Shards and entries | Raft, proposals, waiting queries and wake-ups on `loop` | 16.4 | 0.37 cores | 0.08 |
| Servers | The log's writes and fsyncs | 5.7 | 0.026 cores a server | 0.007 |
| Contacts | Gateways' connections | 4.3 | 110 µs a contact | 30 µs |
| Contacts, on each replica | Applying and learning | 3.4 | 17 µs for each contact and replica | 13 µs |
| Sensors led | `Rounds`, and the leader's study of demand | 4.9 | 0.18 cores a million | 0.05 |
| Replicas held | The followers' study of demand | 2.2 | 0.02 cores a million | 0 |
| Heap | The collector, with its control thread | 1.9 | 0.014 cores a million replicas | |
| A young process | The compilers | 7.2 | | 0 |

The busiest frames were the kernel's switching and waking of threads, with 11%, and calls through interfaces, with 3.8%. No method of ours had 1%.

**We had expected the copies' own work, cold forecasts or the collector to be the cause, and here they are not.** Together those are 11%. Messages, entries and fsyncs are 46%.
The collector's share may be larger in a heap of 11 GB, which we did not try.

## Packets

These are a second's packets over all five servers, each counted once.

| Between | With data | Empty acknowledgements |
|---|--:|--:|
| Servers | 2,910 | 1,300 |
| Servers and gateways | 2,580 | 2,230 |
| Servers and apps | 2,840 | 830 |

**A contact takes about five packets.** A server has about two contacts a second on each gateway's connection, so nothing shares a packet: the probe, the outcome and each side's receipts all travel alone, and TCP acknowledges most of them.
At that ratio the region's 32,000 contacts a second are 8,000 packets for each server. At the [tunnel's 30 µs a packet](scaling-curve.md), that is a quarter of a core.

## Asking fewer voters

**This change (c664ba1b) was reverted (a4323aa4), because it gained nothing that we could measure.** `BruteForceTest` also failed with it, but that was [a mistake in the test](bugs/top-unrounded-threshold.md).

A read needs a round when an unapplied entry touches its area. With three voters, a follower asks only its leader, which is two messages. With five it asked all four others, which is eight, though two answers confirm it.
In a large cluster those four differ from group to group, so the messages seldom share a packet.

With the change, a round that a read begins goes to as few voters as it needs: the leader, and those that answered first last time. This is known as a *thrifty* quorum. The rest are asked after one and a half usual rounds and 2 ms.
The rule for what confirms a round is the same, so safety does not rest on this. Rounds on a tick still go to all. They share their packets, and they keep the choice of voters up to date.

| Messages in a round | Before | After |
|---|--:|--:|
| Five voters | 8 | 4 |
| The leader of three | 4 | 2 |
| A follower of three | 2 | 2 |

The price is that a round waits for its chosen voters, and no longer for the quickest of all. If one of them stalls, that round takes two and a half times as long, and 2 ms more.
Where a round trip is over 6 ms, a search may by then have begun a quorum read, which can leave the sensors of an unapplied entry unchecked.

We ran c664ba1b without and with this change in turn, twice each, and measured 20 s of each run after a warm-up of 130 s. That is too few runs, on too noisy a machine, to claim a gain in CPU.

| Without → with | Packets with data between servers, a second | `network`, cores | `query`, cores, whose code is the same | Ratio of those two |
|---|---|---|---|---|
| First pair | 2,912 → 2,753 | 0.43 → 0.38 | 0.71 → 0.62 | 0.60 → 0.61 |
| Second pair | 3,190 → 2,953 | 0.67 → 0.31 | 1.06 → 0.51 | 0.63 → 0.61 |

**Packets fell by 5% and 7%, which is less than like runs differ.** The fall in CPU is the machine's, since the query threads show it too. So most packets here are not rounds.
A server in the region gets eight times the queries, and the change should count for more there, but we have not measured that. That commit's `ConfirmationTest` checks the halving itself.
No run broke a promise, though these short ones had too few cases for `monotonic`. In the first pair, contacts were 5.36 and 5.32 a sensor-hour.

## Tried and dropped

**Delaying TCP's acknowledgements between servers** (the commit "Acknowledge every second packet between servers"). Each connection carries data mostly one way, so we believed that Linux acknowledged every packet, and we cleared `TCP_QUICKACK` after each read.
We should have counted first. Linux was already sending one acknowledgement for every 2.6 packets. There were 1,495 a second before, and 1,504 after, in one run each on saturated cores.

## The region's moves and dropped voters

These come from the log of the region's metadata leader and from the code. We changed neither.

**The 545 dropped voters are as designed.** A leader drops a voter that has been silent for 5 s, and [the restart gate](restart-gate.md) needs that. A server there was in about 200 of 810 shards, so three faults make about 600 drops.

**The cluster was not calm when it made its 190 steps.** It made none in the two and a half minutes between loading and the first query. The steps began 10 to 20 s after that query, and went on at about two a second.
A group's weight counts its queries about as much as its sensors, so the start of skewed traffic changes every burden.
But the moves also went on for two minutes after the traffic had ended, at the same rate. The check's read-back ran in that time. We think that it and the fading averages changed the weights again. We did not measure what the moves cost.

## Not built

| Option | Estimated gain in the region | Why not |
|---|---|---|
| Receipts to gateways after 1.5 s, in place of 500 ms | Up to a quarter of the gateways' packets | The gateway protocol promises 500 ms |
| One connection for each pair of servers, so that acknowledgements ride on data | Up to 30% of the packets between servers | It changes how a broken connection is noticed, and needs long tests |
| All five gatherers of a city-wide count renew it at the same moment, and so share the shards' totals | 1% of the CPU | Too small to measure here |
| A longer beat while a server is saturated | Up to half of the entries and their packets | It lengthens waits, and changes the planner's timing |
| Fewer copysets, so that a server has fewer peers | Unknown | It needs the region itself to measure |

Even with no background work, 100,000 queries a second at the 310 µs that [the curve's](scaling-curve.md) query threads took would use 31 of the region's 80 cores, and its servers got only 42 beside the tunnel.
The next step is a profile and a count of packets on the region's own servers, with five copies and with `replicas=3`.
