# One empty feature made a whole layer unusable as an area

**How it showed.** An independent check of inputs found it (`adb4a9b2:lab/bugs/inputs/shape-with-empty-feature.py`). GDAL writes `"coordinates": []` for an empty geometry, and the search got a 400.

**Cause.** `GeoJsonReader` refused an empty list at any depth.

**Fix.** An empty geometry is skipped, as a null one is. An empty ring or part is still refused, since those would escape the limit on points. A file with nothing else is refused for holding no shape.

**Test.** `SearchBodyTest.anEmptyGeometryIsSkipped`. The case of a lone empty polygon now expects that other message.
