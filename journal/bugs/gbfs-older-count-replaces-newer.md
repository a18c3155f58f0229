# An older count replaced a newer one

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/gbfs_older_count_replaces_newer.py`.

**How it showed.** A count of 280 s ago was dated 1 ms after the current 0.

**Cause.** Any changed statement was dated after the last.

**Fix.** A count from before the station's newest report is ignored.

**Test.** `StationReadingsTest.anOlderReportInANewerCopyReplacesNothing`.
