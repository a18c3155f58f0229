# Polls that slowed down at night passed for a log of changes

**Found by** an independent check of the forecast fixes: `lab/bugs/labels/slower_night_polls_pass_for_log.py`. It came with [the new test for logs](../samples-or-changes.md), and was in no release.

**How it showed.** Docks were polled every 20 minutes by day and hourly at night. After the import, the chance of the same count 10 minutes on was given as 0.77, and was 0.31.

**Cause.** Rows were a log if the early ones differed more often than the rest. Samples do that too, if they are quicker in the hours when values move.

**Fix.** A row that is early beside both rows next to it must also be likelier to differ than they are. The three share their hour, so a schedule cancels out. If over a tenth of the early rows are of that sort, and they settle nothing, the file is refused until `--rows` says what it is.
We did not count by the hour of the day: an hour in which the schedule changes would keep the error, and so would weekends.

**Cost.** A short log with frequent heartbeats may now need `--rows changes`.

**Test.** `RandomLogsTest.pollsThatSlowDownInQuietHoursAreSamples` and `busySpellsOfUnevenRowsThatShowNothingElseAreAmbiguous`.
