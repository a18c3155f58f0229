# Restoring a removed sensor undid its last push

**Found by** an independent test of the operator's tools, on a real server.

**How it showed.** Three docks pushed 9 bikes, and a backup was taken. They then pushed 1, "out of service" and a fault, and were removed by mistake. After the restore each was a predicted match for 5 bikes, at 0.998.

**Cause.** The tombstone keeps the newest thing that a sensor said. A restore replaced that with the backup's order, and did not compare the two.

**Fix.** From cluster version 11, the tombstone's order and the backup's row go through [the same join](../restore-over-registered-sensors.md) as a registered sensor's. If the tombstone's is later, the sensor comes back with only its habits.

**Test.** `OrderAcrossRestoreTest.aRestoreAfterARemovalUndoesNoLaterPush`. `RestoredNumbersTest` expected the older reading to be shown, which was this bug. It now checks the number of the next reading, and that of a restored one which is still the latest.

**Cost.** Such a sensor is unchecked until its next reading, where it had a forecast from the backup's.
