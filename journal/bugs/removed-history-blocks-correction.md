# A removed history made its correction count for nothing

**Found by** an independent check of the fixes, with `lab/bugs/recovery/removed_history_blocks_corrected_one.py`.

**How it showed.** A dock with a wrong history was removed and registered again. The import of the corrected history, with the same times, succeeded, and the dock stayed unchecked.

**Cause.** The tombstone keeps the history's end for the order of readings. A history with the same end and another value counted as a repeat.

**Fix.** A history replaces one with the same end whose readings the shard no longer has. Dropping the end from the tombstone was tried first, and failed `TrueOrderTest`: a delayed, older reading became the evidence.

**Test.** `ReadingOrderTest.aHistoryThatWasRemovedWithItsSensorGivesWayToACorrectedOne`.

**Without a removal.** Another check imported a file again in the right unit, and the gauges stayed on the wrong value (`lab/bugs/labels/corrected_history_keeps_wrong_value.py`). So the rule is now wider: a history replaces one with the same end and another value, readings and all.
`ReadingOrderTest.aHistoryGivesWayToItsCorrectionButALaterPushDoesNot` holds that.

**Where the script was wrong.** It also wanted a push from before the removed history's end to count. Take a true history, a removal by mistake, and a delayed push: the cluster gets the same requests, and would match on a value that it knows was replaced.
No rule satisfies both. Unchecked is never a wrong answer, so `TrueOrderTest` stands. The script now requires that such a push leaves the dock unchecked, and that a later one counts.
