# Polygons and routes

## The problem

An app could ask only about a circle or a box. To find the free bays along a route, it fetched 4,464 to keep 179, and all 4,464 counted as demand.
[The query's stages](query-stages.md) had a place for a new shape. But the code around them assumed that an area is three or four numbers: it was
prepared again wherever it was needed, copied into the planner's samples, and searched on event loops.

## Choices

| Question | Choice | Why, and what else was considered |
|---|---|---|
| Which library? | JTS, for polygons and their validity | We already had S2, but its edges are great circles and GeoJSON's are straight in longitude and latitude. Over 20° of the 49th parallel the two are 48 km apart. |
| Routes | `LineIndex`, our own strip tree over short chords in three dimensions | JTS measures on a plane, so it would need a projection, and none suits a route of 1,000 km. Its linear referencing also scans every edge for each point. In three dimensions the poles and the antimeridian need no code. Neither JTS nor S2 was timed for this. |
| An edge from 179 to -179 | It goes the short way | RFC 7946 reads it as 358° long, and asks writers to cut the shape. People who write such an edge nearly always mean the short way. The price is that a box from -170 to 170 needs a point in the middle of each long edge. |
| Polygons that touch or overlap | They are joined | They are an invalid MultiPolygon, but any file of neighbouring districts has them. |
| `along_m` | It is the rows' one distance | Ranking, paging, cursors, slack and both binary formats then work unchanged. The price is that a route's rows do not say how far from the line they are. |
| A sample for the planner | It names the sensors in scope | The shape itself is up to 160 kB, and every replica would search it again on the loop that runs Raft. A simplified shape or a covering would count sensors outside as demand. |
| A large shape on a loop | The whole part is made on another thread | Cutting the search into steps would have kept it in the fair queue. But `top` cannot be cut, and the cost of a step cannot be bounded without knowing the shape. |
| Where a prepared shape is kept | In bounded caches, by content | Keeping it in the query was simpler. But a body of two points can make an index of over 1 MB, and thousands of queries may wait at once. |

No cluster version guards shapes. Every release that can share a cluster with this one knows them, and no log holds one.

Two pieces of shared state had to be kept from routes. `TopScope` learns how far a circle must reach, and one long route would have made
the next circles scan their whole radius. `Places` took queries with one anchor for a herd, which routes from one station are not.

## Measurements

One real server had 200,000 docks, spread evenly over a square of 20 km, each with a pushed reading. A Python client sent one query at a time, with
`wait_ms=0`. Both shared three cores of a machine at a load of 50 to 70. Each figure is the CPU of the query, background and network threads for one query, in µs: the
median of three spells of 0.5 s, after two to warm up. Every scope has 997 to 1,069 sensors. "New" changes one coordinate for each request.

The two builds ran ten minutes apart, with other changes between them, and the unchanged circle differed by 30%. So only large differences mean anything.

| Area | First build: again | New | Now: again | New | Now: count | Now: `top` |
|---|--:|--:|--:|--:|--:|--:|
| Circle | 384 | | 503 | | 275 | 266 |
| Polygon, 24 points | 718 | 806 | 623 | 854 | 510 | 522 |
| Polygon, 500 | 1,340 | 1,393 | 957 | 1,550 | 849 | 839 |
| Polygon, 10,000 | 5,382 | 5,675 | 1,849 | 6,142 | 1,642 | 1,709 |
| Route of 10 km, 24 points | 1,375 | 1,587 | 1,483 | 1,499 | 1,203 | 335 |
| Route of 10 km, 500 | 2,060 | 2,263 | 2,316 | 2,566 | 1,754 | 417 |
| Route of 10 km, 10,000 | 6,864 | 8,366 | 2,894 | 7,490 | 2,521 | 645 |
| Route of 1,000 km, 10,000 | 12,099 | 12,606 | 5,310 | 9,392 | 4,581 | 4,261 |

| Change | What it gained by itself |
|---|---|
| Intricate shapes leave the loops | While another client sent 10,000-point stars, the slowest circle took 1,480 ms before and 11 ms after. Alone it takes 11 to 13 ms. |
| A body that an app has sent before is not read again | Parsing and checking were 47% of the Java samples for the large polygon. Parsing was 16% for the long route. |
| A shape's bounding boxes are kept | They were 21% of the samples for the long route, since each shard measured them to tell whether the query was part of a herd. |

The guess was that the geometry would be the cost of a large shape. It was mostly the 230 kB of JSON, and it still is for a new one.

On three servers with 52,000 sensors, the median time for a listing was:

| Through | Circle | Route, 24 points | Polygon, 10,000 points |
|---|--:|--:|--:|
| The Java client | 2.7 ms | 3.5 ms | 7.5 ms |
| The JavaScript client | 7.1 ms | 8.5 ms | 14.7 ms |
| `harbinger search`, once | 1.2 s | | 1.4 s |

There, 150,000 points were refused in 37 ms, and a ring of 10,000 that crosses itself in 33 to 83 ms. Four paged listings, two of them with a hole across the antimeridian, had exactly the sensors that Shapely found.

## The wrong threads

Intricate shapes first ran on the `background` threads, as they did for the figures above. In a short promise check on the busy machine, one of 3,006 searches outside faults was
over a second late. It was a page of a 9,900-point polygon, which took 1.4 s. The likely cause is that those threads have the lowest priority, and share a queue with snapshots.
Shapes now have the `long-query` threads, at the priority of the query loops.

The same check then had one late search in 2,435. That was a small polygon, which stays on its loop, and a search without a shape took 1.35 s on the same server at that moment.
The machine's load was near 100, so the whole server had probably stalled. Neither run broke a promise, and two runs do not prove that the change helped.

## Two tests that were wrong at first

- The first test of "no sensor outside is read" failed. The planner also reads a few sensors at random to audit and train its forecasts, whatever is asked. The test now goes by each contact's purpose.
- The first burn with shapes, seed 18,000,001, reported a sensor unread for 1,037 s. That check assumes that apps ask to verify every sensor, and the new mix had only
  shapes. A trace showed that no verifying listing had held that sensor in that time. The mix now keeps the two whole-town lines. The seed and the check are unchanged.

## What is left

- JTS tests a point against every edge that crosses its latitude. A star of 5,000 long spikes takes 2 to 3 s, a fifth of it to check validity. A grid over the edges would cure the search.
- A route costs about 1 µs for each sensor in scope, mostly to find its nearest piece. Sensors of one box could share that search.
- A route has eight bounding boxes, so a very long one asks shards that it only passes near.
- The Java client writes the body again for each search, and sends it by HTTP/1.1.
- Nothing here was timed on an idle machine, or with a server saturated by shapes.
