# An import before the restore erased the budgets, devices and marks of missing sensors

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/import_before_restore_resets_budgets.py`.

**How it showed.** A nightly import ran between a recovery and its restore. The lost sensors came back with 30 reads an hour, no device and no mark, and both commands exited with 0.

**Cause.** `SensorWriter` took a missing id for a new one, and filled in defaults. A restore replaces nothing. An import beside an unfinished restore did the same.

**Fix.** A write that leaves fields out gets a 409 if its sensor may be missing. See [the design](../missing-sensors.md).

**Test.** `MissingSensorsTest`, the cases whose names begin with `anImport`.

**Cost.** To import in place of a restore, the operator must now run `restore --abandon` first.
