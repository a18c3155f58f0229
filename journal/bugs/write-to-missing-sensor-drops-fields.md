# A write to a missing sensor dropped its newer fields

**Found by** an independent check of the operator's tools, on five real servers.

**How it showed.** A nightly job wrote the fields that 0.4.0 had, while its sensor was missing after a recovery. It got a 200. The restore then passed the sensor over, and its `reads_per_day`, `reach` and `heartbeat_s` were gone.

**Cause.** `SensorDraft.leavesFieldsOut` had a list of its own, which left those three out on purpose, so that a client of 0.4.0 could still write a whole sensor.

**Fix.** That list is deleted, and the check uses `DefaultedField`. Exports as JSON Lines, GeoJSON and GBFS had the same mistake: they left out the three fields at their defaults, so importing one did not reset them. They now state them.

**Tests.** `MissingSensorsTest.aWriteThatLeavesOutAnyOneFieldIsRefused` takes its fields from the draft's own components. `RoundTripTest.anExportResetsTheFieldsThatHaveTheirDefaults` has the exports.

**Cost.** A client of 0.4.0 gets a 409 for a sensor that is missing, or unknown during a restore, until the restore has ended or is abandoned.
