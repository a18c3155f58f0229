# A recovery from a server that had missed finalizing left two histories

**How it showed.** An independent check of the operator's tools found it (`lab/bugs/recovery/recovery_after_missed_finalize_splits_cluster.py`). A returning lost server kept its data, a new server joined that one, and the recovered server then stopped. [Naming histories](../naming-histories.md) had caused it.

**Cause.** Finalizing adds the first fork. The survivor had none, and at version 8 its recovery adds none. So the two were rivals.

**Fix.** A server gives way to one without forks that has written it off, as in 0.3.0. It does not if it has since replaced the token, made a recovery itself, or removed or written off that server.

| Option | Why not |
|---|---|
| Let a recovery at version 8 add a fork | 0.3.0 would apply that entry differently, and going back is still allowed. |
| Keep that fork only in the `server` file | A lost server that rejoined on 0.3.0 could never show it. |
| Add the first fork only once every server has version 9 | One dead server would switch off all that the forks guard. |

Such a recovery does not say which token it had. So a token that was replaced before finalizing is judged as in 0.3.0, and one that was replaced afterwards leaves two histories even if the operator used credentials.

**Test.** `MissedFinalizingTest.shouldWriteTheLostServersOff` fails without the fix.
