# A backup lacked the read caps of removed sensors

**Found by** [an independent check of the upgrade to 0.5.0](../checking-the-upgrade-to-0.5.0.md), and left open because formats were frozen.

**How it showed.** A sensor with a cap of 15 was removed, and the cluster was replaced from a backup. Registered again, the sensor had its whole budget. Beside an arm that its device still holds, that allows 45 contacts in an hour.

**Cause.** The cap was in the sensor's tombstone, and a backup has no tombstones.

**Fix.** From cluster version 11, a backup's first line has `origin.removed_caps`, which earlier releases ignore. A restore gives each such id its cap: in its tombstone, or in its shard if it is registered again already.
The other cure was to cap every new id at 25 in such a cluster. That is too much for a sensor whose cap was 15, and it would cost all other sensors a sixth of their reads for good.

**Tests.** `ReadCapTest.shouldOutlastARemovalAndThenARestoreIntoANewCluster`, which was an expected failure, and `TakeOverTest.aRemovedSensorsCapGoesThroughTwoBackups`.

**Cost.** A backup goes through the directory once more, with one request for each 2,000 ids. The first version did not charge a page to its caller, and `LargestInputsTest` filled the heap with 400 such requests.

**Left.** The caps are read before the sensors, so one that is removed while the backup runs can be in neither part. A sensor of which a forced recovery finds no copy has no cap either, since nothing is left that knows it.
