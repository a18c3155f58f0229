# An estimate ignored the arm

**How it showed.** `/estimate` said 0.79 where a search said 0.998, and threw for values past 4e38.

**Cause.** It asked the plain forecaster, and rounded figures that were not finite.

**Fix.** It states the search's own probability. The mean cannot overflow, and a figure that is not finite is null. `expected`, `low` and `high` are still the plain forecast's.

**Test.** `ArmedEstimateTest` fails without the fix.

**Cost.** None.
