# The old cluster answered, and lost writes

**Found by** an independent check of recovery.

**How it showed.** Three of four servers were lost, and booted after the recovery while the survivor was away. They gave a complete answer without a saved sensor, lowered a `seq`, and acknowledged a write that was later set aside. `lab/bugs/recovery/old_cluster_loses_writes.py` shows it.

**Cause.** Since [control seats](../control-seats.md), only clusters of up to three waited for a possible survivor.

**Fix.** Every cluster waits again. See [the wait for holders](../waiting-for-holders.md).

**Test.** The three former expected failures in `ReturningLostServerTest` and `WipedSurvivorTest`. `RandomDisastersTest` again holds every answer and write to one history.
