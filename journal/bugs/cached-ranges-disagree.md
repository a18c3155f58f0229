# A range could be less likely than a part of it

**How it showed.** An independent check found it in an attempt to break [armed-chances-disagree](armed-chances-disagree.md), on a shard of 20 erratic docks with no history. About one nest of ranges in 50 was out of order
by over 0.01, and the worst by 0.13. One of those docks held no arm.

**Cause.** Each edge's forecast is cached from its own moment, for up to four minutes, while other sensors' readings change the shard's model. Without the cache the same test has no reversal.

**Fix.** A new line is held between the sensor's lines for lower and higher edges, and so is a forecast for an edge that has no room in the cache. A line that was moved ends with the first of the others,
so no forecast outlives its time by way of another. Two replicas still have their own caches, and two questions can have a reading between them.

**What failed first.** Renewing all of a sensor's cached edges whenever one runs out took the test's worst case from 0.14 to 0.11, since that can still fall between two questions.
Forgetting the cache at each reading would make every forecast cost about a hundred times as much.

**Test.** `CachedRangesTest`. Without the fix its five seeds have reversals of 0.14 to 0.25. With only the part for uncached edges out, the four with more edges than the cache holds fail.

**Checked.** An independent check compared nested ranges for 40 s on a real server with 200 erratic docks, over 4 edges and then 15. None of 80,522 nests was out of order by over 0.01. On the last release, 104 of 78,685 were.

**Cost.** It should be small, and was not measured: up to eight more array reads where a forecast is made, and none where one is found in the cache. A moved line lags the model as its neighbour does.
