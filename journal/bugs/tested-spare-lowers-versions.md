# Versions fell when a spare that had tested a backup took over

**Found by** an independent check of the fixes, with `adb4a9b2:lab/bugs/operating/tested_spare_lowers_versions.py`.

**How it showed.** A spare tested a backup, another cluster restored it later and was lost, and the spare took over. `version` fell by millions.

**Cause.** Versions leapt once for each backup, so the spare kept the floor of the day of its test.

**Fix.** Each restore of another cluster's backup with `--old-cluster-stopped` makes them leap to the clock. So running that command twice saves every sensor again, and ends their ETags.

**Test.** `TakeOverTest`, and `SuccessiveClustersTest.aSpareThatTestedTheBackupTakesOverAboveALaterCluster`.
