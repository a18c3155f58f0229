# A recovery from a server that had missed finalizing left two histories

**How it showed.** An independent check of the operator's tools found it (`lab/bugs/recovery/recovery_after_missed_finalize_splits_cluster.py`). A returning lost server kept its data, a new server joined that one, and the recovered server then stopped. [Naming histories](../naming-histories.md) had caused it.

**Cause.** Finalizing adds the first fork. The survivor had none, and at version 8 its recovery adds none. So the two were rivals.

**A fix that was undone.** A server gave way to one without forks that had written it off, as in 0.3.0, unless it had since replaced the token, made a recovery, or removed that server. The script held.
But a token that was replaced before finalizing then [made a healthy cluster discard its data](replaced-token-takes-upgraded-cluster.md), which is worse.

| Option | Why not |
|---|---|
| Let a recovery at version 8 add a fork | 0.3.0 would apply that entry differently, and going back is still allowed. |
| Keep that fork only in the `server` file | A lost server that rejoined on 0.3.0 could never show it. |
| Add the first fork only once every server has version 9 | One dead server would switch off all that the forks guard. |

**Fix.** The outset carries the recovery in a field that 0.3.0 ignores, and that changes nothing in the metadata. Each server that applies it keeps it in its `server` file, with the epoch that it went on from, and passes it on in frames.
A server whose only fork is a finalizing at that epoch judges it like any later recovery. If it is void, the survivor stops. Otherwise the server sets its data aside, even if it was not named as lost, since its cluster version was given up.

**Cost.** Two stored fields and one in frames. A recovery that 0.3.0 ran leaves no such record, so the operator must still empty one side after it.

**Test.** `MissedFinalizingTest`
