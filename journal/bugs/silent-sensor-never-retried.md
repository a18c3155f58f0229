# A silent sensor was never tried again while others moved

**Found by** an independent check of labels: `lab/bugs/labels/silent_sensor_never_retried.py`.

**How it showed.** While 600 monitors on buses kept moving, a mended monitor stayed `no-reply` and was never contacted, even with `confidence=1`.

**Cause.** The moves made the shard compact itself about every 40 s. Each new planner began every silent sensor's pause again, so no longer pause ever ended.

**Fix.** A planner inherits those pauses from the one that it replaces. A restart still begins them again, once.

**Test.** `FairTriesTest.aSilentSensorsPauseEndsDespiteRebuildsIfItIsInherited`.
