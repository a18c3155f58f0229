# A listing that began during a restore ended complete

**How it showed.** Its last page was complete, with 20 of 40 sensors.

**Cause.** Each page went by the map of its own moment, though it lists what the first page saw.

**Fix.** The cursor remembers a page that was made during a restore or a recovery.

**Test.** `ListingAcrossRestoreTest`, which fails without the fix.

**Checked.** An independent check read listings page by page through 50 random recoveries, most followed by a restore. Each that ended complete had every unchanged sensor, and none twice.

**Cost.** None.
