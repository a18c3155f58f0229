# The feed gateway refuses the count of a busy valet station, which the import would allow

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/gbfs-valet-station.py` shows it. The cause comes from reading the code.

**Page:** docs/reference/import-formats.md: "A valet station's capacity counts as unknown", since GBFS defines it as unlimited. docs/sensors/gbfs.md offers the import and the gateway as two ways to register the same stations.

**Steps:** A valet station with 10 docks has no bikes, and then 64.

**Expected:** It matches a search for 5 bikes.

**Got:** It stays rejected on its old count. The log says "value is far more than the sensor's capacity".

**Cause:** StationRegistrar.draftOf ignores is_valet_station, which JsonRows heeds. Kind.accepts then refuses a count that is far over the capacity.

**Fix.** A valet station is registered with no capacity, as by the import.

**Test.** `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount`.
