# In GDAL, a filter for sensors last read before some time gives an empty layer, with no error (open)

An independent check found it on real processes, and `lab/bugs/inputs/ogc-time-filter-empties-layer.py` shows it. The cause comes from reading the code.

**Page:** docs/apps/gis.md offers last_taken_at as a column, and warns that readings may be old. Finding the silent sensors is the first use of it.

**Steps:** Of three gauges, two last pushed three hours ago. ogr2ogr saves the layer with -where "last_taken_at < 'AN HOUR AGO'".

**Expected:** Those two gauges.

**Got:** None, and exit code 0.

**Cause:** GDAL (seen with 3.6) sends a filter on any date column as datetime=../TIME. TimeFilter.earliestForecast takes datetime for the time of the forecast, so OgcRoutes.page answers a past interval with an empty page and a 200. The page says that of datetime, but not that a filter on a column turns into it.

**What was tried.** No fix yet. The script is expected to fail.
