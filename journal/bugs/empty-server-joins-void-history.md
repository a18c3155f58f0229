# An empty server followed a void recovery

**Found by** an independent check of the fixes for rival histories: `lab/bugs/recovery/empty_server_joins_void_history.py`.

**How it showed.** A removed server was recovered, and kept running. A real server then got a new disk, and followed that one against most of its seeds. The cluster was left with two copies.

**Cause.** Only the metadata shows that a recovery is void, and an empty server has none. Its seeds were counted by cluster and not by history.

**Fix.** A server without metadata follows a recovery only if more of its seeds have than have not. Otherwise it takes the metadata from those that have not, and then judges like any other. Seeds without metadata do not count, or two empty ones could hold each other back for ever. If only the rival answers, nothing can tell.

**Test.** `RivalHistoriesTest.shouldKeepAnEmptyServerFromAVoidRecoveryAmongItsSeeds`
