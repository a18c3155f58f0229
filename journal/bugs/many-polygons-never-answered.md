# A search of many small polygons with a buffer fails on an idle, healthy server, however often it is repeated

An independent check found it on real processes, and `lab/bugs/searches/many_polygons_never_answered.py` shows it.

**Promise:** P119 and P28 (docs/apps/shapes.md: a shape of up to 10,000 positions has every guarantee, and outside faults answers are whole), P27 (a search ends within about 8 s past `wait_ms`), and P68 (a 429 is for an overloaded server).

**Steps:** one server with four threads and the default shard size, no fault, no other request. 100,000 bays in a city. Count those within 50 m of any of 1,900 plots (9,500 positions). Try twice, each time once the server is idle again. With --control, the shape is one polygon of as many positions round the same city, with the same buffer.

**Expected:** a whole 200 within about 8 s, or else a 400 that says that the shape is too costly. Got: a 429, which says to try again later, after some seconds of work. With 40,000 bays in two shards, it took 62 s and said `complete: false`.

**Cause:** UnionShape tries every polygon and every buffered ring for each box and each sensor, with no index and no bounding box, at about 0.25 ms a sensor. Each shard's part is a task of its own in AppLanes, which refuses a task that has waited 2 s, even behind parts of the same search. And MoveWatch.doubts takes any look of over 10 s as in doubt, so that is made five times.

**How often:** every run. The script prints the server's CPU time, to show that the cause is not a busy machine.

**Fix.** `UnionShape` is a binary tree of boxes, over its parts in the order of their cells. A place is tried only against the parts whose boxes hold it.
JTS's `STRtree` was the other option. Its queries cannot stop at the first hit, which matters with a wide buffer, and it knows no antimeridian.

**Tests.** `DrawnShapesTest` holds random unions to their parts, and counts the shapes that a place meets among 1,500 plots: under 100, where it met all 3,000.

**Measured.** On the script's server, the plots now take 0.4 s, and at most 0.9 s with buffers of 2 to 100 km. But 600 long diagonal strips, whose boxes all overlap, still got a 429 after 2.8 s.
So `AppLanes` now lets a part wait up to 6 s behind parts of its own search, which `AppLanesTest` checks. The strips are answered in 6.4 s. A shape that needs much longer still gets a 429.
