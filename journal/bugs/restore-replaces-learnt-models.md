# The restore after a recovery replaced what surviving sensors had learnt

**Found by** an independent check of the operator's tools.

**How it showed.** Two monitors lost three weeks of habits to a restore that printed "Restored 0 sensors".

**Cause.** A sensor with no reading and no upload counted as having learnt nothing. But a recovery clears every reading of a forced shard.

**Fix.** A registered sensor gets the backup's model only if its own is blank.

**Test.** `RestoreBesideSensorsTest.shouldKeepWhatTheSurvivorOfARecoveryHasLearnt`.
