# Counts, groups, rankings and tiles went by forecasts that a listing distrusts

**Fixed.** A gauge that was known to be stuck made its river safe at 0.9999. `top` and `any` left out a gauge with no warning level for as long as it kept reporting.

**Found by** an audit of the stated limits, and an independent check of the searches.

**Cause.** `Verdicts` decided whether a forecast may give a label, but sums took the raw probability. And it decided by age alone, so a sensor with no forecast at all was "trusted", which `top` took for "ruled out".

**Fix.** `Verdicts` notes its decision for every sensor that it judges, and sums take NaN for one that it distrusts. A sensor with no probability is never trusted. See [the design](../judged-inputs.md), which has the options and the cost.

A sensor without its bound also lost `expected`, `low` and `high`, because its NaN was taken for a lack of evidence. `Labeller` now asks whether it has a chance of any value.

**Tests.** `BruteForceTest.soDoesEveryModeWithEveryOptionBesideBrokenSensorsEditsAndRestores`, `EnoughMatchesTest`, `TileEncoderTest` and `JudgedInputsTest`.
