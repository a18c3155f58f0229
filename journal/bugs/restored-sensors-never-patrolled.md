# A restored cluster never looked for a storm

**Found** by a test of [a lead](../leads-forecasts.md): a backup from just before a storm is trusted.

**How it showed.** Sixty air monitors rose sevenfold just after a backup. With no search in between, the restored cluster still rejected them 560 s later, though it could have read them since 260 s.

**Cause.** There were three, each enough by itself.

- A restored sensor counts as possibly armed until its first read, and an armed sensor is never a sentinel. So after a restore or a forced recovery, none was.
- A district that has learnt from no reading has no outlook, and so was never due a patrol. A backup has no districts.
- A patrol is worth less than its price in a district of under about 110 sensors.

**Fix.** A sensor that is only assumed to be armed may be a sentinel. In a district with no outlook, about six such sensors are on patrol, whatever its size. Nothing changes for a cluster that has had no restore or recovery.

**What is left.** No sensor may be read for the first 260 s. A calm backup and one from just before a storm are the same bytes, so until then the cluster must trust both or neither.
The manual says that a spare answers from forecasts, and `aCalmBackupForecastsAtOnce` holds it to that. So `aStormJustAfterTheBackupLeavesNoMatchRejected` stays an expected failure: the two tests give the cluster the same input.
Small districts get no later patrols. We left that, since it would add reads to every small fleet.

**Cost.** About six reads a district after a restore, and the usual patrols after that.

**Test.** `RestoreInAStormTest.thatStormIsFoundOnceSensorsMayBeRead` failed without the fix. Two more cases there have sensors that were imported first, and bound the reads in calm.
`PatrolTest.soIsOneOverASmallDistrict` is an expected failure, with no restore. Ten minutes into a storm, none of 60 monitors has been read, and all are rejected. A district of 400 finds the same storm.
