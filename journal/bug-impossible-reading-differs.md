# Replicas differed on a reading that the first release had taken

**How it showed.** [A replay](upgrade-to-0.2.0.md) of 47b4fe5's entries gave other readings than its snapshots did, for sensors that had sent a fault code or a count far over their capacity.

**Cause.** That release took such values. Its snapshot now opens without the reading, while its log counts a miss and keeps the one before. The replicas could then disagree on whether a stored sample is new,
as after a [lowered capacity](bug-lowered-capacity.md). The comparison that mends that covered only sensors that had been changed.

**Fix.** It also covers those whose last contact left no reading.

**Test.** `DifferingReplicasTest.shouldAgreeOnADockThatWasNeverChangedAndLastSentNonsense`, which failed before.

**Left.** An app that saw the impossible value before the upgrade may see the reading before it afterwards, with its lower `seq`, until the sensor is read again. An entry does not say which release wrote it,
and those of aa481e6 must keep the earlier reading. Upgrading from 47b4fe5 to aa481e6 did the same.

**Attempts to break it.** None yet by an independent check.

**Cost.** Once, each replica logs about 40 bytes for each such sensor.
