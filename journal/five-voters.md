# Five voters

## The problem

With three voters, one death beside one restart needs the operator, and [no rule can change that](restart-gate.md#why-three-replicas-cannot-reach-17): the restarted disk may be an old copy.
On six servers that lose one at a time, 18 of 59 burn seeds forced a recovery. A prototype forced 22 with five voters for the map and directory alone, and none with five for every group.
[The manual](../docs/internals/replication.md) has the rules that were built, and the argument for them. This page has how we got there.

## The obvious gate loses writes

"Four answers of five include a good disk of every majority" is true of majorities that are complete. It is false of one that a silent leader is still collecting, with an acknowledgement that its giver has forgotten.
That gate lost the write in 10 of 10 runs of the story in the manual, and passed 100 of 100 random seeds. The story is now a test in `FiveVotersTest`. Its first form passed with the fences taken out, because it waited until a new leader had been elected. It now fails without them.

| Cure | Verdict |
|---|---|
| Everyone who answers moves to a higher term | A silent candidate's term has no bound that the others know, since MicroRaft raises it at each timeout. It would also depose a healthy leader at each restart. |
| Votes and acknowledgements expire, and a restart waits that long | The simplest. But durability would then rest on clocks, which it does not today. |
| Each reply carries every member's incarnation (Michael et al., DISC 2017) | An old disk cannot order its own incarnations, and every message would grow. |
| **Those who answer refuse the silent member until it has stepped down** | Built, as `Fences`. It costs nothing while all answer. |

A fence on the disk is not enough, since that disk may be the next to go bad. So a survey also adopts the fences of others. The model finds the loss without that.

## What we got wrong: answers are not simultaneous

The first version that landed let a group of five have two bad disks, and its argument treated a survey as one moment. An independent check lost an acknowledged write in [two ways](bugs/survey-out-of-date.md), every time:

1. B answers the survey, and then acknowledges a write. Leader A commits it with E's forgotten acknowledgement, is wiped, and answers that it has nothing. Nobody is silent, so there is no fence, and the bar lacks the write.
2. B confirms its fence, is wiped, and ends its own survey before the others have a fence to adopt. E then counts B's first answer.

The model had missed both. We had made its surveys a single step, to get the states under a few million, and had run the slow kind with only one restart, and never beside another survey.
The cure is a second round of questions in groups of five. It costs one round trip at a restart. The lesson: a reduction that makes a model fit is an assumption, and needs its own argument.

## One rule for changes of members

The prototype kept single changes and MicroRaft's quorums, and patched each size. Three things spoke against that.

- **A gate that spares one voter can miss a membership.** Four become three, and the silent leader and the old disk are a majority of those three. The prototype made that removal commit on the old quorum too. But the pair can still *elect*, and a term then has two leaders.
- **Growing to five in three zones passes through 2, 1 and 1,** which the loss of a zone stops. No order of single steps avoids that.
- **The [staying pair](staying-pair.md)** was joint consensus for one case, coded in the position of a voter that never answers.

So every change now goes through a joint configuration, unless that would add nothing. The gate checks both halves of one, and needs no case for any size. MicroRaft no longer counts at all:
we hold ballots back until our quorum is there, and then show it one from everybody. That deleted the phantom voter, the pair, and the special rules for reads, handovers and vouching among four.

It has two prices. Two voters now both have to take part in promoting a third. And if one of three dies in the middle of a swap, the group goes back and copies the newcomer again.

A joint configuration ends by itself within milliseconds. Three tests had held a group at four voters by killing whoever drove the move. They now use a group of four, or sweep over every moment of the move.

## Reads

A follower and its leader are no majority of five. The follower asks the other three at the same time, so a read is still one round trip, but four messages in place of one. Leases needed no change.

## Getting back within 2 s

With the gate alone, three of seven runs of "one dies while others restart" missed the 2 s. We made three changes together, and did not time them apart:

- A voter's turn to stand no longer counts those that are spared or behind the bar. Each cost 0.3 s.
- Voters that never restarted vouch for the membership if they meet every quorum, so a shard need not wait for the map. That was already the rule for two voters.
- A read of the map waited 3 s for a dead server. Servers that have not answered are now asked last, and a new replica asks again at each tick.

## Placement

- **A server that is down gives up its place** in groups of four and five. Keeping it would save a copy if it returns. But two absent servers would stay among the witnesses, and block every later restart of all.
- **Growth stops at 42% of the heap.** We first stopped at the warning's 45%. The new replicas' logs then took every server of a test just past it.
- **`metadata_replicas`** exists because the directory takes heap too. It also lets the tests of lost majorities keep their stories.
- A group that was growing onto a full disk never gave that server up, so it could not be drained. `StuckMoveTest` found that.

## What five cost

Five servers of four cores each, on an otherwise idle 32-core machine, with 400,000 sensors of `harborline-peak` and JSON answers. The commits just before and after five became the default ran in turn, three times each.
Our time limit cut three of the six runs short before their report, so the first rows have fewer figures.

| | Three voters | Five voters |
|---|---|---|
| Live heap, all servers | 599 MB | 896; 895 MB |
| Data folders | 587; 553; 549 MB | 1,061; 1,062; 1,057 MB |
| Cores at 3,000 queries a second | 2.45 | 2.52; 2.78 |
| p99 with no wait, at 3,000 | 3.6 ms | 2.6; 2.8 ms |
| p99 of queries that may wait for sensors, at 3,000 | 989 ms | 991; 744 ms |
| Queries a core-second, at 20,000 | 2,917; 2,863; 3,135 | 2,708; 3,105; 2,828 |
| p99 with no wait, at 20,000 | 4.5; 5.0; 3.9 ms | 3.8; 3.5; 3.7 ms |
| p99 of queries that may wait, at 20,000 | 886; 918; 393 ms | 389; 448; 698 ms |
| Registering the sensors | 14.0; 13.2; 12.2 s | 11.7; 12.7; 12.1 s |

Five cost half as much heap again, and nearly twice the disk. The differences in CPU are within the spread. On five servers every server now holds everything, so no query is handed on, which probably pays for the extra replicas.
A larger cluster has no such gain, and was not measured. Nor was the highest rate. The radio's 900 ms hides any change in the wait for a sensor, and the servers had run for under two minutes, so they were still compiling.

## The model

`gate.pml` keeps all logs as one tree, and takes a message as one step. As first written it had 2 million states for three servers, and did not end for four. Taking a survey's answers at once brought three
servers to 9,000. Letting fences fall as early as they may brought four to 41,000, and five to 97,000.

Each of its 13 planted bugs breaks an assertion. Without them, 20 configurations of three to six servers were searched to the end, the largest with 7.6 million states. They cover growth, shrinking, swaps, three terms and two bad disks.
Most of the large ones ran before the second round was added to the model. The two stories above take 9 and 13 million states to find. With the second round, the first configuration has no error in all its 31 million states. The search of the second was not finished.

One run seemed to lose a commit when three voters became two. The model had taken the parent of an uncommitted entry for committed, which the code does not. The trace is worth knowing, though: it is exactly why a survey must also satisfy the last committed configuration.

## The burn

Seeds 20,000,001 to 20,000,049 all passed, with 2,214 faults, on the code before the second round. They are counted here apart from planned disasters.

| Servers | Seeds | Forced a recovery | Waited for the operator | Neither |
|---|--:|--:|--:|--:|
| 4 | 6 | 0 | 5 | 1 |
| 5 | 5 | 0 | 4 | 1 |
| 6 | 8 | 1 | 2 | 5 |
| 7 | 12 | 1 | 4 | 7 |
| 8 | 10 | 1 | 4 | 6 |
| 9 | 8 | 1 | 4 | 4 |

We traced the four that forced one. Each began with the destruction of two voters of a group, which the older seeds never do. In 20000019 all lost power 0.15 s later, and in 20000041 a third server did after 1.5 s.
In 20000033 and 20000039 all servers stopped while the map still listed both of the dead. No seed forced a recovery after the loss of one server.
The waits were not traced one by one. They are the steps after a power cut, or new seeds for an empty server, and so the aim of no step at all is missed in 23 of 49 seeds.

## What is left

- After a reboot of all its servers, the map waits for every server that has held it. With five voters that is more servers than before, and on five it is all of them. [Control seats](control-seats.md) have since cured that.
- Two deaths and a restart within 5 s still wait for the operator. So does a death beside a wiped disk and a restart, since the restarted disk could be an old copy.
- The witnesses still spare only one server, whatever the group's size. Control seats changed that too.
