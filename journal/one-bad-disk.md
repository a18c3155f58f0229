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

## Cost and limits

- Two more threads, and one more for each core, started when needed. A change of members beside a slow disk takes several of its fsyncs.
- A group of three whose longest log is on the full disk still waits for it, as it would for a dead server.
- A voter that takes in less than the group writes (256 kB for each round trip through its disk) still holds up a change of members until the load eases.
- `status` does not name a disk that is only slow.
