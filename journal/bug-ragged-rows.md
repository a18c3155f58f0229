# A short or cut-off row moved a sensor

**How it showed.** A file that broke off in `d2,48.86,2.3` moved d2 and erased its name. A row without its name landed on another continent. Both exited with 0.

**Cause.** `CsvRows` read a missing cell as a blank one, and counted cells without the trailing blanks.

**Fix.** `CsvShape` holds each row to one number of cells: the header's, unless the first 20 rows agree on a trailing separator more or less. A cut inside the last cell leaves the count right. So a last row with no line break is also refused if its coordinate has fewer decimals than its other one and than every earlier row's, or if its last cell is shorter than in all of 20 rows or more. A cut that leaves a usual-looking last cell cannot be told from a file that only lacks its last line break.

**What failed first.** Three older tests had short rows of their own. Two now expect the truer cause, and the third has its blank cells.

**Test.** `RaggedRowsTest`, which failed 3 of 3 before, and `EveryRowCountsTest`.

**Attempts to break it.** None yet.

**Cost.** Files whose writer drops trailing blank cells have those rows refused, with the cause. No measurable time.
