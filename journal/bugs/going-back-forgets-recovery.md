# Going back to 0.3.0 made a cluster forget its recovery

**Found by** an independent check of the operator's tools, on real processes, with `lab/bugs/recovery/going_back_forgets_recovery.py`.

**How it showed.** This release recovers from a server that [had missed finalizing](recovery-after-missed-finalize.md). The cluster then runs 0.3.0 for a while, and is upgraded again. A lost server that returns keeps its data, and a new server that joins it stops all the others.

**Cause.** The recovery's record was only in the `server` file, from which 0.3.0 drops it, and in one log entry, which the next snapshot covers.

**Fix.** Within a second, the metadata's leader also writes the record into the cluster's entry, as an ordinary change. Release 0.3.0 applies that like any other, and keeps the field although it does not know it. Every server takes the record back from there.
Putting it there when the recovery's own entry is applied would leave no gap, but 0.3.0 would apply that entry differently.

**Cost.** One more stored field, which is written before cluster version 9, and one more change of the metadata after such a recovery.

**Tests.** The script was deleted with [the recovery from a minority](../rescue.md), and is in 3c08a826. There is also `MissedFinalizingTest.shouldWriteThemOffThoughTheSurvivorHasLostItsServerFileAndItsLogHasMovedOn`.
