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
A server whose only fork is a finalizing at that epoch judges it like any later recovery. If it is void, the survivor stops. Otherwise the server sets its data aside if it was named as lost. At first it did so even if it was not, which [lost data](stale-survivor-takes-moved-cluster.md).

**The same gap at version 9.** A review pointed out that a survivor can die after it has the version and before it has the fork. Its recovery then adds a fork beside the lost servers' one, and a seeded test showed two histories.
Every recovery now records the epoch that it went on from, so the same rule covers it, and any later note of a second voter that a survivor has missed.

**Cost.** Two stored fields and one in frames.

**Since 0.5.0** a recovery from such a server is refused, as it is a minority, and [the record is deleted](../sparing-one-holder.md#what-became-of-rival-histories). If an earlier release left two such histories, neither discards anything, and the operator empties one side.

**Test.** `MissedFinalizingTest`
