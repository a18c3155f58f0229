# A leader whose disk hung kept the lead

**How it showed.** A leader's fsyncs never returned. After 12,288 entries its shard refused every write, for good.

**Cause.** Only a write that *failed* counted as a stalled disk. The followers committed without the leader, whose snapshot never finished, until its log was full.

**Fix.** A write to the log that has taken 10 s counts as failed until it ends, and the rest is [as for a failed disk](failed-disk-never-dropped.md). Its twin is a disk that takes the log and refuses snapshots: a replica whose log has been full for 10 s for want of one
cannot store either, and a server that has lately failed to write or fetch one is given no new replicas.

**Tests.** `HungDiskTest` failed before. `StoppedDiskTest.aLeaderWhoseDiskHasRoomOnlyForTheLogHandsOver` fails with only the twin's fix taken out.

**Checked.** An independent check ran 54 seeds with a full, failing or hung disk, followed within 20 s by a restart of that server, another or all. Nothing broke.

**Cost.** A server whose fsyncs take over 10 s refuses writes meanwhile. No election could finish on such a disk before either.
