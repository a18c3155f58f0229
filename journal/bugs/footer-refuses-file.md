# A footer of words refused the whole file

**How it showed.** An independent check, on a real server, had a good file refused for the footer `Source,City council,Open licence` above `Updated,2026-12-01,`. aa481e6 takes its rows.
[The fix to second headers](rows-above-header.md) had caused it, and it was never released.

**Cause.** Any line below a line of unknown words was taken as a sign that those were a header.

**Fix.** Only a line that looks like data is, by the test that already judges lines above the header. Any other line there is a refused row, so nothing below such words is ever loaded.
In a file of sensors, a date and a time in the coordinates' columns no longer look like data, so such a title is skipped again.

**What failed first.** The first attempt passed.

**Test.** Four new cases of `EveryRowCountsTest.aFileGivesTheseSensors` fail without the fix.

**Checked.** An independent check imported seven files with footers into a real server with 1bc00374, and six gave all their 60 rows. The one that ends in `Version,2,2026` under a line of words is refused whole, where aa481e6 takes its rows. A second table under unknown names changed nothing.

**Cost.** None. The footer's lines are refused rows, with exit 3, as in aa481e6.
