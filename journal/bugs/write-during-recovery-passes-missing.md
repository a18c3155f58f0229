# A write during a recovery took a lost sensor for an unknown one

**Found by** an independent check of clients' records, on real processes, with `lab/bugs/recovery/write_during_recovery_passes_missing.py`.

**How it showed.** A shard is lost whole. A removal that waits through `servers recover` gets a 200 with `existed: false`, where a 409 is promised. The restore then brings the sensor back.

**Cause.** The recovery marks a lost sensor's row as missing and takes its home away, so the row no longer counts as closed. But the mark counted only once the metadata had the loss, which is recorded at the recovery's end.

**Fix.** A mark also counts if the recovery that made it is still under way, or is later than any that this server has heard of. Closing such rows would do too, but the recovery chooses its own rows by the same rule.

**Cost.** None known.

**Test.** `WriteIntoReplacedShardTest.shouldRefuseToRemoveALostSensorAtEveryMomentOfTheRecovery`
