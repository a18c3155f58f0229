# West was read as east

**How it showed.** `Longitude (°W)` with 122.67 registered a sensor at 122.67 east.

**Cause.** A column's remark was dropped once the column was found.

**Fix.** `Hemispheres` reads the side from the name, or from a column such as `lon_dir`. A remark that only explains the sign, such as `(N/S)`, changes nothing. A minus sign beside a side is refused, since it is used to mean both sides. So are radians, and `O`, which is east in German and west in French.

**What failed first.** The first attempt passed.

**Test.** `HemisphereHeaderTest`, which failed 2 of 2 before, and `EveryRowCountsTest`.

**Attempts to break it.** None yet.

**Cost.** Negative numbers under `(°W)` used to load, and are now refused.
