# The restart gate

This is the gate of groups of three. Its claim below that four answers of five suffice was wrong: [five voters](five-voters.md) has the lost write and the cure.

## The problem

Raft assumes that a disk never forgets. Ours may be wiped, damaged or put back from an old copy, and an old copy looks
healthy. If B acknowledges a write while C is down, then returns from an old disk while A is down, B and C elect a
leader that lacks the write. With the gate switched off, 205 of 300 seeds of `BurnTest` fail.

## Two rules became one

The plan had two modes. With a live leader, wait for a barrier that was confirmed without the restarted replica. When a
majority has restarted, gather all members and vote for the most complete log. Both find the same thing: a term and a
log position that are at least as high as whatever was forgotten. We call it the bar. A replica votes as if its log
reached the bar, and is a full member once it does. A restart of everything is then no special case, since the most
complete log is at everyone's bar.

Every replica starts behind the gate, even a new one. That made three more problems vanish:

- **A late create** makes an empty replica, which is the oldest possible disk. It needs no boot id and no tombstone.
- **A wiped or damaged server** is the same again.
- **A torn tail or real damage** hardly matters for safety. We tell them apart only to notice that a majority, or the
  only replica, has lost data, which must wait for the operator.

The barrier is the leader's *last* index, not its commit index. An acknowledgement from before the restart can still be
in flight, and commit an entry after the gate has opened.

## Repair in place, not under a new id

MicroRaft's leader never lowers what it believes a follower to hold, so the plan was to rejoin under a new endpoint id:
add a learner, remove the old id, promote. That takes three membership changes for each group on the disk, passes through
two voters, and cannot work at all when the bad disk is one of two voters. We did not build it. The leader forgets the
follower's match index when it rejects an append, which is two calls to public classes under `io.microraft.impl`. It is
safe because a commit index never falls and the gate holds back the follower's vote. New ids remain for a server that
leaves a group and returns. The cost is that we are tied to MicroRaft 0.9.

## Old memberships

{A,B,C} has become {A,D,E}, and A, B and C return with disks that agree on the old one. We looked for a rule that needs no
map. Since a removal commits only on both remaining voters, each old member knows of the next, and following that chain
does reach the latest membership. It breaks when an *ex*-member's disk is old too, which the fault model allows. So the
caller names witnesses, and all but one must answer. Without them 5 of 300 seeds fail.

## What the simulation found

| Seeds | Fault | Fix |
|---|---|---|
| 22, 32 | A leader sent an entry to a learner, then lost its own copy with the power. The learner's log set the bar, and a learner cannot stand. | Learners get committed entries only. |
| 554 | The most complete log was in an earlier term than the others' bar, and its pre-votes were dropped, so it never learnt the term. | Pre-votes are answered in any term, and a refusal's term is adopted, which MicroRaft does not do. |
| A profile | Two closed replicas asked each other back without end while their answers waited for a full disk. | Ask back once a tick. |

The whole-system seeds found two more, both with a server that never returns, which `BurnTest` does not have. Raft does
not store its commit index, so after a restart the last change of members looked open again, and if it was a removal the
gate waited for ever for the server that had left. A replica now records each change that it sees committed.

In the other, a voter died 50 ms before a healthy one was removed, while it still counted as
caught up, which left two voters with one dead. The leader did not step down either, because MicroRaft counts a learner's
replies toward its majority, so the operator's recovery was refused. Now the voter that stays must store a fresh entry
just before the removal, and we count the majority ourselves. A window of one round trip remains.

Three of 10,000 whole-system seeds (4999, 5695, 8059) then found a dead learner: a move that had been overtaken added it, and
every server stopped before the leader gave it up. The gate waited for it for ever. Beside three voters a learner cannot
have been promoted unseen, so the gate now asks for one only beside fewer.

None of these lost data; each left a group without a leader or wasted CPU. By reading we also found that MicroRaft makes
a lone founder leader inside `start()`, before any gate can act. Every group now begins from an empty snapshot at index 1,
which avoids that path.

## Can the tests fail?

Each bug was planted alone, and run on seeds 1 to 300 of 120 s.

| Planted bug | Seeds that fail |
|---|---|
| No gate | 205 |
| Votes for a log below the bar | 14 |
| No witnesses | 5 |
| A follower replies before its fsync | 3 |
| The leader counts its own log before its fsync | 0 |
| The bar's term is not adopted | 0 |
| The leader confirms reads alone | 148 |
| A follower reads before it has applied | 294 |

The gate hides most fsync bugs: a replica that loses an acknowledged tail is only another old disk. The two that no seed
caught now have a test each, `aWriteWaitsForTheFsyncOfEachServerInItsMajority` and
`anOldDiskLearnsTheTermThatItForgotBeforeItTakesEntries`.

## One server dead, and another restarted

The gate asks every voter, so a server that had been dead for an hour still made a clean restart wait for the operator. A leader
now drops a voter that has been silent for 5 s, by an ordinary committed removal, and never goes below two.

We first meant to demote it to a learner. But a learner beside two voters can be promoted without one of them knowing, so the gate
must ask it, and nothing is gained. That would have needed a third state, with a committed step between it and a learner. A removal
is that state already. All that was missing is that the replica keeps its log until the group has three voters again, and takes its
new seat with it. For the same reason a server must now answer before it is added as a learner.

How soon? The same 300 burn seeds, once each, all passing:

| Dropped after | Forced recoveries | Seeds with one |
|---|--:|--:|
| Never | 212 | 36% |
| 9 s | 186 | 35% |
| **5 s** | 177 | 34% |
| 1.6 s | 162 | 33% |

We had feared that dropping early would cost more than it saves, when the silent server returns just as another is lost. In the
burn it does not. We still chose 5 s: a stall of two seconds is not rare on a busy server, each drop and return reloads the replica,
and 5 s leaves room for an election within the 10 s that we promise.

## A move through four voters

A move used to remove first, because MicroRaft commits on two of four. Its elections need three, so that is safe while there are four,
but two of the next three can elect a leader that lacks such a commit. Removing first left two voters, and one death then stranded
the group. Now MicroRaft is shown a fifth voter that never answers whenever there are four, and needs three for everything.

Three rules that three voters had made true for nothing came with it. All were found by reasoning, not by a seed:

- A leader and a voter whose promotion is uncommitted confirm no read, since the other two can still elect without them.
- The gate does not ask a learner of three voters, so a learner hears of its promotion only once two of the three hold it.
- A leader of four does not vouch for a restarted replica. One confirmation leaves out a voter, who may be a candidate holding the
  vote that was forgotten.

## What would end the waiting

The aim was to halve the share of burn seeds that need the operator, and dropping a voter does not come near it. The burn makes its faults
overlap: two gaps in three are under a second. When a server is destroyed and another restarts within that second, the two may have
committed without the third, and the one that restarted may be back on an old disk. From inside that looks the same as a good one.
No timeout helps, only more copies of the log or a weaker gate. The 360 first steps of 640 seeds, by what else happened:

| Beside the destruction of a server | Steps |
|---|--:|
| All servers were down, or stopped within 6 s | 152 |
| One other stopped within 6 s, before or after | 169 |
| Another had been down for longer | 4 |
| Another stopped later; in six of the seven that we read, a pause, a suspend or a slow or full disk came between | 24 |
| None stopped; in most that we read, a server had been dropped while cut off or paused. This is the price of dropping. | 11 |

| Way | Ends | Costs | |
|---|---|---|---|
| Five replicas | Any one loss beside any restarts, a power cut included: four answers include a good disk of every majority | Five servers. Two thirds more heap, disk and applying, and twice the leader's traffic. A follower's read needs two round trips, since it and the leader are no majority. | Not built |
| Three replicas and two log-only witnesses | The same | Five servers. Twice the leader's traffic, two thirds more log writes, under 2 MB of heap a witness, and the same slower reads. MicroRaft has no such role: a witness with the only latest log must lead without a machine, and may not cut its log past what a full replica holds. | Not built; the way to go if this matters |
| Record in the map each time a group commits without a replica | One loss beside one restart, but not for the map itself | Writes wait for the slowest of three, and the map is on the path of every failover | Not built |
| Peers remember how far each disk had got | Nearly all | A copy taken in the last moment before a crash would pass for current | Refused: a weaker gate |
| A mark of a clean stop, or one in shared memory | Restarts without a loss of power | Nothing for a power cut, and containers lose the memory | Not built |

None of them helps a cluster of three servers.

### Why three replicas cannot reach 17%

We looked again, hoping that a replica which never stopped could speak for one that did. It cannot. Take a group on A, B and C, and two runs.

1. A is destroyed. B stops, and later starts on its own good disk. C has every write.
2. At the same two moments, A is only cut off from C, and then B is. A and B acknowledge a write. A stops, and B starts on a copy of its
   disk from before that write.

The second run is within the fault model, and there only A has the write. B, C and every other server see the same messages and the same disks in both.
So a gate that waits in the second run waits in the first. The runs differ for C only if B is back sooner than A and B could have
committed without it, or if someone outside the group had to be told first.

- **Leases do not change that.** While C holds one, nothing commits without it, but that is 350 ms, and a restart takes longer.
- **Dropping A first** ends it, if B lives long enough to help. That is what we do.
- **Telling someone outside** is the witness. A leader would note on two other servers that it goes on without C, before it counts another
  acknowledgement; the same for an election that C has not heard of. On their disks, the note makes "one bad disk among three" into "one among
  five", which is a stronger assumption than today's. In their memory it assumes nothing new, and is lost whenever they restart too. Either way a
  group with two good replicas stops when its witnesses are away, and the witnesses need a membership protocol of their own.

A seed's plan is drawn before it runs, so the floors can be counted without running it. Of 20,000 plans, 48% destroy a server. These are the
shares in which, at that moment or soon after, others are stopped:

| Stopped | At that moment | Within 0.1 s | 1.6 s | 6 s |
|---|--:|--:|--:|--:|
| Any machine: three replicas wait | 19.5% | 26.9% | 31.5% | 35.2% |
| Every server: witnesses in memory wait too | 9.5% | 11.5% | 13.2% | 16.4% |
| Every server, by a power cut | 6.4% | 7.6% | 8.5% | 11.5% |

The first row is a little high, since the stopped machine is sometimes a gateway or the destroyed server: it gives 35% where we measure 34%, and 31.5% where
dropping after 1.6 s measured 33%. No leader can find a death and commit a removal in 0.1 s, so **three replicas have a floor of about a quarter**,
and dropping at once would buy that with a reload after every stall. Witnesses in memory would come to 16% plus the groups that had a laggard, which is the
target at best. Only five disks get well under it. We built neither: both add a protocol to the one place where a mistake loses data, for
clusters of five or more, against two failures within seconds. The burn's share says how hard the burn is, more than how often a city would call its operator.

The count predicts each batch well, which says that nearly nothing else needs the operator:

| Seeds | Build | Pass | Counted from the plans, within 6 s | Measured |
|---|---|--:|--:|--:|
| 5100001..5100080 | The first with leases | 80 | | 29% |
| 5200001..5200300 | With the rebuilt query path | 300 | 37% | 36% |
| 5300001..5300350 | Near 87e73b7 | 350 | 37% | 37% |
| 5400001..5400700 | The same | 698 | 35% | 34% |
| 5500001..5500570 | 1cc25db, which mends those two | 570 | 32% | 33% |
| 5600001..5600500 | 5afd523 | 500 | 40% | 39% |

## What the later seeds found

| Seeds | Fault |
|---|---|
| 17 of 640 | A wiped server was given a shard before the map, and halted when it looked up the kind. |
| 100097, 101309 | A backward step of the wall clock hid a suspend. |
| 101055 | A new reason for failure was clamped to "will never work" on its way between servers. |
| 100152 | Status left out the server that a group was moving to, so the simulated operator did not see what it waited for. |
| 5400036, 5400105 | One of two voters came back on a disk so old that it held an earlier seat. The other repaired only a missing replica, so the group waited for ever. |
| 70016 | After a forced recovery in the middle of a move, the next step kept the destroyed server. |

The passing batches ran on an unlanded forerunner of 9640873 (300 seeds), 5ea2cc1 less a lint fix (400), d7bdc35 (300), 42c82a0 (900) and 94f51c0 (400). The restart figures are of the
second of those and of 94f51c0.

## What is left

- A second failure within 5 s of the first ([but for an orderly stop](bugs/dead-then-restart.md)), or a power cut after which one machine does not boot, waits for that machine or the operator.
- A group that has dropped a voter needs both of the others, even once the third is back, until it has been promoted again.
