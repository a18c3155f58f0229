# `top` and its check disagreed about a threshold with more than four places

**How it showed.** On c664ba1b, which changed how reads are confirmed, `BruteForceTest` found a `top` answer without a sensor that its scan expected. The test passed again after the revert.

**Cause.** The answer was right, and the scan was wrong. The sensor's probability was 0.940175, which is shown as 0.9401, and `reject_below` was 0.940126. Labels go by what is shown, so the sensor was rejected.
The scan compared the unrounded value. The commit had only moved the simulated timing, and so the probability.

We first guessed that a quorum read had put the sensor in doubt between the two scans. But both scans and the search ran at one simulated instant, and the sensor came back with lower thresholds.

**The product had the same slip in one place.** `ShardSearch.isLikely` compared the unrounded value with `confidence`. With `confidence=0.30005`, `top` listed an unchecked sensor at 0.30007 as a match.
That needs a `confidence` under 0.5 with more than four places.

**Fix.** Both now go by the probability that is shown. The scan rounds with its own decimal arithmetic, and keeps its seeds, workload and exact comparison.

**Tests.** `ShardSearchTest.topHoldsBothThresholdsToTheProbabilityThatIsShown` has both cases. A new property of `BruteForceTest` puts the threshold just under some sensor's probability, and fails without the fix.
Other seeds showed [a second bug](top-skips-nearer-match.md).

**Cost.** None.
