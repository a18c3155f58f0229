# The manual's ogr2ogr command saves the numeric columns as text, if no sensor on the first page has a value

An independent check found it on real processes, and `lab/bugs/inputs/ogc-numbers-become-text.py` shows it.

**Page:** docs/apps/gis.md: "Export a layer with GDAL" and "Read the columns".

**Steps:** Forty river gauges are registered. Three that are not on the first page of ten push 0.5, 9.5 and 12.5 m. The layer is saved with ogr2ogr, without PAGE_SIZE as in the page's second example, and asked for last_value > 2.

**Expected:** Two gauges, from a numeric column.

**Got:** One gauge. The column is TEXT, so the one at 12.5 m is missed.

**Cause:** OgcRoutes.layer links to no schema (rel "describedby"), so GDAL guesses each type from the first page, where Feature.Properties has only nulls. Seen with GDAL 3.6.

**Fix.** Each layer links to `/ogc/schema`. The first try, with the standard's `describedby`, changed nothing: GDAL 3.6 compares the relation with `describedBy`. It also takes a list of types for text, so the schema marks nulls with `nullable`.

**Test.** `OgcTest.gdalKnowsTheNumbersThoughTheFirstPageHasNone`.
