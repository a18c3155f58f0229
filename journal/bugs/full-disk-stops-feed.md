# A lone server with a full disk does not give the feed's last lines

**Open.** Nothing is lost: the reader gets 503s, and goes on once there is room. Searches work meanwhile.

**Found by** an independent check of the feed, on real processes, and since staged in the simulation.

**Cause.** A page ends at a stamp that every shard's clock has reached. A quiet shard raises its clock with an entry, which a full disk refuses.

| Option | Why not |
|---|---|
| Raise the clock only in memory | After a restart with a clock that is behind, a line could get a stamp below a cursor, and be missed in silence. |
| Move each kind's place by itself | A kind's own quiet shards have the same problem, and a sensor that changes its kind could come out of order. |
| Keep every quiet shard closed ahead of time | Each would log an entry twice a second, with no reader. |

No option was built. **Test.** `FeedFilesTest.aLoneServerWithAFullDiskStillGivesWhatItSaved` is expected to fail.
