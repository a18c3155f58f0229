# One polygon ended a server

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/one_polygon_ends_server.py`.

**How it showed.** A search with no key sent a valid square with 2,498 thin holes that meet at one point. A server with 512 MB ran out of memory.

**Cause.** JTS's validity check keeps an object for each ordered pair of rings that touch, which was 6.2 million. A ring that touches itself costs the same way.

**Fix.** `PolygonCheck` first counts the pairs of edges that meet, in a pass that keeps nothing, and refuses the shape at 50,000. Each edge meets the next, and each ordinary touch adds four pairs, so no real shape of 10,000 positions comes near.
A limit on holes would have refused rasters that were turned into polygons. Counting repeated vertices would have been cheaper, but is only a proxy for what JTS keeps.

**Test.** `DrawnShapesTest.onlySoManyHolesMayMeetAtOnePoint`. The next test there takes 1,999 holes that touch in a chain.

**Cost.** The edges are intersected twice, so checking a new polygon takes up to twice as long.
