# A listing that began during a restore ended complete

**How it showed.** Its last page was complete, with 20 of 40 sensors.

**Cause.** Each page went by the map of its own moment, though it lists what the first page saw.

**Fix.** The cursor remembers a page that was made during a restore or a recovery.

**Test.** `ListingAcrossRestoreTest`, which fails without the fix.

**Cost.** None.
