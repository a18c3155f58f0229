# An armed sensor's chances disagreed

**How it showed.** A gauge had 0.928 for all values and 0.9986 for a part of them, and NaN for a range beyond its kind's.

**Cause.** Each range got its own floor of risk, even one with no edge to cross, and an undecided range got none. `Exit` divided infinities.

**Fix.** A range of all values or none keeps the plain forecast. Exits are named by the arm's own edges. A two-sided range is no likelier than either side, and an
undecided one lies between its decided parts and its decided whole.

**Test.** `ArmedChancesTest`, `ArmedImpossibleRangeTest` and the nested ranges in `ArmedOddsTest` fail without the fix.

**Checked.** An independent check asked about 3,000 nested ranges of armed docks. None was NaN. A few were out of order, and so are [plain forecasts from the cache](cached-ranges-disagree.md); it did not show that the cache explains them all.

**Cost.** Up to five more cached forecasts for an armed sensor, where the range is two-sided or undecided.
