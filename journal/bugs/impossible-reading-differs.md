# A reading that the first release had taken gave way to an older one

**How it showed.** [A replay](../upgrade-to-0.2.0.md) of 47b4fe5's entries gave other readings than its snapshots did, for sensors that had sent a fault code or a count far over their capacity.
In all 20 seeds that sent such values, a replica came to show a lower `seq` than the release had.

**Cause.** That release took those values. Its snapshot now opens without the reading, while its log counted a miss and kept the one before. The replicas could then also disagree on whether a stored sample is new,
as after a [lowered capacity](lowered-capacity.md), and the comparison that mends that covered only sensors that had been changed.

**Fix.** Such an entry now leaves no reading, as the snapshot does. An entry of aa481e6 must still keep the earlier one, and does not say which release wrote it. But every release since the first logs news of its gateways,
so a shard that has none is the first's. The comparison also covers sensors whose last contact left no reading, which mends a wrong guess and replicas that differ already.

**What failed first.** The comparison alone made the replicas equal, but on the older reading.

**Tests.** `ReleasedLogTest.shouldShowNoReadingFromBeforeOneThatIsNowImpossible` and `DifferingReplicasTest.shouldAgreeOnADockThatWasNeverChangedAndLastSentNonsense` each fail without their part.
None of the 20 seeds goes back now, and aa481e6's logs replay as before.

**Attempts to break it.** An independent check read the comparison's part, and ran nothing.

**Cost.** Once, each replica logs about 40 bytes for each such sensor.
