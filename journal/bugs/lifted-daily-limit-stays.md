# A daily limit that was lifted still stopped reads

**Found by** an independent check of devices, on a real server.

**How it showed.** A sensor with one read a day was read. Its limit was then lifted by a write that changed its kind, or by a removal and a new registration. It was not read for 23 hours.

**Cause.** Only a sensor that stayed in its shard had its debt forgiven. One that arrived took over the whole debt that it carried.

**Fix.** From cluster version 11, every sensor that is placed has its debt [bounded by its present limits](../restore-over-registered-sensors.md). Any write also mends a sensor that is stuck already.

**Test.** `EveryLimitTest.aLimitThatIsLiftedOnAnyPathEndsWithinTheHour`. The sensors of `EveryFieldTest` now have a daily limit of 1, which explains the debt that it plants.

**Cost.** None.
