# A small town can miss its aim

**Found** by [running a test on other seeds](../leads-checks.md). **Open.**

**How it showed.** We replayed eight hours of twelve towns of 1,000 docks, seeds 6 to 17. One missed `quality`, with 0.49% false matches where 0.48% is allowed. Two others missed `slices`, and two `verification`.

**Cause.** It is not traced. Every miss of `quality` so far has been by about 2%, which suggests that the controller's margin for luck is too small for eight hours.

**Fix.** None was tried. A wider margin changes the reads of every cluster, and there was no time to replay the whole city with it.

**Test.** `SavingTest.everyGatePassesInOtherTownsToo` is an expected failure.

## A cause

The controller knew that it was overspending, and [was too slow to put that right](../gates-in-any-city.md). It is now three times as quick. Of six towns in the rig, two failed a gate before and none after.
The test's seven towns still do not all pass, and it stops at the first that fails. In 0.5.0 that one misses `slices`, with 0.68% false matches among the least-asked docks, where 0.60% is allowed.
