# Rows of an incomplete answer had no estimates

**How it showed.** An independent check left it as a lead, and a test confirmed it. The guarantees say that they have.

**Cause.** `Labeller` left out `expected`, `low` and `high` together with the reading.

**Fix.** It leaves out only the reading.

**Test.** `IntervalTest.anIncompleteAnswerHasIntervalsToo`.
