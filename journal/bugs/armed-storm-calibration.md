# Probabilities are off in a storm among armed sensors

**How it showed.** In `storm-half-armed` on seed 792379, from two minutes behind the front, the calibration error is 0.068 for air, 0.067 for rivers and 0.047 for docks, where the gate allows 0.03. Air had also failed on an earlier seed.

**Cause.** Our first guess was that reports are an unfair sample: only sensors that crossed an edge send one, so a district that learns its move from them would misjudge the others.

**Fix.** [Reads of muted sensors now teach their district](armed-reads-hide-flood.md), and the test's armed case meets its limit in all twelve towns.

**Test.** `StormCalibrationTest` failed before that, at 0.045 for a town in which half of the air monitors are armed. Its stated probabilities between 0.2 and 0.5 were too high by 0.15 to 0.33.
The same town without arms gives 0.002, though that may only mean that it has too few uncertain cases for the gate to count them.
