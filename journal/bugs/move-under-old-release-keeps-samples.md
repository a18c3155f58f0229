# A sample from before a move under 0.1.0 still counted

**How it showed.** An independent check of upgrades found it on real servers, with `lab/bugs/recovery/move_under_old_release_keeps_samples.py`.
Docks that 0.1.0 had moved or removed were matches after the upgrade, on values from 5 km away.

**Cause.** That release stored neither a move's date nor a tombstone's place.

**Fix.** An id whose tombstone has no place counts as moved when it is registered again. All that a move left is a sensor that has been changed and has said nothing since, so each of those counts as moved when the upgrade is finalized (`UnrecordedMoves`).
The cost falls on sensors that were only edited and never heard from, [in a cluster that 0.1.0 created](finalize-drops-readings.md): they take no push or history from before that moment.

**Test.** `aSensorThatMayHaveMovedUnrecordedTakesOnlySamplesFromAfterTheUpgrade` and `anIdWhoseTombstoneHasNoPlaceTakesNoEarlierSample` in `ReadingOrderTest`.
