# Costs that grow with the cluster, and growth under load

## The problem

[The large runs](scale.md#at-ten-times-the-size) left a list of things that cost more as the cluster grows. The worst was [the balancer](desired-placement.md). This page has the others, a run on 1,000 simulated servers,
and a measurement of growth on real ones.

## Seeing them in the simulation

A simulated task takes no virtual time, so a task of several seconds looked free.

| Option | Verdict |
|---|---|
| Charge real time to the virtual clock | A seed would no longer repeat. |
| Read the thread's CPU clock around each task | That is two system calls for tasks of a microsecond, and it names only a lambda. |
| **Sample the simulation's thread from another, every 2 ms** | Built, as `TaskProfiler`. A task that is seen for 10 ms gets its name from its stack. `replay` prints the longest. |

It counts CPU time, so pauses of the collector and a busy machine do not show. Class loading and code that is not compiled yet do, so a task that is long only once, early in a run, means little.

## What was changed

| Cost | Before | After |
|---|---|---|
| A directory partition's snapshots | The whole partition after each 768 kB of log: about 150 bytes written for each byte of log at two million ids, and 450 at six million. | After an eighth of its size, so 8. These figures are by arithmetic; `LargeStateTest` checks the rule. |
| `status` | Each server was compared with every group, and each group without a leader with every replica. | The reports are indexed once. Not timed. |
| A city-wide count | Its parts went to any replica, so all five forecast every sensor. In a test, 20 counts over 8 shards used 23 replicas. | One replica of each shard: 8. |
| A server's entry in the map | Every server was decoded and sorted again for each change. Replaying 1,000 joins took 217 ms. | Only the changed one is decoded: 94 ms. |
| A hot place, through relays | | Each of five holders gets a fifth, within chance (`QuerySpreadTest`). That came with [the new hedging](hedging.md). |
| A hot place, through the Java client | It learnt the holders only from a server that lacked the place. So it never heard of a fourth or fifth, nor of any if the first server that it asked was one. | A holder names the others in one answer of 31. |

We thought that the rule for snapshots was one line. But single writes make small entries, and MicroRaft's log has a fixed number of slots, so a snapshot still came every 8,192 entries. The directory's log now has eight times as many,
for half a megabyte a replica. That keeps the bound up to about three million ids in a partition. Beyond that, single writes again cost more as it grows, and the cluster should have been created with more partitions.

## What was not changed

- **The map's leader** still has a link to and from every server, and an endpoint takes 4,096. Passing heartbeats through other servers would make a death depend on a third party, and the leader must reach each server anyway to give it work.
  Nothing that it does for them was among the 20 longest tasks below.
- **A count's gatherer** still asks every shard of the kind, at most every 400 ms: 300 small calls a second for the 120 shards of air monitors in the largest scenarios. A tree would have to carry the moving sensors and each part's time through its inner nodes.
- **`status`** still lists every group, and **a change to the map** still copies its index on every server.
- Read-only replicas were not built, since no run has yet shown that five holders are too few.

## 1,000 simulated servers

`scenarios/spread-power-cut.yaml` is `harborline-spread`, followed by the kill of every server for 10 s, of which three never return. The whole city does not fit: each simulated server has its own copy of the map,
and each replica about a megabyte of its own. So the sensors, the registrations and the storm were cut to a twentieth, and the steady queries to a tenth. The herds and the 400 gateways were whole.

```sh
JAVA_OPTS=-Xmx13500m bin/harbinger replay SMALLER.yaml --servers 1000 --shard-sensors 125 --warm-up 10s --effort quick --traces traces --out out
```

| | 100,000 sensors, about 880 groups | 40,000 in shards of 250, about 200 groups |
|---|--:|--:|
| Real time; heap in use | 28 minutes; 10 GB | 15 minutes; 3 GB |
| Violations of the promises | 0 | 0 |
| Cases of freshness; completeness; durability; monotonic numbers | 9,475; 6,292; 205,000; 97,904 | 4,660; 6,283; 82,000; 26,196 |
| Of 192,644 queries, not whole outside the power cut | 0 | 0 |
| Failed; incomplete, in the power cut | 2,824; 348 | 2,819; 343 |
| Whole again after the power returned, with no operator | 1.1 s | 1.1 s |
| Longest task on a loop, apart from the run's first two seconds | 223 ms | 156 ms |
| Longest plan, in the background | 238 ms | 110 ms |

Each ran once, before the changes to counts and to the map above. Neither can exercise the budget. The larger misses `abstaining` and `tails`, and `calibration` for air, much as [earlier short runs](thousand-machines.md) did.
The scenario's kill leaves unsynced writes on the disk, and its three victims were not chosen among the map's voters; the burn covers those.

The longest tasks on loops were replicas applying a log, when the cluster formed and just after the power cut. That matches the map's 1,000 joins, which is why their replay was made cheaper.

The larger run made 780 steps of moves among 4,400 replicas. Over half came while the city was loaded, and about 110 near the power cut. We think that the restart, which empties every average of load, is the cause of those. That is not mended.

## Growth on real servers

`lab/grow plain 14000` ran on an otherwise idle 32-core machine, with the old balancer (05fe181d) and the new (536226b7) in turn, three times each. It has 100,000 sensors in shards of 2,500, JSON answers, and servers of three cores.
Four join three, get apps' queries from 20 s later, and the first three are then drained. The three used 3.6 to 4.0 of their 9 cores. Earlier runs left the bounds at about half of their cores,
so this is probably over 70% of capacity, but we did not find the capacity of these. No run broke a promise.

| Stage | Old: whole, % | New | Old: no-wait p99, ms | New |
|---|---|---|---|---|
| Three servers | 100; 100; 100 | 100; 100; 100 | 3.6; 3.6; 3.4 | 3.5; 3.9; 3.7 |
| Four join and take replicas, 20 s | 100; 100; 100 | 100; 100; 100 | 13; 11; 12 | 4.1; 4.8; 6.3 |
| Apps ask all seven alike, 40 s | **99.2; 94.4; 99.5** | **97.4; 98.5;** 100 | 1,168; 2,470; 1,767 | 2,132; 2,056; 899 |
| Three are drained, 15 s | 100; 100; 100 | 100; 100; 100 | 7.6; 10; 7.5 | 16; 8.5; 8.5 |
| Steps of moves in the whole run | 250; 296; 281 | 229; 228; 228 | | |

**Moves and drains cost no answer, with either balancer. The stage in which apps first ask the new servers does, and the target is missed there.** Every failure was a refusal for overload, and no answer was incomplete.

We had hoped that the slow start would cure this. It only limits what other servers send to a new one. A load balancer still gives it 2,000 queries a second from the first moment, on code for HTTP, relaying and JSON that has never run.
The slow start may even add to that, since a server with fewer replicas relays more; these runs cannot tell. The load also opens all its connections afresh at that moment, which alone took the p99 of three servers to about 100 ms in an earlier stage.
The cure that we see is to run made-up queries, relayed ones among them, before a server says that it is ready.

## Questions for separate machines

1. **Does a core keep its throughput from 3 to 24 warm servers?** Use `lab/spread` on `harborline-region` with `--stages`, and give each new size three minutes at a low rate before its timed stage. If the busiest server is far above the mean,
   that is the case for read-only replicas. Those machines differ in speed, so it is also the first real test of `ServerSpeeds`: count the moves after the first five minutes, which should be few.
2. **Do the promises hold on 1,000 machines?** Use the command in `lab/README.md` with `spread-power-cut.yaml`. The simulation has no TLS, so watch the map's leader after the power cut, when every server shakes hands with it at once.
   That scenario has not been rehearsed with `lab/spread`.
