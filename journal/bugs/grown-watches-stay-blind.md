# Watches stayed blind after their scopes grew

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/grown_watches_stay_blind.py`.

**How it showed.** 8,000 gauges were added under an app's 100 watches. All of them said `complete: false` for good, on an idle server, and missed a flood.

**Cause.** A grown scope was charged by force, until the app had no room left for the watches' own searches. A group took every such refusal for a passing overload.

**Fix.** The budget now knows how much of each app's memory is standing. Once that is halfway from the watches' share to the share of large searches, the app's groups end with a 429, one at a time, until the rest fit. A group whose searches are refused for 10 s, for whatever reason, also ends.
Ending a watch as soon as it cannot grow was the simpler option. But a burst of searches, or the operator's bulk load, would then end watches that fit.

**Test.** `WatchTest.aWatchWhoseSearchesAreRefusedForLongIsEnded`, and the test before it.
