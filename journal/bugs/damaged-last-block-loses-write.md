# Damage to a log's last block passed for a torn write

**How it showed.** An independent check of replication found it (`adb4a9b2:lab/bugs/replication/damaged_last_block_loses_write.py`). Three of five servers acknowledged a push, and a bit flipped in the last block of two. Those and the two laggards went on without the push, and then overwrote the sound copy.

**Cause.** Bad bytes at the end of the log were always cut off as a torn write, except on a lone voter. Such a disk was then an old copy that nobody had noticed, and the restart gate allows for only one of those.

**Fix.** Every block gets a synced mark before it counts. [The decision](../sync-marks.md) has the options and the cost.

**Test.** `DamagedLogEndTest.twoOfFiveWaitForTheOnlySoundCopyOfAWrite`, with and without damage to the marks themselves.
