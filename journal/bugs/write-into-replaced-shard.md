# A late write hid that a shard had been lost whole

**How it showed.** In seed 330104 of `RandomDisastersTest` a shard was lost with all its replicas. A sensor that had moved into it long before came back at its earlier place, and was not named as missing,
so a restore would not have brought back its later state.

**Cause.** The recovery took a replacement for emptied only if it had no sensors, and a write that was under way had reached it first. By the code, the same could leave answers `complete` where the directory had lost rows too.

**Fix.** A replacement counts as emptied whatever it has been given since.

**Test.** `WriteIntoReplacedShardTest` fails without the fix. The seed passes with it.

**Checked.** An independent check killed three of five real servers while eight writers moved 440 sensors, and forced a recovery, once. Two shards with sensors and three directory partitions had no replica left; 72 sensors were named as missing, 6 more were gone under the warning that the directory may not know of all, and answers were not complete. No sensor that went unnamed came back in an earlier state, but nothing shows that a write reached a replacement in time to test the fix.

**Cost.** None.
