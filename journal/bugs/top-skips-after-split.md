# `top` skipped a verified match after a split

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/searches/top_skips_verified_after_split.py`.

**How it showed.** A shard split while a search waited. The answer had a verified match at 500 m, and lacked one at 100 m.

**Cause.** The neighbour was asked only as far as a row whose place depended on a lone late match. The neighbour brought a second late match, so a row from beyond that distance moved up.

**Fix.** The area is narrowed only to a distance beyond which no row of the answer can lie, whatever other shards bring. See [one order for top](../one-order-for-top.md).

**Test.** `BruteForceTest.soDoesTopBesidePushesSplitsSlowRepliesAndSpentAllowances`.
