# A part of town was taken for a hemisphere

**How it showed.** An independent check of [the fix to hemispheres](bug-hemisphere-in-header.md) imported `m1,51.5,-0.12,South` under `id,lat,lon,north_south`, and got latitude -51.5 with exit 0.
The fix had caused it, and it was never released.

**Cause.** Any column named after both sides, or unnamed beside a coordinate, counted as a hemisphere wherever it held a side.

**Fix.** A whole word under such a name refuses the file, and the message says how to rename the column. Two more finds of that check were mended with it:
`Southern` and `W.` under `hemisphere` are heeded, and so is a unit in a title in capitals, as in `LEVELS IN CM`.

**Test.** Six new rows in `EveryRowCountsTest` and `HistoryMeaningTest`, which all failed before.

**Attempts to break it.** None yet. A single letter under such a name, and a word under `E/W`, still count as a hemisphere.

**Cost.** Such a file loaded with aa481e6, and now needs its column renamed.

**Left of that check's finds.** Three have tests that are expected to fail, and no fix was tried: [pages that overlap](bug-partial-download.md), [a name that starts with `#`](bug-commented-rows.md), and [a remark that hides a unit](bug-unheeded-units.md).
The others are in the files of the bugs concerned.
