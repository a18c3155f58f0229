# Two searches along one new route could miss shards

**Fixed.** It was never released: routes and polygons are new since 0.2.0.

In a run of [the promise check](../promise-check.md), one server twice logged that a shard's planner had failed with "bbox needs south and north from -90 to 90".
The message came from a box whose south was north of its north, which is how S2 writes an empty rectangle.

`BoundingBoxes` keeps one `S2RegionUnion` for each route or multipolygon, and all threads share it. That class works out its bounds when first asked.
It stores an empty bound in its field, and then widens it box by box. A second thread that asks meanwhile gets the empty or partial bound.

The planner's fault was the harmless effect. `Cells.Footprint` takes its bound from the same union, to choose the shards that a search asks.
With an empty bound it chooses none, and nothing marks the answer as incomplete. Two requests with the same new shape must meet on one server, as when a page lists and counts along a route at once.
The check had never sent one shape twice, so only the log showed the race.

`SharedShapesTest` has two threads meet each of 20,000 new routes. Before the fix, one thread's footprints missed the route's end 2,048 and 4,462 times in two runs. Now none does.

The fix asks for both bounds before the union enters the cache. A region class of our own would have taken thirty lines to do the same.
The promise check now sends some shapes several times at once, and counts a planner's failure in any log as a violation.
