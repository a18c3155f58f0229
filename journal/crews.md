# Crews: a bounded number of peers

## The problem

Half of a server's background work is packets, wake-ups and fsyncs. Ten servers had all nine peers each, and each sent 1,110 packets a second, against 610 for five with twice the sensors each.
The balancer also never seemed to rest: it moved 17 of 36 groups within 30 s, 150 s into the traffic. The aim was that with as many sensors for each server, 20 servers use at most 1.15 times what five do, each.
**That is not shown.** Replication now stays inside a crew, but queries cross between crews. A simulation of 20 servers sent 1.7 times the packets of five, down from 2.1, and the one run on 20 real servers was overloaded.

A beat takes four packets for each *ordered pair of a leader's server and a follower*. So the number to bound is not a server's peers, but the followers of all that it leads. Both designs below give each leader four.

## Options

| Option | Verdict |
|---|---|
| [Copysets that exist while a group is on them](placement.md), as before | A move that swaps one server makes a new set, and any member may lead. With zones, a leader had 8 to 9 followers. Replaced. |
| **Crews of five, with the remainder dealt out to them** | Kept. We did not call them cells, since that word means a place on the curve here. |
| One ring of all servers, in which each leads itself and the next four | Built, in the commit "Try one ring of all servers in place of crews". It lost. |
| Moving whole *areas*: a shard of the largest kind, with the other kinds' shards over it | Not built. A hundred small kinds, or two kinds in different cities, would hang on one shard. |
| One cut of the curve for each crew, made afresh at each change | Not built. A new crew would shift a quarter to a half of all data in a cluster of any size. |

## How it works

1. `CrewForming` makes as many crews as zones and speeds allow. Nothing is stored: the heaviest sets of servers in the metadata show the crews to a new leader.
2. `Runs` divides the shards of all kinds, in their order along the curve, among the crews. It moves only the ends of runs, and only to narrow a gap by over 10%. It joins runs only if they are many and short.
3. In a crew of more than five, `Shares` lays the servers' shares end to end around a circle, five times round. That gives each server one team to lead, exact shares for unequal servers, and at most two copies in a zone.
4. `Leaders` gives each server one run. A bulk load's empty shards are founded where their place on the curve puts them, so all kinds begin aligned.

Repairs are as before. They go to the lightest servers of any crew, so a dead server's copies spread over at least six of 20, and they are moved back when it returns.

## The balancer alone

`ModelCity`, five copies, three zones, 500,000 sensors for each of the first servers (20 million at most), and the mean of three seeds. *Copies* are over the new servers' share. Each cell has the old balancer, the ring, and crews.

| Servers | Copies | Partners | A leader's followers | Queries that cross, % | Busiest, over the average |
|---|---|---|---|---|---|
| 5 to 6 | 0.97; 1.02; 1.02 | 5.0; 5.0; 5.0 | 5.0; 4.2; 4.2 | 1.6; 1.6; 2.0 | 1.07; 1.00; 1.00 |
| 6 to 7 | 0.96; 1.15; 1.50 | 6.0; 6.0; 6.0 | 6.0; 4.1; 4.7 | 3.7; 2.5; 2.2 | 1.10; 1.21; 1.06 |
| 9 to 10 | 1.31; 2.95; 2.78 | 8.9; 8.0; 4.7 | 8.1; 4.2; 4.2 | 4.5; 6.1; 6.7 | 1.07; 1.21; 1.01 |
| 3 to 12 | 0.98; 0.98; 1.02 | 9.2; 8.2; 6.0 | 7.6; 4.2; 4.2 | 8.4; 9.4; 5.7 | 1.07; 1.03; 1.04 |
| 20 to 21 | 1.29; 5.03; 1.28 | 12.3; 8.1; 4.3 | 9.1; 4.0; 4.1 | 5.3; 6.3; 3.2 | 1.05; 1.06; 1.04 |
| 24 to 25 | 1.26; 2.66; **7.61** | 12.7; 8.0; 4.3 | 8.9; 4.0; 4.0 | 6.2; 8.6; 4.9 | 1.09; 1.18; 1.04 |
| 20 to 31 | 1.09; 1.65; 1.04 | 11.7; 8.3; 4.2 | 8.6; 4.1; 4.0 | 7.3; 7.6; 4.2 | 1.06; 1.23; 1.05 |
| 100 to 130 | 0.85; 2.55; 1.00 | 5.4; 8.0; 4.0 | 4.5; 4.0; 4.0 | 8.9; 14.5; 8.1 | 1.06; 1.21; 1.07 |

We expected the ring to grow most cheaply. With zones it does not, since they must take turns, and one new server shifts the turns. Our ring was also less polished than the crews.

**What crews cost.** Forming or dissolving one copies about seven servers' data, in a cluster of any size. A cluster that is upgraded moves into crews once; we did not measure how much that copies.
In a crew of exactly five, the slowest server sets the share of all five.

## Packets in the simulation

`replay` of the region's traffic, with 5,000 sensors, 25 gateways and 50 queries a second for each server, and shards of 1,000. Each ran once, with 40 s of warm-up and 20 s counted.
The simulated servers give clients no `Harbinger-Holders`, so we patched that in for these runs, with a count of frames by service. The last columns are frames, several of which can share a packet.

| For each server and second | Packets to servers | Raft, gossip and read rounds | Parts asked of others | Servers that a gateway hears |
|---|--:|--:|--:|--:|
| 5, old balancer and client | 265 | Not noted | 0 | 4.3 |
| 5, crews | 251 | 242 | 0 | 3.9 |
| 20, old balancer and client | 569 | 445 | 37 | 6.4 |
| 20, ring | 527 | 340 | 53 | 4.4 |
| 20, crews | **432** | **301** | 45 | 3.7 |

Shards this small exaggerate what crosses: a crew's whole region has 25,000 sensors, where the real one has 5 million, and a query's circle is as large as ever. Gateways also hear the leaders that only ask them for the time.
With 100 shards on five servers, leading by area alone took a gateway from 4.9 servers to 2.6, and the packets to gateways from 57 to 40. We did not get to simulate 100 servers.

## What is still all-to-all

| Traffic | Frames a second from each of 20 servers | Grows with |
|---|--:|---|
| Parts of queries that cross into another crew, and of counts with no area, with their replies | 90 | The ends of runs; for counts, the shards of a kind |
| Waiting queries' asks to another crew's leaders, and replies | 22 | The same |
| Relayed queries, and their pings, with replies | 27 | Clients that ask the wrong server |
| The metadata's heartbeats and polls, with replies | 14 | Changes of the metadata. Its leader hears all servers. |
| Clocks | 4 | Nothing: four witnesses, drawn again each minute |
| The metadata's own log, and the directory's | Under 3 | Nothing. The directory lies in crews, and the metadata stays where it began. |

**Relays were the surprise.** Our first simulation of crews sent 889 packets against the old balancer's 986, because its clients never learned where to ask. A relayed query that waits for sensors pings its holder every 30 ms, from each query loop:
36 relays a second brought 186 pings, and as many replies. Real clients learn, but by kind and by squares of under a kilometre, and the region has several times more of those than a client remembers.
So the Java client now sends a new place to the holders of the nearest known one, of any kind. **Its gain is only reasoned:** this small city is soon learned, and sent 428 packets without it.
Plain HTTP to any server still relays three quarters of its queries at 20 servers. Sharing one ping among a server's loops is not built.

## Real servers

Five and twenty servers ran side by side on 32 cores, with 80,000 sensors and 160 queries a second each (`lab/background.py`). We set the runs' time limit too low, so **five of six runs were lost, all of the old build's among them.**
In the one that ended, the cores were full and the compilers took 7.6 of them. Twenty servers took 0.377 background cores each against 0.280, or 1.35 times, and sent 875 packets against 601. They failed 1.9% of their queries.
They were 35 s into their first traffic, and moved 15 of 217 groups for it. Give such a run three minutes of warm-up.

Ten servers in three zones, with 400,000 sensors, ran once on ten idle cores. From 150 s to 210 s into the traffic, **none of 67 groups moved,** and one got another leader. No query failed then, and the no-wait p99 was 4.2 ms.
Each server still sent over five packets a second to all nine others, and 375 in all.

## Rest

We did not trace the moves of the earlier run. Three things in the old balancer would cause such moves, and are gone.

- A group rested for five minutes after *any* move. So those that had moved after a load could not move for the first traffic, and did so five minutes later. Now only moves under queries start a rest.
- Burdens were evened out server by server, with moves of one copy. A crew's five servers have one burden, so there are five times fewer gaps.
- A leader moved for a gap of 10%. It now takes 25%.

`CrewsTest` lets every shard's queries wobble by a fifth, and allows two changes in a hundred rounds. The price is that leaders may differ by a quarter, which is about 8% of a server's background work.

## Gateways, once a beat

The thread that reads gateways woke every 5 ms, though leaders act only at the beat. It now rests until 4 ms before the next one. By itself, on five servers with 800,000 sensors, that took the thread from 0.124 to 0.096 cores
and from 662 to 311 wake-ups a second, or 1% of the background. The query threads took the same in both, and the median wait was 851 ms in both. In an earlier pair the other threads differed too much to compare.

## Wrong guesses

- **"The planner can remember its crews."** A server that holds nothing yet fits any crew. The planner put it in one, and whoever founded shards put it in another, so 21% of all copies moved after a load, where 5% now do. Crews are now found again while any server has no shard.
- **"Leaders can be counted as on or off their usual run."** The usual runs depended on where the leaders were, and small crews never settled. A fresh choice is now taken only if it lowers a measure that does not depend on that.
- **"Many runs are always worth joining."** Two crews that had been loaded district by district copied 36% of their data for nothing. Runs are joined only if they average under five shards.
- **"Evening out zones always ends."** An independent check found that it did not beside servers that are down.

## The question for the region

On 20 machines with a million sensors each, warm for five minutes: is a server's background work within 1.15 times that of five such machines, and does anything move after the third minute?
If not, what part of its packets leaves its crew, and are those parts, counts, relays or pings? One machine cannot say, since at this size it has neither the cores nor a region in which few queries cross.

The next thing to try is fewer leaders in a crew. Packets fall in proportion, so two leaders of five would send 60% fewer, at the price of uneven servers and a larger failover.

[The region on 20 machines](region.md) has the answers, to these and to the questions that each run left for the next:

- What do seldom pings, partners for relays, waiting for an entry in place of a round, and a pause between writes each gain, where packets cost CPU and a round trip takes milliseconds? Loopback has neither cost.
- The tunnel takes a core of each four-core machine. What do servers do that have four cores to themselves, and does sending each quiet district to one holder save forecasts?
- Does the merged code keep the promises through `region-faults` at those rates, and how do 20 servers compare with five that hold as much each?
