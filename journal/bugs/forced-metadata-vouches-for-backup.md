# Forced metadata vouched for a backup that lacked a sensor

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/operating/restore_claims_to_cover_later_sensor.py`.

**How it showed.** A server was down while a sensor was added, and was then the only survivor. `restore` exited with 0, and answers were complete without that sensor.

**Cause.** The survivor's metadata still had the backup's mark, which the addition had taken away.

**Fix.** A recovery that forces the metadata drops the mark. See [the design](../missing-sensors.md).

**Test.** `BackupCoverageTest.shouldNotTrustTheMarkInMetadataThatWasForced`.

**Cost.** After such a loss, `restore` always exits with 1 and asks for `restore --abandon`, even if nothing was added.
