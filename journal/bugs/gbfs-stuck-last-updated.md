# If last_updated stands still while the stations go on reporting, every station is unchecked and the log is silent

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/gbfs-stuck-last-updated.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/gbfs.md: "A count is dated by its station's last_reported". If all stations are unchecked, the page says to read the gateway's log.

**Steps:** last_updated is three days old in every copy. A station with 12 bikes has a current last_reported.

**Expected:** The station is a match, or the log names last_updated as the trouble.

**Got:** It is unchecked with an age of three days, and there is no warning.

**Cause:** StationReadings.dateOf caps each date at the file's last_updated. Only the journal says so, and nothing is logged.

**Fix.** A report that comes while `last_updated` stands still shows that the copy is at least that new. Until one has come, the log names `last_updated`. Dropping the cap was rejected: in a frozen feed, a report from a fast clock would turn fresh when its time came.

**Test.** `StationReadingsTest.reportsThatKeepComingStandInForALastUpdatedThatStandsStill`, and `aReportWhoseTimeComesInAFrozenFeedProvesNothing` for the other side.
