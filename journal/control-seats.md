# Control seats

## The problem

With five voters, 23 of 49 burn seeds still needed the operator without any disaster. Most were power cuts beside a dead or wiped server. The map waited for two reasons:

1. **It may have been recovered elsewhere.** Any one server that had ever held it could be the survivor of a forced recovery, so each had to answer.
2. **It may have moved.** Any server could have been given it since, so all but one had to answer. Among 1,000 servers, that never happens.

[The manual](../docs/internals/replication.md#control-seats) has the rules that were built, and the argument for them.

## What a seat is

The plan was a list of up to seven servers, to which the map would be confined. These options were reasoned through before any code was written.

| Option | Verdict |
|---|---|
| A fixed list, changed only by `servers remove` | Dead seats add up. Two of them stop the next restart, and three leave the map short of voters among 1,000 servers. That is an operator's step again. |
| A list that drops dead seats by itself | It is a second membership, with the same problem: former seats can agree on an old list. It would need its own joint changes and its own gate. |
| **The seats are the map's own voters** | Built. They already have both. The balancer needs no rule, and nothing new is stored, so released folders open as they are. |

For the second reason, the voters are enough. A later membership began with a quorum of theirs, and the gate already makes sure that no quorum can hide from it, given at most one old copy.
The exception is when every voter answers and some are wiped, and there all but one of the servers must still answer. The same rule now serves shards, which used to wait for ever if the map still listed two dead servers for them.

The old rule also held against several old copies at once. No rule can keep all of that and go on beside two absent servers of five, since the two cases look alike.
We kept most of it cheaply: a majority of all servers must answer, and any of them with a newer map names the seats that must be heard. The tests that put three old copies back among six servers still wait.

## What a recovery from a minority does

The first reason cannot be ruled out, so its consequence had to go. Such a recovery now assumes that the old cluster runs.

| Option | Verdict |
|---|---|
| Every forced map makes a new cluster | The simplest. But every recovery would then need `--old-cluster-stopped`, operators would always paste it, and it would mean nothing. |
| **Only one that no majority of the seats has saved** | Built |
| Give the new cluster a new id too | Not built. It would have to accept the old id's backups, write off the old id's servers and end the old tickets. The epoch does all of that under one id. |

One id has a cost. If the operator also forces a recovery on the old cluster, with the old token, that one gets the later epoch, and the new cluster no longer turns its servers away. Two forced recoveries of one cluster had that danger before.

A cluster of three keeps the old wait, because two failures are enough there for a recovery from a minority. We first tied that wait to the number of intact voters.
Burn seed 20000007 then waited on five servers whose map had three voters, so it now goes by the number of servers.

## What was given up

- Lost servers that had replaced the survivor no longer wait for it. If they boot while it is away, they serve as the old cluster. They refuse the new token, but a writer who still has the old one loses what they acknowledge.
  They also answer searches from their old data, and call those answers complete. Seed 4 of `RandomDisastersTest` met this. Its operator now withholds `--old-cluster-stopped` until the lost servers are back, and its writers use the new token.
  It judges writes and budgets as before, and **the old cluster's answers by the old history.** The burn's operator still gives the word at once, so a seed in which most lost servers return alone would fail.
- The mark beside the credentials is gone, so the same holds beside a lone survivor on an old copy.
- A mere restart of two seats now also needs most of all servers. Before, it could leave out any number that were marked as down.

Deleted: `MarkedEpoch`, `RecoveryMark` and its file, `MapHolders`, `IdleServers`, and half of `MapWitnesses`. A server that returns is no longer barred from the map for 45 s.

## The burn

Seeds 20,000,001 to 20,000,049, with 2,214 faults, apart from planned disasters. All passed in both runs. The second run had local recoveries and the new balancer too.

| Build | Forced a recovery | Waited for the operator | Needed neither |
|---|--:|--:|--:|
| Five voters alone | 4 | 23 | 24 |
| Control seats | 3 | 5 | 41 |
| The same, later | 2 | 4 | 44 |

Of the 43 seeds with five servers or more, 39 needed no step in the last run, so **the aim of none at all is missed.** We traced the other four.

| Seed | Step | Cause |
|---|---|---|
| 20000019 | Forced | Two voters of five were destroyed, and all lost power 0.15 s later. The seed also has a wait, which was not traced. |
| 20000041 | Forced | Two were destroyed, and a third lost power 1.5 s later. Seed 20000029 did the same in the first run, after 0.8 s. |
| 20000007 | Told the map to go on | A power cut wiped one of three voters. Changed since, as above. |
| 20000037 | Gave new seeds, twice | A wiped server's command line named only servers that were gone. It [must not join whoever calls](bugs/wiped-joins-earlier-cluster.md). |

The forced ones were traced on the first run's build. They are three failures in one group of five before the dead can be dropped. If the restarted disk is an old copy, those three may have held a write alone, so no safe rule goes on there.
It would take seven voters. The recovery loses nothing if the disks are good, and is now [local](local-recovery.md) unless the map is among the groups.

On the final build, seed 20000007 needed no step. The 26 seeds from 10,000,000 on that had ever failed all passed. Two of those needed a step on five servers or more, 15000012 and 20900007, and were not traced.

## A thousand servers

`ControlSeatsTest` with `-Dseats.servers=1000` loses two servers, and then cuts the power of all. One seat does not boot either. In one simulated run, all 997 gave whole answers when they were asked, from 20 s after the start.

## Real processes

Five servers and the client shared four cores, with 5,000 sensors in 28 groups. Each round stopped the map's leader and the server that led most other groups, at once. The other three got a count over every shard each 25 ms, and a registration each 125 ms, for 4 s.

| Two servers are | Groups that they led | Incomplete answers | Slowest answer | Failed writes | Writes flow again after |
|---|---|--:|---|--:|---|
| Killed | 14; 23; 22 | 0 | 0.10; 0.40; 0.05 s | 0 | 2.0; 2.0; 1.2 s |
| Frozen, so that no connection breaks | 21; 23; 14 | 0 | 0.04; 0.02; 0.02 s | 0 | 4.2; 4.2; 4.2 s |

Answers never stopped being whole, because a read no longer needs a leader. Writes that were sent to a frozen server wait out their timeouts. All 192 acknowledged writes were read back after each of the steps below too.

- All five were killed and four started, with `map.held` deleted to stand for a reboot. A whole answer and a write came 2.4 s after the last one listened.
- The same with all five, one of them wiped, took 2.0 s.
- Three were killed, and `servers recover --lost` left the gateway paused. `--old-cluster-stopped` resumed it.

## Since then

[Generations](generations.md) fence the old cluster off from the clients and gateways that have seen the new one. A wiped server [no longer waits](bugs/wiped-pair-of-seeds.md) for seeds that were removed.

We traced the four seeds again on b4e76da3. Seed 20000019 needed no step there, and 20000037 needed only those new seeds, and needs none since. In the other two, every stuck group had both destroyed servers as members, and at least one more that had lost power.

| Seed | The third loss of power came after |
|---|---|
| 20000029 | 0.85 s |
| 20000041 | 0.15 s, and in a later episode 1.5 s |

The burn aims faults at one another's edges, so it finds this window of about 5 s, in which the dead are still voters. These are beyond "two die at once", and we found no safe rule for them.

| Option, reasoned only | Why not |
|---|---|
| Drop silent voters sooner | No timeout is under 0.15 s. A short one would also shrink groups at every pause of the collector. |
| Let the two running voters vouch for the restarted one | They know what it held when they last heard it. The silent two may be alive, and may have committed with it since. |
| Trust a restarted disk | That gives up the promise about old copies. |
| Seven voters | It needs seven servers, and 40% more heap. |

Going on beside a silent server that had held the map broke four of the five promises, and [was undone](waiting-for-holders.md).
