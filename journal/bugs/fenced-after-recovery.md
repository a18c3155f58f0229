# After a recovery, registrations were acknowledged and dropped

**How it showed.** Once a recovery had lost directory rows, writes to those ids got a 200 and left no sensor, for good. A restore left out 98 sensors and exited with 0.

**Cause.** A shard keeps a fence for each id that left it, and answered OK to a version under it. The directory relearnt only live sensors, and gave out old versions again.

**Fix.** Versions leap with the [recovery's epoch](../recovery-as-a-state.md), above every fence. `Place` also says when it did not place. If that intent is still open, as in
data that an older release's recovery left, the row is raised past the fence and the write goes on. A repeated `Place` still succeeds.

**Test.** `RecoveredDirectoryTest` and `LostDirectoryTest`; all four cases fail without the fix. `FencedIntentTest` has the older data.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which loses whole partitions, and then needs every acknowledged write to show, with a higher version. It found nothing here.

**Cost.** Larger versions after a recovery.
