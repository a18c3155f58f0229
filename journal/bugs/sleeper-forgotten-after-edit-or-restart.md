# An edit or a restart forgot that a sleeper was in demand

**Found by** an independent check of devices, on real processes.

**How it showed.** A sleeper that a search had listed was not read again after it got an attribute, or after its server restarted. Its reading expired, though it woke every 12 s with a full budget.

**Cause.** The planner keeps what it knows by slot, and only in memory. An edit of the place or the attributes gives a sensor a new slot, and a restart or a compaction makes a new planner.

**Fix.** After an edit, the sensor's stakes, its time as listed and its wake period follow it to its new slot (`Planner.onMove`). That holds for sensors that never sleep too, unless the edit takes them to another place. At first their demand followed them there as well, and the reads that it bought made `ForgottenMoveTest` fail. A planner that replaces another takes over its sleepers' times. Wherever a planner has not watched a sleeper's past, it takes the sleeper for listed if that has a reading.

Storing the times in snapshots would not have been enough, since searches are in no log, and a snapshot can be hours old.

**Tests.** `SleepersTest.shouldKeepASensorCurrentAfterAnEdit`, `shouldKeepASensorCurrentAfterEveryServerHasRestarted` and `shouldLeaveASensorAloneAgainADayAfterARestart`.

**Cost.** After a restart, a split, a merge or a restore, a sleeper that nobody asks about gets about 24 extra reads, one in each `max_age_s`.

**What remains.** A sleeper that was listed, but has only imported history, loses its listing if every replica restarts before its first read. Sensors that never sleep still have their demand learnt again after a restart or a move to another shard, from the next search on.
