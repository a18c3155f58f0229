# A GeoJSON file with swapped points loaded in Antarctica

An independent check found it on a real server.

**How it showed.** Four monitors had the right `latitude` and `longitude` properties, and points that were written latitude first. The import exited with 0, and put all four at 80° south.

**Cause.** A feature's geometry always won, and the properties became attributes. The check for swapped rows compares a row with the file's others, so it sees nothing if all are swapped.
CSV had the mirror image: `lat` and `lon` won over a point.

**Fix.** One rule for all formats: if the unused columns hold a place on Earth, it must be within 1 km of the used one, or the row is refused. The refusal says whether the two are swapped.
`--column` now chooses properties over a geometry, which it could not do.

**Why not let the columns win?** Files come with either side wrong, and nothing in a row shows which. And why 1 km? Columns are often rounded, and two decimals are up to 790 m off. It is also the distance at which an import doubts that a row is the registered sensor.

**Cost.** A file with stale or unsigned coordinates beside a right geometry used to load, and now needs `--ignore-column`.

**Test.** `SecondPlaceTest`.
