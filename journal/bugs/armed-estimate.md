# An estimate ignored the arm

**How it showed.** `/estimate` said 0.79 where a search said 0.998, and threw for values past 4e38.

**Cause.** It asked the plain forecaster, and rounded figures that were not finite.

**Fix.** It states the search's own probability. The mean cannot overflow, and a figure that is not finite is null. `expected`, `low` and `high` are still the plain forecast's.

**Test.** `ArmedEstimateTest` fails without the fix.

**Checked.** An independent check made 20,000 searches of 20 docks on three simulated servers, amid pauses, restarts and clocks that were wrong at the start, and held each row to the contacts. It compared about 3,000 estimates with searches, and found that they [went by the wrong clock](wrong-clock-leftovers.md).

**Cost.** None.
