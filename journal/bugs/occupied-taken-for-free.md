# A history of occupancy made taken bays free

**How it showed.** An independent check of the manual imported a column `occupied` for parking bays. A taken bay was then free at 0.9995. No page said that 1 means free.

**Cause.** The import judged a column's name only for units.

**Fix.** For a kind whose unit is `free`, a value's column that speaks of being taken stops the import, which names the conversion. A column that is just called `value` shows nothing, so the two guides now say it too.

**Test.** `HistoryImportTest.aColumnOfOccupancyIsNotTakenForFreeBays`.

**Cost.** A script that imports such a column with 1 for free must add `--convert 1`.
