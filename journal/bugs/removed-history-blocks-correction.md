# A removed history made its correction count for nothing

**Found by** an independent check of the fixes, with `lab/bugs/recovery/removed_history_blocks_corrected_one.py`.

**How it showed.** A dock with a wrong history was removed and registered again. The import of the corrected history, with the same times, succeeded, and the dock stayed unchecked.

**Cause.** The tombstone keeps the history's end for the order of readings. A history with the same end and another value counted as a repeat.

**Fix.** A history replaces one with the same end whose readings the shard no longer has. Dropping the end from the tombstone was tried first, and failed `TrueOrderTest`: a delayed, older reading became the evidence.

**Test.** `ReadingOrderTest.aHistoryThatWasRemovedWithItsSensorGivesWayToACorrectedOne`.

**Limits.** A push or a history from before the removed history's end is still dropped, since nothing tells it from a delayed one. The sensor is unchecked until its next reading. The script's second dock shows this, so the script still fails.
