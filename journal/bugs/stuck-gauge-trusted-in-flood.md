# A stuck gauge was trusted once its neighbours flooded

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/stuck_gauge_trusted_in_flood.py`.

**How it showed.** A gauge had read 1.05 m for three days. Its neighbours rose, it said 1.05 m again, and it verified as low water.

**Cause.** A change of zero counted as following the district's move, which reset the time for which the value had been held.

**Fix.** From cluster version 9 on, a stuck sensor's unchanged reading only adds to that time (`Track.hold`). It teaches neither its own model nor its district.

**Test.** `StuckSensorsTest.whenItsNeighboursFlood`.
