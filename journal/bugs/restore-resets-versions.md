# A restore into a new cluster set every version back to 1

**Found by** an independent check of the operator's tools, with `lab/bugs/operating/restore_resets_versions.py`.

**How it showed.** A job that held the ETag `"1"` rightly got a 412 before the cluster was lost. After the restore it got a 200, and undid the operator's change.

**Cause.** Only a forced recovery made versions leap.

**Fix.** The restore of another cluster's backup makes them leap too, even for sensors that were registered before it. See [the design](../numbers-across-clusters.md).

**Test.** `SuccessiveClustersTest.noVersionIsGivenOutTwice` and `sensorsThatWereRegisteredBeforeTheRestoreLeapOnce`.

**Cost.** Versions then have 16 digits, as after a recovery.
