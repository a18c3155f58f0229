# A range can be less likely than a part of it (open)

**How it showed.** In an attempt to break [armed-chances-disagree](bug-armed-chances-disagree.md), on a shard of 20 erratic docks with no history. About one nest of ranges in 50 was out of order by over 0.01, and the worst by 0.13.
One of those docks held no arm.

**Cause.** Each edge's forecast is cached from its own moment, for up to four minutes, while other sensors' readings change the shard's model. Without the cache the same test has no reversal.

**What was tried.** Renewing all of a sensor's cached edges whenever one runs out took the test's worst case from 0.14 to 0.11, since that can still fall between two questions. It was not kept.
Forgetting the cache at each reading would make every forecast cost about a hundred times as much.

**Test.** `CachedRangesTest`, expected to fail.
