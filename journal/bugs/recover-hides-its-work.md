# `servers recover` hid what it had done

**How it showed.** It forced the map and seven groups, got a 503, was repeated by the client, and printed only that every group had a leader.

**Cause.** The lines lived in one request, and a group that had elected a leader meanwhile counted as a failure.

**Fix.** Each group is entered in the map before it is forced, and every run reports all of them. A run that finds nothing stuck tells of the last one that forced a group. A group that has a leader needs no forcing.

**Test.** `RecoveryStateTest` interrupts a recovery, and repeats it twice.

**Checked.** An independent check read the reports of some interrupted and repeated runs of `RandomDisastersTest`. A repeat named the groups that the earlier run had forced.

**Cost.** Some 30 bytes in the map for each group of the last recovery.
