# A start deleted a snapshot on the word of an unsynced checkpoint

**How it showed.** A kill between a checkpoint's write and its fsync, and a loss of power in the next start, emptied a lone server's group of all 95 acknowledged writes.

**Cause.** The start read the checkpoint from the page cache and deleted the snapshot before it. The power then took the checkpoint.

**Fix.** A snapshot that any record names is cleared away only once the log that was read is durable. One that no record names still goes at once, since it may be what keeps the start from syncing on a full disk.

**Test.** `UnsyncedCheckpointTest` fails with only the fix taken out. As first written it timed out when a schedule let the snapshot begin before it started to watch. Such a seed now goes on to the same check, and at least 15 of the 20 must hit the moment.

**Checked.** An independent check killed a lone server and cut its power at random, just after writes to its disk and again and again within its starts. None of 800 seeds lost a write.
With only the fix taken out, 9 of the first 200 fail. Another killed one 500 times just after its files had grown, and took the power within 64 ms of the next start; it lost no sensor.

**Cost.** None.
