# A huge radius held the Raft loops

**How it showed.** Four `top` searches with `radius=1e308` and no key stopped writes for a minute.

**Cause.** `ShardSearch.nearest` widened its ring by 1.7 until it reached the radius, and so scanned the shard about 1,330 times. `Study` repeated
that on the Raft loop, and booked it as 200 visits.

**Fix.** `Area.Circle` cuts a radius to 20,100 km, which holds every place. That also bounds a later page's rings. `Study` is charged for the sensors
that it visited, not those that it kept.

**Test.** `TopWithHugeRadiusTest` fails without the cut. The reproduction asserted on real time; it now counts visits, and allows none more than the
whole Earth takes.

**Attempts to break it.** An independent check tried the antipode with the largest limit, the pole with the least radius, and no area. Each took under
0.1 s.

**Cost.** None.
