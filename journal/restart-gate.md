# The restart gate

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

## Must it wait so often?

About 40% of the whole-system seeds need a forced recovery. We sorted the 258 first steps of 340 seeds by what happened beside the
destruction of a server. In each, another server had stopped before the repair was done:

| The other server stopped | Steps |
|---|---|
| Before, and was not back, or only just | 89 |
| Within 1 s | 76 |
| Within 5 s | 33 |
| Within 35 s, most of which is the wait before a server counts as dead | 55 |
| Later; in the four that we read, a cut or a full disk had held up the repair | 5 |

All of these must wait. The third replica may have been cut off while the other two committed, and the one that restarted may
be back on an old disk; from inside, that looks the same as a good one. Only the operator knows that the silent server is
destroyed. We considered three ways round, and built none:

- **Drop a silent voter after a few seconds.** Two voters need only each other to restart. It would spare at most the fourth row, and every
  ordinary restart would then copy all of a server's replicas anew.
- **Record in the map whenever a group commits without one replica.** Raft does that with nearly every entry, so it would mean waiting
  for all three, and the map on the path of every failover.
- **A mark of a clean stop,** known to the others, would prove a disk current. It does nothing for a crash, which is all that a burn has.

## What is left

- One replica dead and another restarted means no leader until the dead one returns or the operator recovers.
- A replica that has just been promoted can get entries from before its promotion without the promotion itself, if they
  fill a whole message. If the leader then loses power before its own fsync, the bar is on a learner again, and the
  group waits for the operator. No seed has shown it.
