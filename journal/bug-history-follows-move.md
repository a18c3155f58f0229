# A history from before a move was evidence at the new place

**How it showed.** A tester, on a real server, imported a history, moved the docks 11 km, and ran the same import again. 9 of 9 were then matches at 0.9999, on readings from the old place.

**Cause.** An upload was not compared with [the time of the move](bug-stored-sample-follows-move.md).

**Fix.** Until a moved sensor is read, a model that ends before the move gives it only its habits. Older log entries give a move no time, and so apply as before.

**What failed first.** The first attempt passed.

**Test.** `HistoryAndSampleTest.aHistoryIsEvidenceOnlyIfItEndsAfterAMoveOfKnownTime` fails without the fix. The tester's script leaves its 3 docks unchecked on a real server.

**Checked.** On real servers, a tester imported a history from before a move for 45 docks, after edits, a second move, a restart, or a split and a killed server. All stayed unchecked, and 3 that had not moved matched. But 6 of 6 matched on it if they had been read at the new place, and a lower capacity had then made that reading impossible.
What it found is open, and no fix has been tried. `HistoryAndSampleTest.aLowerCapacityDoesNotMakeAHistoryFromBeforeAMoveEvidence` is expected to fail.

**What is left.** The tester also deleted moved docks and registered them again. They are then new sensors, and 9 of 9 took their stored sample from the old place, and matched. No fix was tried: a tombstone would have to keep the place and the time of the move.
`StoredSampleAfterMoveTest.shouldNotTakeItAfterADeletionEither` is expected to fail.

**Cost.** After a wrong place or kind is corrected, importing the history again leaves the sensor unchecked until it is read.
