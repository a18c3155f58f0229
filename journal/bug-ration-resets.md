# A rebuilt shard gave apps a new allowance

**How it showed.** Just after a bulk load an app got 676 verifying reads in 30 s, where its ration is 375.

**Cause.** Each planner began with full allowances: after a rebuild, a split or a change of leader.

**Fix.** The two allowances of each app travel in advice and snapshots. The count for each sensor does not, since slots differ; so a new planner may take three
repeats of a sensor for first reads, within the shard's allowance.

**Test.** `AllowanceTest` fails without the fix. The bulk load was not repeated on real servers.

**Cost.** A few bytes a second to each follower while an app verifies.
