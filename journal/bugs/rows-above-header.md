# Rows above a better header vanished

**How it showed.** In joined or sorted files, up to 200 rows above the best header were dropped, with exit 0.

**Cause.** Everything above the header was taken for a title.

**Fix.** A line there that looks like data (two numbers or dates under any separator, a point, or numbers in the header's columns) is a refused row. The summary counts the rest as skipped.

**What failed first.** The first attempt passed.

**Test.** `RowsAboveHeaderTest`, which failed 2 of 2 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 19 other files. Every line was counted, but some rows as titles. A place in lower-case WKT or between spaces now makes a refused row, and a title with two dates no longer does. A second header with no known name let its rows load by the first; that file is now refused. `EveryRowCountsTest` has the cases. A row above the header that has no place at all still counts as a title.

**A second attempt.** Another independent check ran dry imports with 19b62442 and with aa481e6 against one real server. The titles `Bike docks 2026,,,`, `Exported,2026-12-01,08:00,` and `Total docks,2,,` are skipped. `Docks,2026,version,3` and `Docks v1.2345 rev 2.001` are now refused rows, with exit 3. It found one fault: a row of nothing but different words is taken for a second header. So `id,lat,lon`, `m7,51.5,-0.12`, `new,tbd,unknown` is refused whole, with advice about `--id-column`, where aa481e6 takes the good row and refuses the other.

**The second fix.** A line of words that names under two known columns is a refused row. If rows follow it, it may still be their header, so the file is refused, with both ways on. A word such as `tbd` or `unknown` shows that it is no header.
Two new cases of `EveryRowCountsTest.aFileGivesTheseSensors` fail without the fix.

**Checked.** An independent check gave 2d5ba659 two files with a line of words above further rows, in dry runs against one real server. Both were refused whole, as described, where aa481e6 takes the good rows with exit 3. One had only a footer: `Source,City council,Open licence` above `Updated,2026-12-01,`.

**Cost.** A title with two bare numbers makes the exit code 3, until it starts with `#`.
