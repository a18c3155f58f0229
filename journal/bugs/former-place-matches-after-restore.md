# After a restore, a sample from a former place matched, if the id was registered in the new cluster first

**Found by** an independent check on real processes, with `adb4a9b2:lab/bugs/operating/former_place_matches_after_restore.py`.

**How it showed.** After a backup, a new dock pushed 12 bikes and moved 5 km. The cluster was lost. The dock was registered at its new place in a new cluster, and the backup was restored. The source repeated its push, and the dock matched.

**Cause.** Only ids that were registered after a restore were taken to have an unknown past.

**Fix.** The end of the restore [rules out samples from before such an id was registered here](../registered-before-restore.md).

**Test.** `RegisteredBeforeRestoreTest.anIdThatTheBackupLacksTakesNoSampleFromBeforeItWasRegistered`.
