# Just after a clock step, a predicted match had no age (fixed)

**How it showed.** Burn seed 15880013, on b229bcd2, failed the check of labels five times: predicted matches had no `age_s`.

**Cause.** While a server's time is in doubt, only the leader's tick gives an age. A push has no tick, so a sensor whose newest evidence was a push had no age.
But a push of the same value waits behind a reading that still verifies. That row was a verified match with no age, and became a predicted match with none when it ran out.
The limit on [forecasts against a fresh reading](leap-defies-fresh-reading.md) was skipped for the same sensors.

It takes a step on a follower. A step on the leader ends the verification, which is why our first two attempts at a test showed nothing.

| Option | Verdict |
|---|---|
| Make a row with no age unchecked when it runs out | Counts, watches and every client would need the rule, and the row's age is in fact known. |
| **While a reading can verify, let its tick stand in for a wall clock that is of no use** | Built, in `Verdicts`. The push came after the reading, so the age is at most 5 s too old, and never too young. The limit on the forecast applies by that age. |

**Test.** All four cases of `AgeAfterClockStepTest` fail without the fix. `ServiceOddsTest` has a case for the limit. The seed passes on b229bcd2 with this change alone.

**Cost.** One comparison for each row off the fast path, not measured. Nothing that is stored or sent changes its format.
