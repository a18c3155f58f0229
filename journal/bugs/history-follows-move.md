# A history from before a move was evidence at the new place

**How it showed.** An independent check, on a real server, imported a history, moved the docks 11 km, and ran the same import again. 9 of 9 were then matches at 0.9999, on readings from the old place.

**Cause.** An upload was not compared with [the time of the move](stored-sample-follows-move.md).

**Fix.** Until a moved sensor is read, a model that ends before the move gives it only its habits. Older log entries give a move no time, and so apply as before.

**What failed first.** The first attempt passed.

**Test.** `HistoryAndSampleTest.aHistoryIsEvidenceOnlyIfItEndsAfterAMoveOfKnownTime` fails without the fix. The check's script leaves its 3 docks unchecked on a real server.

**Checked.** On real servers, an independent check imported a history from before a move for 45 docks, after edits, a second move, a restart, or a split and a killed server. All stayed unchecked, and 3 that had not moved matched. But 6 of 6 matched on it if they had been read at the new place, and a lower capacity had then made that reading impossible.

The check also deleted moved docks and registered them again. They were then new sensors, and 9 of 9 took their stored sample from the old place, and matched.
After the second fix, an independent check imported such a history on real servers for 6 moved docks, 3 of them with the lower capacity. All stayed unchecked after splits and a kill of all servers, after a forced recovery and after a restore, and the 3 controls matched.
The history still made a match where 0.1.0 had made the move, where 0816ab54 had lowered the capacity, and after a restore of a backup of either.

**The second fix.** The time of a move is [state of its own](../stays.md), so forgetting a reading leaves it. A tombstone keeps it, with the place and the kind, and to register the id elsewhere or as another kind counts as a move.

`HistoryAndSampleTest.aLowerCapacityDoesNotMakeAHistoryFromBeforeAMoveEvidence` and `StoredSampleAfterMoveTest.shouldNotTakeItAfterADeletionEither` were expected failures, and pass; the first now sets the new field in its entries.
`ForgottenMoveTest.shouldTakeItAfterARemovalOnlyAsTheSameSensor` fails without the fix too. Both of the check's scripts leave their 3 docks unchecked on a real server.

**The second fix, checked.** Not yet.

**What is left.** A tombstone of 0.1.0 has no place, nor has that of a sensor which a forced recovery removed or found missing. Such an id starts as a new sensor.

**Cost.** After a wrong place or kind is corrected, also by removing the sensor, importing the history again leaves it unchecked until it is read. A tombstone grows by about 25 bytes and its kind's name.
