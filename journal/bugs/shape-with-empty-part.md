# One empty part made a whole shape unusable

**How it showed.** We saved nine awkward geometries with GDAL 3.6, and searched each. A `MultiPolygon` or `MultiLineString` with an empty part got a 400.

**Cause.** `GeoJsonReader` allowed an empty list only for a whole geometry.

**Fix.** It skips an empty part too. An empty ring is still refused, since a hole would otherwise become the outline.

**Test.** `SearchBodyTest.anEmptyPartIsSkipped`.
