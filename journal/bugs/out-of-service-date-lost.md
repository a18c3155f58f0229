# A restart lost the date of an "out of service"

**How it showed.** `RebuiltStateTest` failed on all eight seeds once it met the fix of [out-of-service-never-expires](out-of-service-never-expires.md).
It was never released.

**Cause.** The word's date is kept in a column of the last reading, and a rebuilt state filled those columns only for a sensor that had a reading.
So for a sensor that had only ever said "out of service", a replica that had restarted called it unchecked while the others rejected it.

**Fix.** `ShardState.install` keeps the date in either case.

**Test.** `RebuiltStateTest`, unchanged.

**Cost.** None.
