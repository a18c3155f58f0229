# A cursor outlived a recovery

**How it showed.** A listing had 23 of 40 sensors, with every page complete.

**Cause.** A cursor pins change numbers, and the survivor gave the lost ones out again.

**Fix.** A cursor holds the map's epoch, and gets a 410 in a later one. A forced shard's change numbers also leap, and it refuses older pins. The registry's own cursors expire too.

**Test.** `CursorAfterRecoveryTest`, which fails without the fix, and `RecoveryStateTest`.

**Checked.** An independent check read listings page by page, on any server and with pauses of up to 90 s, through 50 random recoveries. Each that ended complete had every unchanged sensor, and none twice.

**Cost.** Listings of intact shards expire too.
