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

**Cost.** About six reads a district after a restore, and the usual patrols after that.

**Test.** `RestoreInAStormTest.thatStormIsFoundOnceSensorsMayBeRead` failed without the fix. Two more cases there have sensors that were imported first, and bound the reads in calm.

## Two more fixes in 0.5.0

**Small districts had no later patrols.** Ten minutes into a storm, none of 60 monitors had been read, and all were rejected. We had left that, since patrols would add reads to every small fleet.
A patrol's worth is now topped up to that of a district of 128, but only for sensors that answers list. A fleet that nobody asks about pays nothing, and its old readings give no sure label anyway.
One sensor in 32 is on patrol in each three minutes, as in a large district, which bounds the cost at 0.6 reads an hour for each. Six at a time, as in the first patrol, could have cost a fleet of six 20 each.
The price of that bound is time: a district of 10 has a patrol in about every fourth turn. `PatrolTest` has the storm and the cost.

**The first patrol stopped too soon.** It ended as soon as one reading had given the district an outlook, and one or two readings did not always suggest a move. On 5 of 20 seeds the storm was missed after one or two reads.
The patrol is now six sensors in fixed places of the district's list, and each is read once. All 20 seeds find the storm. The test has the five that failed.

**Not fixed: the first 260 s.** [The rule for neighbours](../confirmed-turns.md) does not reach it, since these labels agree with the sensors' own readings. The one cure is to make every restored sensor unchecked until it is read.
We did not build that. A spare would then answer nothing for sure, and a planned move would lose every label for minutes, against a storm that the model expects once in 200,000 s. A running cluster also takes about five minutes to find a storm that nobody asks about.
