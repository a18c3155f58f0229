# A recovery named removed sensors as missing

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/operating/removed_sensor_stays_missing.py`.

**How it showed.** `restore` exited with 1, and advised importing sensors that had been removed before the backup.

**Cause.** A shard keeps a fence for a sensor that has moved on. With the row and the next shard lost, `Verdict` took that fence for proof that the sensor was still registered.

**Fix.** Such a fence names nobody. The loss counts as one of unnamed sensors, which a backup's mark can cover. The script also loses the metadata's majority, and there `restore` [must still exit with 1](forced-metadata-vouches-for-backup.md), though it names no sensor.

**Test.** `BackupCoverageTest.shouldNotWaitForSensorsThatMovedIntoTheLostShardAndWereRemoved`.
