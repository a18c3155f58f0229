# A backup lost a push that was waiting

**How it showed.** An independent check of the operator's tools found it on real servers, with `lab/bugs/operating/backup_loses_waiting_push.py`.
A backup was taken while a push of 12 waited for a read. The restored dock showed its older 0 for good.

**Cause.** The model in the backup had the value, but nothing said that it had yet to be shown.

**Fix.** Each sensor in a backup has an `order`, which holds that mark. It is opaque, as the model is, and is left out until the upgrade is finalized, since 0.3.0 refuses a field that it does not know.

**Test.** `PushesAcrossLivesTest.shouldRestoreAPushThatWasWaitingForARead`.
