# A part of town was taken for a hemisphere

**How it showed.** An independent check of [the fix to hemispheres](hemisphere-in-header.md) imported `m1,51.5,-0.12,South` under `id,lat,lon,north_south`, and got latitude -51.5 with exit 0.
The fix had caused it, and it was never released.

**Cause.** Any column named after both sides, or unnamed beside a coordinate, counted as a hemisphere wherever it held a side.

**Fix.** A whole word under such a name refuses the file, and the message says how to rename the column. Two more finds of that check were mended with it:
`Southern` and `W.` under `hemisphere` are heeded, and so is a unit in a title in capitals, as in `LEVELS IN CM`.

**Test.** Six new rows in `EveryRowCountsTest` and `HistoryMeaningTest`, which all failed before.

**The second fix.** A single letter under such a name, and a word under `E/W`, still counted as a hemisphere; reading the code showed that. Now the cell's length plays no part.
Such a column counts if a side stands between the two coordinates, as a GPS receiver writes them. Otherwise it refuses the file, but only where it disagrees with the number's sign. Four new cases of `EveryRowCountsTest.aFileThatYieldsNothingSureFails` fail without the fix.

**Checked.** An independent check gave 2d5ba659 three files with a letter that disagrees with the sign under `ew`, `NZ` or `Column1`, and dry runs refused each. One unlikely file was misread in a real import: under `lat,N/S,lon,district,East/West`, the `N` between the coordinates made `West` count as a hemisphere.

**Cost.** Such a file loaded with aa481e6, and now needs its column renamed. So does a true hemisphere under `lat,lon,N/S,E/W`.
