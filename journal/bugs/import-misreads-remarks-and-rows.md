# Import learnt three units unconverted, stored a wrong place, and refused four good files

**How it showed.** Independent checks, on a real server. Histories under `# T/K`, `# air_temperature_K` and `# NO2 in nmol mol-1` were learnt unconverted, and the row `z,48,81,` was stored at 48, 81, all as on aa481e6.
Files that aa481e6 loads were refused for `uncertainty (K)`, `in Kelvin Hall`, the footer `Version,2,2026` under a line of words, and a `lat_ref` of `48.0`.

**Cause.** The three spellings were not known. A separator too many was passed over after any last coordinate. The refusals came from the fixes for [kelvin](kelvin-and-ppbv-missed.md), [second headers](footer-refuses-file.md) and [hemispheres](stated-side-still-passed-over.md).

**Fix.**

| What | Now |
|---|---|
| `T/K`, `T/°F`, `temperature_K`, `nmol mol-1` | State a unit |
| An uncertainty in kelvin after `°C` or `°F`; `K Street`, `Kelvin Hall` | State none |
| A row with a separator too many that ends in two whole numbers, among rows with decimals | Is refused |
| A line with a year for a coordinate, under a line of words | Is a refused row, and does not stop the file |
| A rounded number under `lat_ref` that is within a degree of the row's own, and is not 0 or 1 | Is a coordinate |

**What failed first.** The first attempt passed over `Temperature and uncertainty in K`. About 350 made-up files and remarks, run before and after the change, showed that before it was committed.

**Test.** Three cases of `EveryRowCountsTest.aFileGivesTheseSensors`, and five of `HistoryMeaningTest`, fail without the fix.

**Checked.** An independent check imported 16 histories and 8 files of places on a real server, beside aa481e6. All six remarks with another unit stopped the file, and nine of ten harmless ones did not; the tenth names both `temp_c` and `temp_f`. `z,48,81,` was refused, and three other rows with whole numbers were stored rightly.

**Cost.** A history of temperatures whose comment lists both `temp_c` and `temp_f` needs `--convert 1` if its own column states no unit.
