# Groups that share a beat, and do not merge

In 0.4.0 a contact cost the servers 620 to 960 µs, against a floor of about 190. Each shard of 25,000 sensors has a Raft group, with entries, ticks and leases of its own, and we set out to put eight shards in one group.
The target was 40% of 0.4.0's CPU outside the query threads.

**We did not build merges, and the target is missed by far.** Groups now share the round that renews leases, the frames that carry heartbeats, and the write of the log. The optimising compiler now has the contacts' path too.
Together with this release's other changes, that gave [81% in one run](#the-whole). A merge would take about a sixth off what is left, and [looks simpler than we thought](#if-shards-are-to-merge).

## A first attempt

An earlier prototype had nine changes to 0.4.0. It ran 2 million sensors and 4,000 queries a second on five servers, which shared ten busy cores.

| Build | Background cores, each run | Contacts a sensor-hour | No-wait p99, ms |
|---|---|---|---|
| 0.4.0 | 2.68, 2.88, 2.88 | 5.67, 5.39, 5.63 | 15, 46, 21 |
| The first six changes | 2.09, 2.30 | 5.93, 6.08 | **179, 550** |
| All nine | 1.65, 1.85, 1.58 | 5.81, 5.99, 5.73 | 7, 21, 20 |

With 4 million on idle cores, 0.4.0 took 3.9 to 4.4 cores and all nine 2.3 to 2.6. The first six were: retry refused reads on the beat; refuse without fetching an id; a leased follower asks only its leader;
read gateways once a beat; one state loop for four cores; and no limit on the optimising compiler (C2) for the contacts' path. The last three were shards of 200,000, the planner's rounds in runs of 64 slots, and a thinner study of busy places.

- Large shards with no other change went from 2.92 to 2.16 cores. That was before the planner's bounds were scaled, so each planner also did a fraction of its work.
- In a replay of 300,000 docks, all nine took 6.76 contacts where 0.4.0 took 5.04, and the median wait rose from 282 to 466 ms. We blamed one price for a large shard. [That was probably wrong](#rounds-in-runs).
- Three tries showed nothing under its noise of 15%: a fixed wait before the log's write, a rest for the network's thread, and pinning the background threads.

## Where the time went

This is one profile of 0.4.0, with 1.5 million sensors on five servers. Profiling adds about a sixth. The second column has all nine changes and the fix for a young cluster, in 11 shards where the first had 60.

| Work | Grows with | 0.4.0, cores | All nine |
|---|---|--:|--:|
| Packets, wake-ups and fsyncs | Leading servers × peers × beats | 1.03 | 0.88 |
| Raft's steps, envelopes, ticks, leases and proposals | **Groups** | **0.45** | **0.15** |
| Applying and learning, five times over | Contacts | 0.39 | 0.30 |
| The study of demand, and `Rounds` | Queries; sensors | 0.34 | 0.21 |
| Waiting queries' asks | Waits | 0.24 | 0.05 |
| Gateways | Contacts | 0.21 | 0.14 |
| The collector and snapshots | | 0.30 | 0.10 |
| Without the profiler | | 2.53 | 1.74 |

So what grows with groups was 15%, and a merge of eight could remove about 11%. Packets do not follow the groups at all: a beat has four phases (asks, entries, acknowledgements, commits), each of which crosses every pair of servers that lead anything.
With 600,000 sensors, 24 shards sent 2,070 packets a second and 7 shards sent 2,500. A sixth of 0.4.0's profile, in all rows together, was code that a flag kept from C2.

## The designs

| Design | For | Against |
|---|---|---|
| (a) One state machine that holds several shards, of any kinds | No planner changes | A shard's id is no longer its group's, which touches placement, status, recovery, rescue and backup. Each shard still builds and parses a command of its own. An entry that touches everything stops eight times as many leased reads. |
| (b) A large shard, with a planner for each district | Ids stay as they are | Two tables must become one, with their change numbers, pins, clocks and fences. Every rebuild and capture is eight times as large, and a rebuild holds the shard twice. |
| **(c) Groups stay, and share what needs no state to move** | No stored format, version or new way to lose a ledger. It works from the first upgraded pair of servers. | Each entry still costs its 13 messages. |

A cluster of 2 million on 20 servers could not have merged at all, since its leaders could then not be spread.

## What each change gains

We switched the changes on and off in one running cluster of a million sensors, in windows of 3 s, eight or nine times each. *Sum* is the median CPU of the `loop`, `network` and `sync-log` threads, as a multiple of the query threads', which takes out most of the machine's drift.
Differences under about 3% are noise.

| Change | Sum | What it acts on |
|---|---|---|
| One roll call renews all leases, and a leased follower asks only its leader | 1.434 → 1.422 | A group's leases take 1,222 bytes a second in place of 4,990, and 8 messages a tick in place of 40. |
| Heartbeats and their answers wait for a frame | 1.579 → 1.567 | Packets between servers 3,297 → 2,986 |
| The log's write waits until 3 ms after the beat | 1.567 → 1.482 | `sync-log` 0.224 → 0.149 cores; in another run, with 2.5 ms, 0.143 → 0.087 |
| Followers keep no hash of recent answers, and look for no faults | Not timed | They were 0.012 cores of the first profile. |

**The roll call gains much less than we expected.** Those messages came in bursts, with warm caches, and cost 3 µs each where Raft's cost 11. It grows with the groups, so it should be about 0.08 cores at 4 million sensors, which we did not time.
[The manual](../docs/internals/reads.md#the-leaders-confirmation-and-leases) has its rule. The Spin model finds each of six planted bugs. Our first staged test of a changed term passed with the bug planted; the second catches it.

What they cost:

- An entry that is proposed on the beat starts its write up to 3 ms later. So does one lone write in thirteen, by 1.5 ms on average.
- On an idle link a heartbeat leaves 40 ms late, always by the same amount. A follower that holds no lease learns of the last commit that much later.
- When any replica on a server changes its term, the next renewal through that server takes two round trips. A lease has 100 ms to spare for that.

## Tried and dropped

| Option | Result |
|---|---|
| Hand incoming frames to the loops only at 1.5 or 3 ms after the beat | 1.422 → 1.381 and 1.392, which is less than the log's wait gains by itself (1.363) |
| Hold outgoing frames until 1.5 or 2.5 ms after the beat, so that two loops share a packet | 1.482 → 1.447 and 1.477. Packets fell by 3% to 6%, since the loops seldom finish by then. |
| All servers tick on the same beat | 1.422 → 1.367, but followers would then time out together and split their votes. Heartbeats that wait for a frame save more packets. |
| Renew leases 5 ms before the beat, with the asks, and wait 4.5 ms for the log | 1.482 → 1.408, in one run and not separated. Worth another look. |
| One state loop for four cores | With C2, on busy cores, it fell far behind for minutes, in one run of 1.5 million sensors and one of 4 million. Both machines were overloaded by others. In the first, reads took rounds at 1,000 frames a second for each server, which kept the cores full. That is probably the first prototype's ruined tail. One thread of low priority gets a third of a busy core, and needs more. |
| Send each search to its shard's leader, so that followers need no leases or commits | Not built. It would remove two of the four phases, but only if nearly every client knew the leader of every place. |
| Fewer leading servers | Not built. It cuts packets in proportion, and puts the same CPU back on the busiest server. |
| A longer log between snapshots | Not built. It would save about 0.1 cores of 4, and make a restart replay nearly three times as much. |

### Rounds in runs

Looking at neighbouring slots together, in runs of up to 32, gave 1.482 → 1.433 (fcc92274). These are replays of the 300,000 docks, on one server and seed 7301, over minutes 25 to 45.

| | Contacts a sensor-hour | Missed; false; unchecked, % | Median wait, ms |
|---|--:|---|--:|
| Usual shards | 4.86 | 1.20; 1.17; 3.52 | 255 |
| Usual shards, in runs | **6.28** | 1.33; 1.28; 3.54 | **405** |
| Shards of 200,000, with the planner's bounds scaled and no runs | 4.25 | 1.23; 1.21; 3.70 | 245 |

**So the runs raise contacts, and large shards did not.** We had expected runs to make a district's sentinels all go at once, but there were 27 against 26. The rise is in reads ahead, and we have not found why.
It is one seed. The last row is from a later build, which had [another change's bug](#checks) and one wrong answer.

## The compiler's limit

[A new server's first minute](warm-up.md) led us to keep Raft, the shards and the probes from C2. That was taken to cost a tenth on the loops. The limit now covers only the directory, its calls and the class loader.
These runs lifted it everywhere, and have G1 and [less inlining](the-tail.md).

| | With the limit | Without |
|---|---|---|
| A million sensors: background; `query`, cores. One run each. | 1.53; 0.89 | **1.27**; 0.81 |
| Raft's receiving, proposing, ticks and outbox in those runs | 0.19 | 0.09 |
| Three cold servers of two cores, with no warm-up, given 3,000 queries a second: failed in the first 40 s | 3.4%, 3.4% | **7.2%, 3.9%** |
| Their compilers, cores | 1.08, 1.11 | 1.36, 1.40 |
| The warm-up of one server on four cores, with the limit as it is now | 17.2 s | 17.2 s |

So a cold server that is given traffic at once fares somewhat worse, and a warm one better for good. We chose the warm one. A restart of all servers under load was not timed again.

## The whole

These are single runs of `lab/background.py`, with 4 million sensors and 8,000 queries a second, after 100 s of traffic. Two clusters ran side by side, each on 16 cores.

| | Background | `loop` | `network` | `query` | Packets between servers | Contacts a sensor-hour | Waited; median, ms | No-wait p99, ms |
|---|--:|--:|--:|--:|--:|--:|---|--:|
| 0.4.0 | 4.04 | 2.37 | 0.76 | 2.99 | 5,725 | 5.70 | 35%; 854 | 5.1 |
| Beside it, this release without the compiler's limit | **3.27** | 2.03 | 0.58 | 2.91 | 4,078 | 5.38 | 18%; 368 | 4.4 |
| In another pair, this release with the limit | 4.02 | 2.56 | 0.68 | 2.81 | 4,289 | 5.11 | | |

The last row's machine was slower at loading, and so may have been slower here. It shows no gain over 0.4.0 without the compiler's part. Three more runs, among them large shards, are void: two ran out of time, and one ran while the host withheld its processors.

We had reckoned on about 2.7 cores, and on 1.3 for the loops. **We have no profile at this size, so the loops' 2.03 are not explained.** At a million sensors they are applying and learning (31%), the study of demand (16%), wake-ups (18%), Raft (12%) and `Rounds` (6%). That profile is the next step.

The most that a merge could save was timed with 1.5 million sensors, without the compiler's limit, in one run each. f7a266e8 has the build.

| | Background | `loop` | `network` | `query` | Contacts a sensor-hour |
|---|--:|--:|--:|--:|--:|
| 60 shards | 1.69 | 0.91 | 0.44 | 1.32 | 5.15 |
| 8 shards | 1.42 | 0.70 | 0.43 | 1.39 | 5.43 |

That is 16%, or 20% relative to the query threads, and should be more at 4 million, where the cost of packets is a smaller part. In cores it is near our first estimate. It would bring the 81% to about 65%.
No design that we know reaches 40% while five replicas each learn from every reading.

## If shards are to merge

[They now do](large-shards.md). This was the plan.

Design (b) is the one to build. By the replay above it may need no districts, which whole days and a storm must show first. Its steps would mirror a split's, for two neighbours of one kind:

1. The metadata names the upper shard as the lower's *donor*. From then on neither splits, and the merge only goes forward.
2. The donor seals its whole range. It goes on answering searches, and changes and probes nothing.
3. The lower shard takes the donor's image in pieces, through its log. Debts arrive unanchored, as in a sensor's move, and no arriving reading verifies, since the two clocks differ. Fences, sequence floors and open charges come along.
4. The donor drops its range and names its successor. Only then may the lower shard write there, so no sensor has two live ledgers.
5. The metadata deletes the donor once no intent names it.

Three things have no answer yet. A listing's pin is one change number for a shard, and two histories of those cannot be joined, so a merge must wait for pins or expire them.
A forced recovery rebuilds ranges on the rule that a shard only ever gives away its top. And a split moves at most 30,000 sensors, so a large shard would shed small ones.

## Checks

`ReplicationBurnTest` passed its 400 usual runs and 1,200 fresh ones (seeds 700,001 to 700,300). `burn` passed seeds 20,700,001 to 20,700,060, on four to nine servers. Nothing ran beside real servers of 0.4.0.

The build that ran the burn and the replay of large shards had the bug of 0b967185, in which two large searches could share one scope. We take that replay's one wrong answer to be from it, and did not run it again.
