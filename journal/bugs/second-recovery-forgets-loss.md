# A second recovery forgot which sensors were missing

**How it showed.** One recovery found 37 sensors missing. A second lost a partition of the directory and no shard, and then counted 18. A backup with those 18 would have made answers complete without the other 19.

**Cause.** The marks of missing sensors are rows of the directory. Lost rows counted as a loss without names only if the same recovery had also emptied a shard.

**Fix.** They count so also while an earlier loss is open. Only the cluster's own backup, or `--abandon`, then ends it.

**Test.** `RecoveryStateTest.shouldStillOwnUpToMissingSensorsOnceTheRowsThatNamedThemAreLost`, which fails without the fix.

**Checked.** An independent check ran 40 seeds of two recoveries in a row on four to eight servers; 26 lost several sensors. No answer was complete while any was missing, nor after a restore that lacked one.

**Cost.** A second recovery that forces the directory makes the loss one without names, even if every mark survived.
