# In GDAL, a filter for sensors last read before some time gives an empty layer, with no error

An independent check found it on real processes, and `lab/bugs/inputs/ogc-time-filter-empties-layer.py` shows it.

**Page:** docs/apps/gis.md offers last_taken_at as a column, and warns that readings may be old. Finding the silent sensors is the first use of it.

**Steps:** Of three gauges, two last pushed three hours ago. ogr2ogr saves the layer with -where "last_taken_at < 'AN HOUR AGO'".

**Expected:** Those two gauges.

**Got:** None, and exit code 0.

**Cause:** GDAL (seen with 3.6) sends a filter on any date column as datetime=../TIME. TimeFilter.earliestForecast takes datetime for the time of the forecast, so OgcRoutes.page answers a past interval with an empty page and a 200. The page says that of datetime, but not that a filter on a column turns into it.

GDAL does not apply such a filter again itself, so `last_taken_at > TIME` was wrong too: it gave every sensor.

**Fix.** A `datetime` that names a past time selects the sensors whose last reading lies in it. GDAL stops at an empty page, so a page searches on until it has a feature, in steps of up to 2,000 sensors.
The cursor says whether its listing selects, so a forecast's time that passes between two pages changes nothing.

**What failed first.** If the API names a filter language and no column to filter on, GDAL applies every filter itself. That made the time filters exact, with no change to `datetime`.
But with either language GDAL 3.6 then reads `id = 'a' or id = 'b'` as a request for the last id alone, and silently gives one feature. That works today, so we dropped it, and `OgcTest` keeps the case.

**Tests.** `OgcTest.gdalFiltersByTheTimeOfTheLastReading` and `smallPagesListEachSensorThatWasLastReadInAPastInterval`, and `FeatureSearchTest.noEmptyPageLinksToAnother`.

**Cost.** An interval that begins in the past used to give every sensor. An app that wants that must leave `datetime` out.

**Second fix.** `datetime` then had two meanings, chosen by the clock. So a filter that compared `last_taken_at` with a future time, or `forecast_for` with a past one, was taken for one on the other column.
Now `datetime` means only the last reading. A forecast's time is `in_s` or `at`, as in a search, and GDAL carries those from the source's address into every request. The schema declares `forecast_for` as text, so GDAL applies a filter on it itself.
That deleted the mark in the cursor and the rule for telling the meanings apart. Its cost is that a caller who asked for a forecast by `datetime` must change the parameter.
The tests are `OgcTest.gdalFindsNoSensorThatWasLastReadInTheFuture`, `gdalFiltersTheTimeOfTheForecastItself` and `gdalReadsEveryPageOfAForecast`.
