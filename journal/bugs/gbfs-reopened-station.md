# A station that reopens is still rejected with probability 0, if its last report is over five minutes older than the closure

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/gbfs-reopened-station.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/gbfs.md: only a station whose is_renting or is_installed is false is out of service. The page also allows for systems that "report only when a bike comes or goes", and no bike leaves a closed station.

**Steps:** A station with 12 bikes, which last reported ten minutes ago, has is_renting false. The publisher then sets it to true.

**Expected:** The station is a predicted-match, or at worst unchecked.

**Got:** It is rejected with probability 0, and the log has no warning.

**Cause:** A closure is dated by each copy's last_updated. StationReadings.dateOf moves a reopening past it only within FEED_LAG_MILLIS, and otherwise sends a reading that the cluster drops as late. Nothing ends the closure until max_age_s has passed or the station reports. journal/gbfs-feeds.md has the five minutes, but the manual and the known issues do not.

**Fix.** Each copy now [restates every station](../restated-readings.md), and the cluster keeps the latest statement. The count keeps the date of its report, so the station is unchecked if that is too old.

**Test.** `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` and `RestatedReadingsTest`.
