# Reads without a leader

## The problem

When a leader paused or was cut off, its shards' leases lapsed within 300 ms, and the election took about 900. In between, no replica could prove that it was current, and answers were incomplete. Two rules of patience tried to make that bearable:
200 ms for a first stall, and 3.5 s for a minute after any other. The first made [lost packets cost answers](bugs/first-lost-packet.md). The second made a server that was cut off hold every query for 3.5 s.
[The manual](../docs/internals/reads.md) has the rule that replaced them, and the argument for it.

## Which quorum

A prototype for three voters took the answer of any one other. For every size there were three candidates.

| The voters that are no further ahead must | Verdict |
|---|---|
| Meet every quorum, as for the leader's confirmation | Two of four would do, and one of two. We began with this. But such a set needs no leader, so nothing would ever stop it: after a forced recovery on the other side of a cut, it would give stale answers for ever and call them complete. |
| Meet every quorum of the committed configuration, the latest and its successors, as for the restart gate | The same flaw, and more to explain. |
| **Be a quorum of the latest configuration** | Built. It is the condition for winning an election, so Raft's own argument covers joint configurations and members that have left. |

## A replica that is behind

A leader that fails may have sent its last entry to only some followers. The others can prove nothing until the election.

| Option | Verdict |
|---|---|
| Followers send each other the missing entries | A second way into the log, beside Raft's. Not built. |
| The answer names what the missing entries touch | The keys of applied entries are gone, and cannot be made again. Not built. |
| **The search gets its part from the voter that is ahead** | Built, since servers already fetch parts from each other. |

A replica whose leader still answers, and which only waits for its own busy loop, does not pass searches on for the first 200 ms. Otherwise an overload, which starves those loops first, would send two thirds of all parts over the network. That is reasoned, and was not measured.

## One patience in place of two

We expected to need a patience that adapts to a lossy network, and tried a fixed one first. The difference is what is timed. The old rule timed a whole round on one link. The new one times *silence*, and only matters when so many servers are silent that no quorum is left.
In the simulation every link lost 10% of its packets, with 20 searches a second:

| | Servers | Seeds with an incomplete answer, before | After |
|---|--:|--:|--:|
| The loss begins after a calm; 8 s | 3 | 19 of 20 | 0 of 30 |
| | 5 | Not run | 0 of 8 |
| With 20 to 40 ms of delay as well; 33 s | 3 | Not run | 0 of 30 |
| | 5 | Not run | 0 of 8 |

So `RecentStalls`, the stall timers of each replica, and the flag by which a second opinion was refused early are all gone. The simulation's TCP does not double its timeout, so a real link can be silent for longer.
The price is that a server which is cut off holds its first searches for 750 ms, where the first rule held them for 200.

`FailoverTest.shouldMakeOnlyTheFirstQueriesWaitForAPausedLeader` required some incomplete answers. It now requires that every answer is whole and takes under 20 ms, on three, four and five servers. That found two faults in the first version.
A replica that nobody had read had no keys for its unapplied entries until its next tick, 189 ms later. And a search that met the new leader's first entry slept 20 ms before it looked again.

## When the leader is late

The first version asked a quorum after a fixed 5 ms. An independent check found that a healthy cluster with a longer round trip then hid readings: in 0.6% of listings at 8 ms, and 3% at 30 ms. The wait is now 5 ms plus twice the replica's usual round.

## The model

A read changes no state, so it needs no steps in the model. Each stale log collects the servers that were at any moment willing to answer for it. That covers answers that are not simultaneous, which is where [the gate's model had gone wrong](five-voters.md), for only a few times as many states.

The first version reported a violation during a change of members. The fault was the observer's. It called a log stale as soon as it lacked any commit, and so counted an answer from before the second commit toward a read that had begun after it. The read now follows one chosen entry.

Fifteen configurations of three to five servers were then searched to the end with no error, the largest with 9.5 million states. They cover growth, shrinking, swaps, three terms, old disks and two wiped disks. Each of the nine planted bugs breaks the assertion.

## Can the tests of the real code fail?

`ReplicationBurn` now also reads by quorum. Each bug was planted alone, on 75 runs of three voters, five voters, and groups that grow and shrink. None fails without a bug.

| Planted bug | Seeds with a stale read, by reading server |
|---|--:|
| Only the terms of two logs are compared | 71 |
| An answer to an earlier round counts | 70 |
| Unapplied entries are ignored | 62 |
| Any two voters are a quorum | 36 |
| A voter behind its gate answers | 3 |

`LeaderlessReadsTest` cuts the leader off in the instant after a commit. It fails on three, four and five servers if the reading in doubt is shown, or if a registration in doubt is ignored.

The whole system passed burn seeds 10,004,101 to 10,004,112 and 20,004,101 to 20,004,108, on one to nine servers, with 857 faults.

## Do leases still earn their place?

We kept them, by argument from earlier figures and with no new measurement. They are no longer needed to stay available, and they have a price: a failed holder stops its shards' writes for 350 ms, and promises 2 and 5 rest on clocks.
But without them every search needs a round, which [cost 28 µs and most of the p99](consistent-reads.md#leases-after-all). A quorum read is no cheaper, since it asks every voter and not one. A lease also gained a use: its holder can answer around a reading in doubt without asking anyone, even while its own loop is stalled.
