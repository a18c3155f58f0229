# A server whose disk failed kept its seats

**How it showed.** One follower's disk was full. An hour later its leader was killed and started at once, and their groups had no leader ten minutes on, with two sound replicas running.

**Cause.** The broken server answered pulses, so it was never dropped or replaced. But it did not vote, and its answer to the restart gate waited for its disk.

**Fix.** Every message says whether its sender can store. One that cannot is not caught up, is dropped after 5 s as a silent one is, and is not taken back until it can; the balancer gives its place to another server. It still counts toward its leader's majority, so
reads go on when most disks are full.

Dropping is not enough, since a disk may be found full only by the election that needs it. So a stalled replica answers the gate at once, from memory. That is the answer that it would have sent later, and the gate still needs every member. We did not give its
*durable* position instead: a stalled leader can still commit what it holds in memory. If only the stalled replica has the last entry, the group waits for that disk, as before.

**Tests.** `FailedDiskTest` failed 4 of 4 before. `StoppedDiskTest`'s restart fails for a full, a failing and a hung disk with only the immediate answer taken out.

**Checked.** An independent check ran 54 seeds with a full, failing or hung disk, followed within 20 s by a restart of that server, another or all. Nothing broke. On three real servers with one full disk, the others' groups now go on after a kill.

**Cost.** A disk that is full for over 5 s loses its replicas to other servers, where there are any, and is filled again by the balancer later.
