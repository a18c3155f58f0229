# A recovery could not finish on a server that was being drained

**How it showed.** Seeds 20066 and 30080 of `RandomDisastersTest` lost three servers of four, while the fourth was being drained. Every run of `recover` failed with "the request was given up", and the cluster stayed closed.

**Cause.** A group with no replica left is replaced by an empty one, and no new group is put on a draining server.

**Fix.** A recovery calls off the drains if every server that answers has one. That was [widened later](recovery-keeps-one-copy.md).

**Test.** `RecoveryStateTest.shouldGoOnFromASurvivorThatWasBeingDrained`, which fails without the fix. Both seeds now pass.

**Checked.** In an independent check's [40 seeds of two recoveries](second-recovery-forgets-loss.md), each survivor was being drained with a chance of two in three. Every recovery finished at its first run.

**Cost.** The operator must drain that server again.
