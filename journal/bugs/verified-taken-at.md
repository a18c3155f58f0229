# A verified row was dated over five seconds back

**How it showed.** After a leader's stall, a verified row's `sent_at` was 5,080 ms after its `taken_at`, though the reading was fresh.

**Cause.** A charge was dated when it was planned, and its tick, from which it verifies, was read when it was proposed.

**Fix.** Both are read as it is proposed, the tick first. Both still come before the probe.

**Test.** `VerifiedTakenAtTest`, which fails without the fix.

**Checked.** An independent check made 20,000 searches of 20 docks on three simulated servers, amid pauses, restarts and clocks that were wrong at the start, and held each row to the contacts. None of about 6,000 verified rows was over 5 s old, by its contact or by its own dates.
With suspends of a second too, servers' clocks came to differ, and a few rows were dated up to 7 s back. By their contacts they were fresh.

**Cost.** None.
