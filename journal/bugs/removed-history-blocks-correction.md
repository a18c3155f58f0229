# A removed history made its correction count for nothing

**Found by** an independent check of the fixes, with `lab/bugs/recovery/removed_history_blocks_corrected_one.py`.

**How it showed.** A dock with a wrong history was removed and registered again. The import of the corrected history, with the same times, succeeded, and the dock stayed unchecked.

**Cause.** The tombstone keeps the history's end for the order of readings. A history with the same end and another value counted as a repeat.

**Fix.** A history replaces one with the same end whose readings the shard no longer has. Dropping the end from the tombstone was tried first, and failed `TrueOrderTest`: a delayed, older reading became the evidence.

**Test.** `ReadingOrderTest.aHistoryThatWasRemovedWithItsSensorGivesWayToACorrectedOne`.

**Without a removal.** Another check imported a file again in the right unit, and the gauges stayed on the wrong value (`adb4a9b2:lab/bugs/labels/corrected_history_keeps_wrong_value.py`). So the rule is now wider: a history replaces one with the same end and another value, readings and all.
`ReadingOrderTest.aHistoryGivesWayToItsCorrectionButALaterPushDoesNot` holds that.

## A push from before the removed history's end

The script also wants such a push to count. We first called that wrong, since `TrueOrderTest` forbids it, and weakened the script. That overlooked a difference: the test's dock has been read before its history comes.
There the history's end stands in for that reading, which an older push must not replace. The script's dock has said nothing, so its push replaces nothing once the history is deleted.

**Fix.** The record of the newest says whether a history is all that is known of the sensor (`Source.ONLY_HISTORY`). A tombstone leaves such a record out, so the id starts clean. The script has its first expectation back.
Telling the two cases apart by the sensor's numbers would need no new mark, but an unanswered read or a restore raises those too.

**Cost.** After a true history is removed by mistake, an older push is evidence, with its true age, as if the history had never been imported.

**What stays.** If the sensor had spoken before the history's end, a push from before that end still gives way to it, and the sensor is unchecked until it says something later. That is the rule of order, and `TrueOrderTest` requires it.

**Test.** `ReadingOrderTest.aRemovedHistoryRulesOutAnEarlierPushOnlyIfItCoversWhatTheSensorSaid`.
