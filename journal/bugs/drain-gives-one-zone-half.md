# A drain gave one zone half of every group for a moment

**How it showed.** An independent check of operations found it (`adb4a9b2:lab/bugs/operating/drain_gives_one_zone_half.py`). With zones of two, two and one servers, a drain left four voters for about 2 s. Losing the full zone then stopped the cluster.

**Cause.** `CopyRepairs` dropped the draining server without a look at zones, and only a later round dropped the fourth voter. Its three other kinds of plan did not look either.

**Fix.** Every plan of `CopyRepairs` now passes the check that growing and shrinking use, so five voters become three in one joint step. Servers that are down or draining are the first to be left out.

**Test.** `ZonesDuringDrainsTest`, which looks after every event. Four of its five layouts failed.
