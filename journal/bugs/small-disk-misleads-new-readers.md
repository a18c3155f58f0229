# A small disk hid kept readings from a new reader, and later stopped every new reader

**Found by** an independent check of the feed, on real processes. With one server of three short of disk, a new reader there got 173,303 of 200,000 lines and no gap. On a lone server that had room again, every new reader met one `lost` gap for each file that had been given up.

**Cause.** A new reader began at `DiskRoom.shedThrough`, which only that server knew, and which it forgot at a restart or once it had room.

**Fix.** A new reader goes only by what the shard has dropped. When a server gives up files, it asks who still has them. If nobody does, it has the shard drop them with a command (`FeedStep.drop_through`, cluster version 11). Every member must answer, since one that is down may return with the files.
Storing each server's mark in a file was the other option. Every new reader would then have had to survey the servers, and the marks would have been lost as replicas moved.

**Tests.** `FeedFilesTest.oneSmallDiskHidesNothingFromANewReader` and `whatEveryServerGaveUpStaysExpiredOnceThereIsRoomAgain`.

**Cost.** Between the deletion and the command, and until an upgrade is finalized, a new reader can be told of an `expired` gap.
