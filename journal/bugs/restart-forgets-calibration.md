# A restart or a split forgot the calibration

**Found** by reading the code, while mending [a split that turned doubt into certainty](split-turns-doubt-into-certainty.md).

**How it showed.** With no new reading, a restarted replica and the new shard of a split gave other probabilities than before, until they had learnt their calibration again.

**Cause.** A replica learns its calibration from its own searches, so no log entry holds it, and no image did. The calibration for later times, which takes days to learn, was also lost at every compaction.

**Fix.** From cluster version 9 on, a shard's image has both calibrations, in a field in which replicas may differ, like the planner's. It takes 22 kB, and is left out until a reading has tested a search.

**What is left.** A restart goes back to the calibration of the last snapshot, since the log's tail has the readings but not the searches. A shard that has no snapshot yet starts again.
To keep it exactly, searches would have to be logged, or the calibration would have to go by thresholds that nobody asked for. We tried neither.
No exact fix exists without that: two replicas with one log and different searches have different calibrations, and a restart has only the log.
The manual says that replicas' calibrations differ, and what a restart goes on from, so a client sees no more than it does when it changes servers.

**Test.** `KeptCalibrationTest`, which also shows that the probability changes without the field. Its case of a replica that has only the log is an expected failure.
