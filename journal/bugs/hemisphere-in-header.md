# West was read as east

**How it showed.** `Longitude (°W)` with 122.67 registered a sensor at 122.67 east.

**Cause.** A column's remark was dropped once the column was found.

**Fix.** `Hemispheres` reads the side from the name, or from a column such as `lon_dir`. A remark that only explains the sign, such as `(N/S)`, changes nothing. Numbers of both signs under a side are refused, since a minus is used to mean both sides. So are radians, and `O`, which is east in German and west in French.

**What failed first.** The first attempt passed.

**Test.** `HemisphereHeaderTest`, which failed 2 of 2 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 76 other files, and broke it both ways. `lat (surveyed)` and `lat (U.S. Census)` were read as south, which the fix had caused. `lonw`, `(east negative)`, a row of units, and a side in an unnamed column or under `hemisphere` were passed over. All are mended, with cases in `EveryRowCountsTest`. Negative numbers under `(°W)` load again as west, unless the column has both signs. A column called just `direction` stays an attribute, since it may be a road's.

**A second attempt.** Another independent check tried 19b62442 against one real server, beside the command of aa481e6. `lat_dir` and `lon_dir`, `N/S` and `E/W`, `(°W - WGS84)`, `(negative for west)` and a repeated row of units were read rightly. It found wrong places with exit 0:

- **Caused by the fix.** A column that names a part of town is taken for a hemisphere. Under `id,lat,lon,north_south`, the row `m1,51.5,-0.12,South` is stored at latitude -51.5. Under `id,lat,lon,East/West`, `m2,52.5,13.3,West` is stored at longitude -13.3, and `m3,51.5,-0.12,East` is refused. These were real imports; a dry run did the same with `West` under `Column1`. aa481e6 reads all of them rightly. The summary says only that the column was kept as an attribute. `--ignore-column north_south` gives the right place.
- `Southern`, `Western`, `S.` or `Sud` under `hemisphere` is passed over, as is `O` under `E/O`. So `m4,33.86,151.21,Southern` is stored in the north, as by aa481e6.
- So is a side that is stated only in a commented row of units, `#,°N,°W`, or in the title "All longitudes are degrees west". A repeated header with no row of units under it ends the first one's `°W`.

**The second fix.** Parts of town have [their own file](district-as-hemisphere.md). A commented row of units under the header is heeded. A side that only a title or another comment states refuses the file until the header names one, and so does a side that only some of its repeated headers have.
`Sud`, `Ouest` or `O` beside a positive number refuses its row. `EveryRowCountsTest` has cases of each, which fail without the fix. A title is understood only in English, and in a few usual wordings.

**Checked.** An independent check gave 33 files to 2d5ba659 and aa481e6 in dry runs, and nine to 2d5ba659 in real imports; a commented row of units was heeded. The side was passed over, with exit 0, for `33.861,S,70.611,W` under `lat,dir,lon,dir`, and for the comments "west positive, east negative" and "degrees west, e.g. 122.6". In dry runs, "Latitudes south of the equator have a - sign" refused a good file.

**Cost.** A column headed `(°W)` that has both signs used to load, and is now refused. So is a file with positive longitudes under a title such as "Western hemisphere", until its header says `(°E)`.

**Outcome.** Only a plain side in a header is [still interpreted](../declared-imports.md). Anything else about sides makes the import ask for `--positive`.
