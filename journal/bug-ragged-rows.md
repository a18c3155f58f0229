# A short or cut-off row moved a sensor

**How it showed.** A file that broke off in `d2,48.86,2.3` moved d2 and erased its name. A row without its name landed on another continent. Both exited with 0.

**Cause.** `CsvRows` read a missing cell as a blank one, and counted cells without the trailing blanks.

**Fix.** `CsvShape` holds each row to one number of cells: the header's, unless the first 20 rows agree on a trailing separator more or less. A cut inside the last cell leaves the count right. So a last row with no line break is also refused if its coordinate has fewer decimals than its other one and than every earlier row's, or if its last cell is a shorter number than in all of 20 rows or more. A cut that leaves a usual-looking last cell cannot be told from a file that only lacks its last line break.

**What failed first.** Three older tests had short rows of their own. Two now expect the truer cause, and the third has its blank cells.

**Test.** `RaggedRowsTest`, which failed 3 of 3 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 42 other files into a real server, and broke it in three ways. A cut inside the last cell still changed a registered sensor; now that cell must not be the start of what the sensor has. A shifted row that had the usual count of cells, or that outvoted the header, landed at latitude 14; now a whole number in a coordinate's place, with the coordinate beside it, is refused. Two stray quotes made one cell of the rows between them; the file is now refused. And a short name at the end of a good file was refused; now only a number's length counts. `EveryRowCountsTest` has these cases.

**A second attempt.** Another independent check ran dry imports against one real server, with the command of 19b62442 and with that of aa481e6. Three real feeds and eleven small sensor files of earlier bug reports had the same counts, spans and exit codes under both. So did two plain files with no last line break, one of them with a byte-order mark and CRLF, and files with an inch sign or a quoted line break in a cell. Four good files that aa481e6 loads whole now lose a row, with exit 3, as the manual says they will. Two have no last line break: one ends in `-0.12` below `-0.121`, and one in a capacity of 8 below 25 of two digits. Two have the row `a1,52,4.895,1.250` under `id,lat,lon,elevation`. It tried no cut or shifted file.

**What remains.** A new sensor's last cell, or a history's last value, can be cut to something usual, as 35 to 3. That file is byte for byte a good one that lacks its last line break, so no reader can tell. `EveryRowCountsTest.aNewSensorWhoseLastCellIsCutToAUsualOneIsRefused` is expected to fail. Refusing every last row without a line break would close it, and refuse a row of every file that is written so.

**Cost.** Files whose writer drops trailing blank cells have those rows refused, with the cause. Checking 400,000 rows took 6.3 s of CPU after all the later changes to import and 5.2 s before, in one run each on a busy machine.
