# Counts beside moving sensors filled the heap

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/searches/counts_beside_moves_fill_heap.py`.

**How it showed.** With 3,000 sensors on the move, about 1,600 counts with different thresholds ended a server with 600 MB.

**Cause.** A shard's totals are shared for 100 ms, but were kept until there were 4,096. Each held a copy of the shard's recent moves.

**Fix.** `SingleFlightCache` is bounded by bytes: a 128th of the heap for totals, and as much for answers. A search is also charged for the moves in its parts.
Expiry by a timer was considered. It bounds memory only by how much the cores can allocate in 100 ms.

**Test.** `SingleFlightCacheTest.largeResultsAreKeptOnlyUpToTheirBytes`.
