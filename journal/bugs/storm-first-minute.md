# Probabilities are off in a storm's first minute

**How it showed.** In `storm-front`, over each sensor's first minute behind the front, the calibration error is 0.064 for bays and 0.039 for docks, where the gate allows 0.03. Air and rivers pass on that seed, but air fails on others.

**Cause.** Until a district's first readings show the storm, its forecasts are those of a calm day. For air, [most of the error](../storm-second-pass.md#air-after-an-outage) came from those ten seconds.

**What was tried.** Alerts between shards and earlier reads of sentinels help, but they are also most of the storm's peak of contacts, which is already over its target. [The second pass](../storm-second-pass.md) has the figures.

**Test.** `StormCalibrationTest` is an expected failure, at 0.043 for a town of air monitors.
