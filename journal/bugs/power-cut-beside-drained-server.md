# A power cut beside a drained server and a dead one needs the operator (open)

**Found by** an independent check of replication, on real servers.

**How it showed.** One server of five was drained, so the metadata had four voters. After a power cut one voter stayed dead, and nothing had a leader until `servers recover`. A plain cluster of four goes on by itself. Nothing is lost.

**Cause.** [Sparing a holder](../sparing-one-holder.md) needs the whole replicas, less one that may be an old copy, to be on half of all servers. The drained server counts among all servers, and has no replica.

**What we tried.** We left draining servers out of that count, and the cluster lost four acknowledged writes. A drained server can make up the majority of a forced recovery, and stores nothing before the takeover.
So two voters and the drained server recover, the new leader dies at once, and the other of the two is put back from a copy. The servers that then answer look exactly like those of this bug.
`RecoveryInPlaceTest.shouldLoseNoWriteIfADrainedServerMadeUpTheMajority` fails with that change, which we took out again.

**What could work.** Every survivor stores a note with its epoch before the takeover. A server that answers from its own folder with no such note could then count like a whole replica.
A note needs no end, since a stale one only brings today's wait back. It needs a new file and a new cluster version, and a proof that covers a recovery by a server that had missed the finalizing. We did not build it.

**To avoid it,** remove a server once it is drained.

**Test.** `ControlSeatsTest.shouldGoOnByItselfAfterAPowerCutBesideADrainedServerAndADeadOne` is expected to fail.
