# After a restore of an old backup and a removal, an older push counted

**Found** by an independent reading of the code, and confirmed by a seeded test. No release had this.

**How it showed.** A sensor was registered in a new cluster before a backup of 0.3.0 was restored there. It was then removed and registered again, and a delayed push from before its reading in the backup became its reading.

**Cause.** Such a sensor gets its model back as an upload, and that backup has no `order`. So the model's end passed for a mere history, which a removal deletes.

**Fix.** If the backup has a reading, the upload says that the sensor has spoken. The model's end then outlasts a removal, as it already did for a sensor that the restore itself registers.

**A lead that held.** The source `ONLY_HISTORY` never reaches a server of 0.3.0. No sensor has a record of its order before cluster version 9:
see `ReadingOrderTest.aHistoryLeavesNoRecordOfItsOrderUnderTheRulesOfTheLastRelease`, and `ReleasedLogTest`, which compares snapshots with that release's.

**Cost.** None known.

**Test.** The second case of `RemovalAfterOldBackupTest` failed before the fix.
