# Planning placement in the background, toward a desired layout

## The problem

Three faults of [the first balancer](placement.md) were known from large runs and from timing it alone.

- **It ran on the loop of the map's leader.** With 1,000 servers a round took up to 9 s. Past 3 s the controller believed that it had been paused, forgot its heartbeats, and so could never call a server dead.
  The simulation charges no time for computing, so no test saw it.
- **It copied too much.** Growing from 3 to 12 real servers took 298 copies where 218 would do, and a run on 90 servers never stopped moving.
- **It took all servers to be alike.** The smallest heap filled first, and the whole cluster then refused new sensors.

## Why it copied too much

We expected the search itself to be wasteful. On `ModelCity`, where loads are exact and moves take no time, it was not very: 0.95 times the new servers' share with three copies, and 1.19 with five.
Whole simulated servers under traffic took 1.3 to 2.0 times, and one run was still moving after four minutes. There were three causes.

1. **Each step was carried out before the next was planned.** A group got its fourth and fifth copies on the lightest servers, and was then moved off them as a whole.
2. **A move changed the measurement.** A group's load was the sum of its replicas' two-minute averages. A new replica starts from nothing, so the server that had just received a group looked light, and got more.
3. **Servers never join at the same moment.** The fourth and fifth were each given every group, and the sixth to twelfth then took most of that away.

## Options

| Option | Verdict |
|---|---|
| Keep the greedy steps, and index them so that a round is quick | It cures the time and not the first cause. Not built. |
| Rendezvous hashing or CRUSH, which move the least by construction | They know nothing of load or of neighbouring shards. Not built. |
| Freeze a group's weight while it rests | Frozen and live weights drift apart when the traffic as a whole changes. Not built. |
| A draft that is kept between rounds and patched | Every weight changes each second, so little could be kept. Not built. |
| **Work out the whole layout in a draft, and then copy only the difference** | Built, as `DesiredPlacement`. Elasticsearch's desired balance has the same two halves. |

The search in the draft is still greedy, but its wrong turns are free. A round does at most 100 searches, each over the groups of a dozen heavy servers, and the next round goes on from its result.
After each move that a search finds, the shard's neighbours follow it until a server would pass the average. That was meant to save searches. It also halved the queries that need a second server.

Repairs after a death, drains and splits do not wait for the draft. They are planned first, as before.

## What each change gained

The draft alone, on `ModelCity`: the mean of three seeds, one of them loaded district by district. Copies are over the new servers' share of all replicas. A figure under 1 means that the balancer stopped within its tolerance.

| Servers, zones, copies | Copies, before | After | Crossing, before | After | Partners of a server, before | After |
|---|--:|--:|--:|--:|--:|--:|
| 3 to 12, none, three | 0.95 | 0.98 | 14.0% | 5.8% | 3.0 | 2.0 |
| 3 to 12, none, five | 1.19 | 0.98 | 13.6% | 6.6% | 8.8 | 8.8 |
| 3 to 12, three, five | 1.19 | 0.98 | 13.9% | 6.8% | 8.6 | 8.9 |
| 3 to 48, none, five | 1.36 | 0.99 | 26.1% | 20.5% | 15.4 | 12.6 |
| 20 to 31, none, five | 1.13 | 0.99 | 7.2% | 6.2% | 12.2 | 9.1 |
| 20 to 31, three, five | 1.09 | 1.07 | 9.0% | 8.3% | 16.1 | 12.5 |
| 100 to 130, three, five | 1.28 | 0.96 | 15.5% | 15.9% | 13.7 | 9.3 |

Whole simulated servers, from 3 to 12, with 38 groups and 800 queries a second on a Zipf law. Each ran once, and every answer was whole.

| | Before | The draft, the leader's own averages and the rest | With the slow start too |
|---|--:|--:|--:|
| Five copies, all join at once | 1.32, still moving at 237 s | 1.00, done at 32 s | 1.00, done at 63 s |
| Three copies, all join at once | 1.63, done at 47 s | 0.98, done at 23 s | 0.98, done at 57 s |
| Five copies, one joins every 5 s | 1.99, done at 102 s | 1.54, done at 53 s | 1.12, done at 93 s |

- **The leader's own averages** (`QueryRates`) add up what the replicas served in the last few seconds, and average that for each group. A move no longer changes it.
- **The rest** of five minutes does nothing for growth, since the draft moves a group once anyway. It bounds what a load that swings can cost.
- **The slow start** gives a new server its share over a minute. Servers that join over a longer time than that still cost extra copies, and so do servers that join an idle cluster one by one.

## The time of a round

CPU time on one core, for 1,000 servers in three zones and five copies. The figures are the median and the longest of twelve rounds (six after a death), in milliseconds, on a busy machine.

| Groups | Uneven load, before | After | 100 servers join, before | After | A death, before | After |
|--:|--:|--:|--:|--:|--:|--:|
| 826 | 340; 516 | 41; 243 | 186; 549 | 33; 169 | 95; 125 | 31; 54 |
| 4,200 | 372; 1,577 | 112; 340 | 2,368; 2,524 | 92; 492 | 1,699; 2,554 | 109; 121 |
| 12,000 | 788; 3,428 | 250; 595 | 7,134; 7,298 | 286; 1,127 | 8,732; 9,125 | 261; 577 |

The floor is one pass over the heartbeats: 60,000 reports at two or three misses of the cache each, or about 30 ms at 12,000 groups. We stopped well above it, since the round now runs in the background, and 12,000 groups are 300 million sensors.
Most of what is left is filling two drafts. Our first version spent a third of its time counting the running servers once for each shard.

The loop keeps what takes time in proportion to the servers: it notes heartbeats, marks deaths and full heaps, and starts tasks for the few groups that are not in place. A death is written to the map even while a plan is stuck, which `ControllerTest` checks.
A plan is thrown away if the servers or the cluster's own entry changed while it was made.

## Speed

A server's share is in proportion to its cores, divided by how long it takes for a query beside the other holders of the same shards.

| How to measure it | Verdict |
|---|---|
| A small benchmark on each server | It would not see a noisy neighbour, since a thread that wakes for a moment is scheduled first. Not built. |
| Fit time as the shard's cost times the server's slowness, each from the other in turn | Built first. With few copysets the servers fall into islands, and the fit cannot compare those. A server at half speed kept 48 replicas where it should have had 37. |
| **Compare with each shard's median holder** | Kept. It needs no iteration, and one slow holder does not move it. It cannot see that most holders of a shard are slow. |

A test found that slowness counted twice: a slow server's time also made its shards look costly, and a cold one set replicas moving. Shards are now weighed by their median holder too, and no server's time counts in its first five minutes.
Differences under 15% are ignored.

## Heaps

We first meant to divide a server's sensors by its heap, as its queries are divided by its speed. But a server of 32 GB beside one of 4 GB would then do eight times the work with the same cores, when both heaps are nearly empty.
So a heap is a limit and not a weight.

- A server takes optional replicas up to 40% of its heap, or a little over the cluster's average if that is higher. Five points further on it gives some away (`HeapRelief`).
- On five servers every server holds everything, and nothing can be given away. A server that is about to be full then gives up fifth copies, if the other holders have room to spare. That trades a copy for writes,
  as the rule that growth never fills a heap already did. Equal servers that fill together keep all their copies, and refuse.
- A server that is full all the same stops only the writes for its own shards and directory partitions. A bulk request that has one such row is still refused whole, and new kinds still wait for every server.
