# Two wrong clocks stopped a quiet feed

**Found by** an independent check of the fixes to the connectors: `adb4a9b2:lab/bugs/connectors/gbfs_two_wrong_clocks_stop_feed.py`. No release had it.

**How it showed.** Two of 50 stations were a day ahead. The whole file was refused, so an empty and a closed station went on matching.

**Cause.** [The test for a wrong zone](gbfs-reports-in-wrong-zone.md) weighed future reports only against those of the last five minutes, and at night there are few.

**Fix.** They are weighed against the last hour's reports and every station that has given a reading. A report over 14 hours ahead fits no zone, and has no say.
A wrong zone now passes more easily, so a report that was seen over half an hour ahead is never used, even when its time comes.
Counting all stations was rejected, since dead ones would hide a wrong zone from the start. A follower that starts on a feed with two clocks some hours ahead, and all else silent for an hour, still waits for two true reports.

**Test.** `StationReadingsTest.twoWrongClocksDoNotStopAQuietFeed` and `aReportThatWasFarAheadDoesNotTurnFresh`.
