# West was read as east

**How it showed.** `Longitude (°W)` with 122.67 registered a sensor at 122.67 east.

**Cause.** A column's remark was dropped once the column was found.

**Fix.** `Hemispheres` reads the side from the name, or from a column such as `lon_dir`. A remark that only explains the sign, such as `(N/S)`, changes nothing. Numbers of both signs under a side are refused, since a minus is used to mean both sides. So are radians, and `O`, which is east in German and west in French.

**What failed first.** The first attempt passed.

**Test.** `HemisphereHeaderTest`, which failed 2 of 2 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 76 other files, and broke it both ways. `lat (surveyed)` and `lat (U.S. Census)` were read as south, which the fix had caused. `lonw`, `(east negative)`, a row of units, and a side in an unnamed column or under `hemisphere` were passed over. All are mended, with cases in `EveryRowCountsTest`. Negative numbers under `(°W)` load again as west, unless the column has both signs. A column called just `direction` stays an attribute, since it may be a road's.

**Cost.** A column headed `(°W)` that has both signs used to load, and is now refused.
