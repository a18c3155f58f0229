# A gauge that reported a flood early was forecast to rise by it again

**Found by** an independent check of labels, on real processes.

**How it showed.** Twenty gauges that push on change reported a rise from 1 m to 2 m, nine minutes before sixty that push in rounds. The twenty were then expected at over 4 m, and were rejected for "under 2.5 m".

**Cause.** A push on change teaches its district nothing, so the district dated the step from the round, after those pushes. A forecast asked whether a reading had shown a step already only if the two were within 150 s. A second push also replaced the sensor's anchor, which was the only record that it had jumped.

**Fix.** A sensor keeps its anchor through a jump of its own, or a run of small pushes, for up to an hour (`Neighbours.anchorOfOwnJump`, from cluster version 11). A forecast counts what the sensor has shown beyond its district as part of the district's next move (`LevelShiftResponse.lead`). [The design](../heeding-own-readings.md) has the options.

**Test.** `OwnReadingTest.aForecastNeverAddsWhatTheSensorHasShownAlready`.

**Cost.** Such a gauge is `unchecked` for thresholds between the two accounts, until it reports again.
