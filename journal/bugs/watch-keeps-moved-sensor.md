# A watch kept a sensor that had moved into a missing area

**How it showed.** An independent check found it by reading, and a unit test confirmed it. It was not seen on a cluster.

**Cause.** Overlapping watches share one search. Suppose that a sensor moves to another shard, which goes missing before the next search. That shard's unconfirmed row kept the sensor at its old place, with its old label.
A watch of only the old place does not touch the missing area, so it went on saying that it was complete.

**Fix.** `KnownRows` keeps a sensor only if a current replica lists it, or if its known place is in a missing area. So the sensor leaves, as it already did when no replica of the missing shard answered.

**Test.** `KnownRowsTest.aSensorThatHasMovedIntoAMissingAreaLeavesItsOldPlace` fails without the fix.
