# `top` skipped its nearest matches once an allowance was spent

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/searches/top_skips_nearest_when_allowance_spent.py`.

**How it showed.** With `confidence=1`, the answer had docks at 300 m and 10 m, in that order, and lacked the one at 20 m. All were unchecked for `budget`.

**Cause.** The shard took the refused sensors for late, and cut its rows by that. The coordinator corrected the reason afterwards.

**Fix.** A shard's order no longer depends on reasons. Late rows give way once, at the coordinator, after the reasons are final. See [one order for top](../one-order-for-top.md).

**Test.** `BruteForceTest.soDoesTopBesidePushesSplitsSlowRepliesAndSpentAllowances`.
