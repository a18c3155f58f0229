# A cluster's own backup paused a sensor that had been registered again

**Found by** an independent check of restores, with `adb4a9b2:lab/bugs/operating/own_restore_pauses_sensor_registered_again.py`. No release had it.

**How it showed.** An id was imported before a takeover, and later removed and registered again. The cluster's own backup gave it the old sensor's name, budget, pause and mark.

**Cause.** The fields that [a restore fills in](../registered-before-restore.md) still count as never given, and the cluster's own backup filled them in too.

**Fix.** [A backup that is sent as the cluster's own](own-restore-revives-ended-arm.md) fills in nothing.
Counting those fields as given would leave a spare with the default budget, if the id was removed and imported again between two restores.

**Test.** `RegisteredBeforeRestoreTest.aClustersOwnBackupDoesNotPassOnWhatAnEarlierRestoreFilledIn`.
