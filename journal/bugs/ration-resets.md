# A rebuilt shard gave apps a new allowance

**How it showed.** Just after a bulk load an app got 676 verifying reads in 30 s, where its ration is 375.

**Cause.** Each planner began with full allowances: after a rebuild, a split or a change of leader.

**Fix.** The two allowances of each app travel in advice and snapshots. The count for each sensor does not, since slots differ; so a new planner may take three
repeats of a sensor for first reads, within the shard's allowance.

A leader that takes over a rebuilt state also hands it what apps have spent since its image was taken.

**Test.** `AllowanceTest` and `SplitInPiecesTest.shouldNotRefundWhatAnAppHasSpentMeanwhile` fail without their part of the fix. `LimitsTest` repeats the bulk load on a real server.

**Attempts to break it.** An independent check had an app spend its savings while a split was under way. The parent's remainder had been built from the state at the seal, so the app
got another 242 reads; a rebuild after a bulk load has the same gap, for as long as it takes. The hand-over came of that. A split's child still begins with the allowance of the seal, as a shard of its own.

**Cost.** A few bytes a second to each follower while an app verifies.
