# Two planted bugs were caught only by luck

**How it showed.** `PlantedBugTest` missed `EndlessLease` and `StaleRead` after the log got a second fsync, caught them after other changes, and then missed them again.

**Cause.** Both bugs trust a lease or a proof for too long, so the server that is cut off must have had one for every shard. The drill sent about six queries to three servers before its cut. We inferred this from the code and from the effect of the fix, and did not trace a run.

**Fix.** They are planted in a new drill, which has the same cut after ten busy seconds. The checker then sees 5,114 and 3,948 violations, where it saw none. The product must still pass the old drill, and the new one too.

**Test.** `PlantedBugTest`, with `Drill.CUT_OFF_AFTER_SERVING`.
