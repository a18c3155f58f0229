# A short or cut-off row moved a sensor

**How it showed.** A file that broke off in `d2,48.86,2.3` moved d2 and erased its name. A row without its name landed on another continent. Both exited with 0.

**Cause.** `CsvRows` read a missing cell as a blank one, and counted cells without the trailing blanks.

**Fix.** `CsvShape` holds each row to one number of cells: the header's, unless the first 20 rows agree on a trailing separator more or less. A cut inside the last cell leaves the count right. So a last row with no line break is also refused if its coordinate has fewer decimals than its other one and than every earlier row's, or if its last cell is a shorter number than in all of 20 rows or more. A cut that leaves a usual-looking last cell cannot be told from a file that only lacks its last line break.

**What failed first.** Three older tests had short rows of their own. Two now expect the truer cause, and the third has its blank cells.

**Test.** `RaggedRowsTest`, which failed 3 of 3 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 42 other files into a real server, and broke it in three ways. A cut inside the last cell still changed a registered sensor; now that cell must not be the start of what the sensor has. A shifted row that had the usual count of cells, or that outvoted the header, landed at latitude 14; now a whole number in a coordinate's place, with the coordinate beside it, is refused. Two stray quotes made one cell of the rows between them; the file is now refused. And a short name at the end of a good file was refused; now only a number's length counts. `EveryRowCountsTest` has these cases.

**A second attempt.** Another independent check ran dry imports against one real server, with the command of 19b62442 and with that of aa481e6. Three real feeds and eleven small sensor files of earlier bug reports had the same counts, spans and exit codes under both. So did two plain files with no last line break, one of them with a byte-order mark and CRLF, and files with an inch sign or a quoted line break in a cell. Four good files that aa481e6 loads whole now lose a row, with exit 3, as the manual says they will. Two have no last line break: one ends in `-0.12` below `-0.121`, and one in a capacity of 8 below 25 of two digits. Two have the row `a1,52,4.895,1.250` under `id,lat,lon,elevation`. It tried no cut or shifted file.

**The second fix.** A new sensor's last cell, or a history's last value, could still be cut to something usual, as 35 to 3. Such a file is byte for byte a whole one that lacks its last line break, so the choice is only which way to err.
The burden of proof is now reversed for a file that can have broken off: one of 1 KiB or more, with several rows, that is not gzipped. Its last row is refused, with the advice to add the line break, unless the last cell is quoted or ignored, or 20 rows above show it whole.
They do if none has a longer cell (of a fraction, more decimals), or if the cell is one of the column's few words and starts no other. Other files keep the earlier tests, and the summary names a last row that was taken with no line break.
Import reads only files, so it never sees a `Content-Length`. A twin was mended: under a header with a trailing separator, the last cell was not compared with what its sensor has. The refusal of `a1,52,4.895,1.250` now names its way on.

Measured on 300 real stations of Paris, written as CSV and ended in each of the last 200 rows, at every byte of the last cell:

| Last column | Cuts | Stored before | Stored now | Of 200 whole files, the last row refused before | Now |
|---|---|---|---|---|---|
| `capacity` | 398 | 198 | 0 | 0 | 2 |
| `lon` | 3,054 | 1,565 | 0 | 2 | 140 |
| `name` | 5,121 | 5,121 | 0 | 0 | 200 |

Reversing the burden for every file was tried too. It refuses the last row of nearly any small file that is typed by hand, and 193 of 418 tests of import failed, among them three of the four cases by which [commented-rows](commented-rows.md) was reported.

**Its test.** `LastCellTest`, of which 10 of 16 cases fail without the fix. The others are whole files that must load.

**Checked.** An independent check wrote 60 real stations of Paris as CSV in five layouts, and cut the last row in 22 ways. Dry runs of 2d5ba659 refused the row or the file each time. A whole file of 200 that ends in a name with no line break lost its last row, with exit 3, as the manual says.

**What remains.** No reader can tell these from whole files, and refusing them means refusing those too. `LookalikeFilesTest` has the first two:

- A file that broke off between two rows, and states no total. Rows are missing, but no value is wrong.
- A cut that leaves the cell as long as the longest above it, as 120 to 12 in a column of two digits, or leaves a word of the column, or ends at the first of two doubled quotes.
- A cut to a usual value in a file under 1 KiB, in a file's only row, or in text that was cut before it was gzipped. `EveryRowCountsTest.aNewSensorWhoseLastCellIsCutToAUsualOneIsRefused` is expected to fail.

The summary names the last row in the second and third case, unless it ends in a quote. A gateway's list of devices is judged as a small file is, and has no summary, since one refused row would keep the gateway from starting.

**Cost.** A large whole file with no last line break often has its last row refused, with exit 3, until the line break is added; see the table, and [the fix that lessens it](whole-last-row-refused.md). Files whose writer drops trailing blank cells have those rows refused, with the cause. Checking 400,000 rows took 6.3 s of CPU after all the later changes to import and 5.2 s before, in one run each on a busy machine.

**Outcome.** The rules that judged a last cell by its column refused too many whole files, and are [gone](../declared-imports.md), with `LastCellTest` and the expected failure. Short and shifted rows are still refused, and so is a last cell that shortens what a sensor has. Any other cut inside a last cell is a stated limit in the manual.
