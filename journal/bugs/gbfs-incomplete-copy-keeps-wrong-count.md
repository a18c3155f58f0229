# After a copy of station_status lacks a station, it keeps a count or a closure that the feed no longer states

An independent check found it on real processes, and `adb4a9b2:lab/bugs/connectors/gbfs_incomplete_copy_keeps_wrong_count.py` shows it. The cause comes from reading the code.

**Promise:** P112. docs/sensors/gbfs.md expects incomplete copies.

**Steps:** Two stations are absent for two copies. They return with their old last_reported: one now empty, and one reopened. --control makes the same changes with no absence.

**Got:** the empty station matches at 0.99, and the open one is rejected at 0.

**Cause:** StationReadings.read forgets absent stations (lastSent.retainAll), so dateOf cannot date the new statement after the old. It is akin to connectors/gbfs_restart_keeps_wrong_count.py, with no restart.

**Fix.** Each copy now [restates every station](../restated-readings.md), and the cluster keeps the latest statement. That also mends `connectors/gbfs_restart_keeps_wrong_count.py`.

**Test.** `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` and `RestatedReadingsTest`.
