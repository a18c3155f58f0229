# Consistent reads

A reading's number may never go back for a client, whichever server it asks. So every query first confirms that its
replica has applied all that was committed before the query began. That is about 20,000 confirmations a second on each
server, and each adds to a latency whose whole budget is 10 ms at p99.

## The options

| | Leader | Follower | Needs |
|---|---|---|---|
| MicroRaft's read index | 1 round trip | 2 round trips | Its quorum also counts rejected appends, and waits behind a follower's fsync |
| A leader lease | None | 1 round trip | Clocks, and a promise from followers not to vote for a while |
| **The question as testimony** | 1 round trip | 1 round trip | At most three voters |

Only the third was built; the choice was by argument, not measurement. With three voters, the leader and any one follower
are a majority. A follower that asks for the commit index has just shown that it is still in the leader's term, so the
leader needs nobody else and answers at once. A leader asks both followers and takes the first answer.

We expected to need the lease. But two thirds of reads are on followers, where it saves nothing over this, so it would
not move the p99. And it costs failover time: followers must sit out the lease even when the leader's connection has been
reset, where now they elect at once. It would also need rules for handovers and restarts. As built, reads depend on no clock.

The answer carries the commit index, and the follower applies up to it at once if it holds that entry. That is also why
leaders need not announce commits (see replication-and-storage.md).

A token held by the client was not built. The promise covers plain `curl`, which holds none, so it could only be a second
path beside this one.

## Batching

All callers of a group share one future until the next round, and the rounds of all groups on a loop share a frame for
each server. A loop begins rounds at most once in a set gap; a call after a quiet spell goes at once. Measured with three
servers of four loops in one process, 130 groups, 60,000 reads and 1,300 writes a second in all, on a shared machine:

| Gap | Load average | Cores in all | Read p50 | Read p99 |
|---|---|---|---|---|
| None | 45 | 3.8 | 0.26 ms | 3.1 ms |
| 1 ms | 34 | 3.3 | 0.77 ms | 2.9 ms |
| 1 ms, four earlier runs | 65 to 69 | 2.1 to 2.6 | 0.9 to 1.1 ms | 4.3 to 12.3 ms |
| 2 ms | 48 | 1.6 | 1.44 ms | 7.2 ms |

The writes alone take 0.7 to 1.2 cores. The neighbours' load moves these figures as much as the gap does, so they only
show the direction. The first run of a cold process had a p99 of 42 ms. Over half of the CPU is system calls and wake-ups,
which grow with frames, not reads.

## Around a change of leader

Failing at once whenever there is no leader would have made every handover cost some incomplete answers. A round now
waits 50 ms for a new leader and is asked again, so a handover fails no read. A follower whose leader has been silent
for three ticks fails reads at once, before the election begins.

## One round for the whole server

The rounds later left the groups' loops for the loop that has the connections: see query-path.md.

## Leases after all

Once the rest of a query was cheap, its round was 28 µs of 130 and most of its p99. A lease for the leader alone does nothing for two reads in three, so every
replica needs one. Some reads must still wait (Chandra, Hadzilacos and Toueg, "An Algorithm for Replicated Objects with Efficient Reads", 2016): between showing
the old reading everywhere and the new one everywhere, each replica has a spell in which it cannot know which the others show. The choice is what marks that spell.

| | A read waits while | Needs | |
|---|---|---|---|
| Closed timestamps | An entry's moment is within the clocks' uncertainty | A bound on the offset between clocks, kept up by round trips, and every write delayed by the worst lag that we tolerate | Not built: it is a lease too, and delays every reading |
| Quorum leases, by shard | Any entry is logged and not applied | Commits wait for all holders | A busy shard has 40 entries a second, so over a tenth of reads would wait |
| **Quorum leases, by place** | Such an entry brings the outcome of a sensor in the query's area | The same, and a second parse of small entries | Built |

A read that cannot use the lease takes a round as before, so there is no new way to wait, and no new way to fail.

- **A lease is a round that lasts** 300 ms from its question. All are renewed on one 200 ms tick, in one frame for each peer, and only while queries come.
- **The commit index is what waits,** not the applying. So snapshots, results, acknowledgements and splits need no rule of their own. MicroRaft cannot hold a commit back,
  so we count the majority ourselves.
- **Nothing is stored, and no vote carries a promise.** We first had voters tell the candidate of their grants. That fails once a holder has been removed, since two others can
  then elect without either party. A new leader simply takes every member for a holder until it answers or 350 ms have passed. That also covers restarts and old disks.
- **A kill would then have stalled reads for 350 ms,** where they were whole at once. But the dead leader made every entry in the new leader's log, so it has logged them all, and
  the term can begin without it. Only the next write waits.
- **Holders are told of each commit,** which we had stopped doing. Without it an entry stays unapplied until the next, and a third of reads in a busy place would be touched. The notice needs no reply.
- **A slow follower** would hold every write back, and go on renewing from its network thread. One that lacks an entry for 150 ms is refused for 2 s.
- **Promises 2 and 5 now rest on clocks,** as 1 and 3 did. A suspend ends the lease by the same sign that ends a verification.

### What it costs

One group in the simulation, read on every replica, before (a399916) and after. The median and the worst of 100 seeds, in ms from the event:

| | A follower reads again, before and after | The next write is saved, before | After |
|---|--:|--:|--:|
| Nothing | | 2.0, 2.9 | 2.6, 3.3 |
| A handover | 8 at worst | 8.6, 11 | 8.7, 11 |
| The leader is killed | 12, 136 | 15, 138 | 359, 483 |
| The leader pauses | 852, 1,012 | 856, 1,016 | 1,200, 1,362 |
| A follower is killed or pauses | At once | 2.4, 3.2 | 260, 350 |

So reads lose nothing, and a shard's probes stop for a third of a second whenever one of its servers does. A move costs the same once, since the member that leaves is told nothing more.

### Can the tests fail?

`ReplicationBurn` now reads every replica under its lease at the instant that any of them applies a command, and has suspends among its faults. Each bug was planted alone,
on 300 new seeds, of which none fails without one.

| Planted bug | Seeds that fail |
|---|--:|
| Unapplied entries are ignored | 300 |
| A commit does not wait for holders | 299 |
| A lease is honoured for 200 ms | 292 |
| A suspend goes unnoticed | 101 |
| A lease begins before its round is applied | 60 |
| A lease outlives its term | 34 |
| A new leader does not wait | 24 |
| A removed member's lease is forgotten | 12 |
| The last leader is taken to hold the new term's entries too | 3 |
| Every member is taken to hold the last term's entries | 0 |

The last needs an election within 300 ms of a follower's falling silent, with an entry pending and the old leader voting, which a handover rules out. We could not make it happen.

The whole-system checker catches a lease that never ends. It did not catch an overlooked place, even in a drill with 100 queries a second and cuts of 10 ms: its town has too few
readings for a client to land on two servers within one commit. `TouchedPlacesTest` covers that part instead. The [outside check](outside-check.md) found no fault on separate machines. It needed a run aimed at holders to catch a commit that does not wait,
and it too missed the overlooked place.

Of 5,000 further seeds, two failed for an older reason. A server whose list of peers was damaged, and could not be rewritten on a failing disk, met a second unreadable file and
refused to start, believing that it held the only copy. It now goes by its seeds when it has no list.
