# Removed ids filled the heap

**How it showed.** A server with 0 sensors ran out of 256 MB before 200,000 ids had come and gone, at 680 bytes each. Nothing was refused.

**Cause.** [Dead slots](moves-never-freed.md), and three things that stay for ever as objects and were not counted: the directory's row, its tombstone, and the shard's fence.

**Fix.** Slots are freed. Fences are columns and tombstones are bytes, and [the guard](heap-guard.md) counts both.

We did not drop them. A fence stops a `Place` from a server that may have been paused for any time. Versions count for each id, so a floor for the shard would also
refuse a sensor that moves in with a low one. A tombstone's debt does not run down in the directory, which has no clock, and an arm has no end in time. A forced
recovery also reads fences as evidence. So ever new ids still grow the heap, slowly, until new sensors are refused.

**Test.** `HeapGuardTest.shouldCountWhatRemovedSensorsLeaveBehind`. An independent check ran the first case again: after 360,000 ids the server had 60 MB live,
and before 400,000 it refused new sensors and stayed up.

**Open.** `HeapGuardTest.shouldTakeNewSensorsHoweverManyHaveComeAndGone` is expected to fail. So is `GatewayLimitTest.deletedGatewaysLeaveTheMetadata`: the metadata keeps a tombstone for each deleted gateway, which the limit of 20,000 does not count.
Servers learn of a deletion from that tombstone, however long they were away. Dropping it needs a horizon, and a whole copy for any server behind that. Neither fix has been attempted.

**Cost.** A snapshot's fences follow its sensors as rows, where they were in its header. Both are read.
