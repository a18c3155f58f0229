# One bad disk costs no more than one dead server

**The problem.** Independent checks showed four ways in which a server with a bad disk did more harm than a dead one. In three, killing it or stopping the load was the cure.
Such a server still answers, so every rule that asked "is it silent?" waited for it.

## A full disk with the longest log

[The bug](bugs/full-disk-blocks-restart.md). Only the chosen option was built.

| Option | Verdict |
|---|---|
| A stalled replica answers no survey | A group of three needs every answer, so any restart beside a full disk would stop it. |
| Count its answer, but leave its log out of the bar | Unsafe: it may hold the only good copy of a write that an old disk has forgotten. |
| Let it lead, or send its entries without leading | It cannot store its own vote, and the second way is a new protocol that needs a new proof. It would also help a group of three. |
| Drop its answer in later surveys, if that could not lower the bar | **Chosen.** The network may drop any message, so the gate's argument and model stand unchanged. No format changes. |

We expected a very slow disk to block an election in the same way. With fsyncs of 1 to 2 s in the simulation it did not, even before the fix.

## A slow disk

[The bug](bugs/slow-disk-blocks-repairs.md). One test, "caught up within 0.6 s", decided both who may take over the lead and who may vote in the next configuration.

| Option | Verdict |
|---|---|
| Drop a slow voter like a silent one | It would be added again at once, and a drain from four servers needs it. Not built. |
| Change members without it | The gate needs three of the new voters to know the change, and a group of three has no more. Not built. |
| Loosen "caught up" for all uses | Leaders would hand over to the slow disk. Not built. |
| A second test with no time in it: appends to the voter carry all that is committed, it has stored one of those, and it answers | **Chosen.** The fresh entry that precedes a change still proves that the voter is current. The wait for that proof rose from 3 s to a minute for such voters. |

With fsyncs of up to 0.7, 3 and 8 s, all 15 cases of `SlowDiskTest` now end.

## A hung disk

[The bug](bugs/hung-disk-swallows-writes.md). A deadline on the wait for a thread would have turned hangs into errors, for requests that need no disk. So work on files has its own threads instead.

A server whose disk takes no writes fails `/readyz`. Taken alone, that rule would remove every server from the load balancer when all disks fill, though searches still work.
The metadata cannot record that state, since it cannot be written then. So a server goes by the flag in its peers' Raft messages, and stays in service if another has the same trouble.

## Elections beside a slow disk

[The bug](bugs/slow-disk-beside-dead-server.md). These are seconds until all ten groups of `SlowVoteTest` have a leader, for fsyncs of up to 0.5, 2 and 8 s. A dash means over 300 s.

| Rule | One of three dies | Power cut, the slow disk has the longest log | Power cut, all five disks slow |
|---|---|---|---|
| A timer that doubles up to 6.4 s, as in 0.3.0 | 4.8, 19, - | 4.2, 25, - | 70, -, - |
| Only a pre-vote ends an election, and none is answered before the vote is durable | 3.1, 12, 45 | 1.8, 8.5, 32 | 54, 162, - |
| A candidate whose fsyncs take over 0.5 s also announces itself | 3.1, 12, 45 | 1.8, 8.5, 14 | 54, 46, 151 |
| **Chosen:** it does so from 25 ms, and only voters whose disks are about as slow wait for it | 3.1, 12, 45 | 1.8, 8.5, 14 | 9.3, 46, 151 |

A longer timer was not built: it would slow every split vote on quick disks, and would not stop a voter from deposing the candidate that it had just elected.
The limit of 0.5 s was a wrong guess. Votes split as soon as storing one takes longer than the 100 ms between the voters' turns.
What is left after a death is one vote and one entry, each of up to four fsyncs. The second fsync of a block stays, since it tells a damaged block from a torn one.

## Copying entries without a leader

[The bug](bugs/full-disk-among-three.md). We had put this off as a new protocol that needs a new proof. The proof is short. Raft's elections rest on two facts: each log is a prefix of the log of the leader of its last term,
and a voter's log never becomes less complete than an entry that was committed with its help. A voter that replaces its log with a more complete prefix of another member's keeps both. It acknowledges nothing, so nothing commits until a leader is elected in the usual way.
The Spin model does not have this step.

MicroRaft takes entries only from a leader. So the voter writes a checkpoint with the longer log, and starts its replica again from that, as it does after a distant snapshot.

None of the new messages needs a cluster version. A server of 0.3.0 ignores them, and behaves as it did.

## Cost and limits

- Two more threads, and one more for each core, started when needed. A change of members beside a slow disk takes several of its fsyncs.
- A split vote costs one more round trip, for the pre-vote. Leaders stay unbalanced beside a slow disk.
- A voter that takes in less than its groups write ([8 MB for each block](bugs/outrun-voter.md) of its log) still holds up a change of members until the load eases.
- `status` does not name a disk that is only slow.
