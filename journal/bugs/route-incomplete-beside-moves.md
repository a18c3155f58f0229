# A route of over 128 points gets incomplete answers from a healthy server, while sensors move out of it

An independent check found it on real processes, and `adb4a9b2:lab/bugs/searches/route_incomplete_beside_moves.py` shows it.

**Promise:** P28 and P119 (docs/reference/guarantees.md, "When the answer is still complete": a sensor that moves during the search leaves it complete, and the table of incomplete answers has no such case).

**Steps:** one server, no fault. 30,000 sensors in about 30 shards. Sixteen more are each moved, one write at a time, between the route and random places in the city. An app lists the route, a straight line of 200 points. With --control, the same line has 100 points.

**Expected:** complete answers (99.9% or more). Got: at about 70 moves a second, 1% say `complete: false`, with the whole area as `missing`.

**Cause:** Parts.movesInDoubt asks whether a departed sensor's destination is in Shape.around(area), which for an intricate shape is its bounding box. The new shard names the arrival only if it is in the exact shape (Movers.within). So every sensor that leaves the route for another shard seems to be lost, and after five looks MoveWatch gives up.

**How often:** every run so far (5 of 634 and 8 of 629 answers), and 13 of about 790 on three servers.

**Fix.** The shard that a sensor left has the exact shape, and is off the loop. It now names the destination only if that is inside. The reply's format is the same.
Having shards name every arrival in the bounding box would not do, since a shard that the route does not touch is never asked.

**Test.** `QuickMovesTest.aSensorThatLeavesALongRouteIsMissedOnlyIfItJoinsItElsewhere`.
