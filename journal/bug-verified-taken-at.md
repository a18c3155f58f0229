# A verified row was dated over five seconds back

**How it showed.** After a leader's stall, a verified row's `sent_at` was 5,080 ms after its `taken_at`, though the reading was fresh.

**Cause.** A charge was dated when it was planned, and its tick, from which it verifies, was read when it was proposed.

**Fix.** Both are read as it is proposed, the tick first. Both still come before the probe.

**Test.** `VerifiedTakenAtTest`, which fails without the fix.

**Checked.** No independent check has tried to break it.

**Cost.** None.
