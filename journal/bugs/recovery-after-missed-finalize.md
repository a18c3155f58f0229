# A recovery from a server that had missed finalizing leaves two histories (open)

**How it showed.** An independent check of the operator's tools found it (`lab/bugs/recovery/recovery_after_missed_finalize_splits_cluster.py`). A returning lost server kept its data, a new server joined that one, and the recovered server then stopped. [Naming histories](../naming-histories.md) had caused it.

**Cause.** Finalizing adds the first fork. The survivor had none, and at version 8 its recovery adds none. So the two were rivals.

**A fix that was undone.** A server gave way to one without forks that had written it off, as in 0.3.0, unless it had since replaced the token, made a recovery, or removed that server. The script held.
But a token that was replaced before finalizing then [made a healthy cluster discard its data](replaced-token-takes-upgraded-cluster.md), which is worse. As it is, nothing is lost, and `status` tells the operator to empty one side.

| Option | Why not |
|---|---|
| Let a recovery at version 8 add a fork | 0.3.0 would apply that entry differently, and going back is still allowed. |
| Keep that fork only in the `server` file | A lost server that rejoined on 0.3.0 could never show it. |
| Add the first fork only once every server has version 9 | One dead server would switch off all that the forks guard. |

What is left to try: the survivor runs the new release, so it could keep what its recovery rested on outside the log, and show that in its notices.

**Test.** `MissedFinalizingTest.shouldWriteTheLostServersOff` is expected to fail.
