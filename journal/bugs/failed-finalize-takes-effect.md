# A finalization that had failed took effect at the next restart

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/failed_finalize_takes_effect.py`.

**How it showed.** One disk stalled, so `upgrade finalize` exited with 1, and `status` showed the old version. Restarting a server then raised it.

**Cause.** The command stopped after some servers had written the new version to their folders.

**Fix.** Once its own folder has the version, the server puts it in use, whether or not the others could write it yet. They learn it from their next frame.

**Test.** `RollingUpgradeTest.shouldFinalizeThoughOneDiskStalls`.
