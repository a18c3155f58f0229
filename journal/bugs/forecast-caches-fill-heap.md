# Cached forecasts filled the heap

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/searches/forecast_caches_fill_heap.py`.

**How it showed.** About 70 counts, with different ranges and times, ended a server whose replicas were just within their allowance.

**Cause.** A sensor was admitted with 64 bytes for cached forecasts, which could grow to 664 whatever the heap held. The heap guard saw that, but could only refuse writes.

**Fix.** `CacheRoom` lends the caches what the replicas leave below 55% of the heap, evenly for each sensor. Each shard takes up the limit once a second, and empties its cache if that is well past it. The loan is no longer counted as the replicas', so searches cannot get writes refused either.
A fixed share of the heap was the alternative. It would starve the caches of a roomy server, and take room that a full one does not have.

**Test.** `AnyThresholdTest.theCacheShrinksToItsLimitAndStaysThere` and `SearchMemoryTest.cachedForecastsTakeOnlyHeapThatTheReplicasCouldStillTake`.

**Cost.** On a nearly full server, forecasts for later times, estimates, and thresholds past about 14 in a shard are worked out in full each time.
