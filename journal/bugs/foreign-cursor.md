# Another cluster's cursor was taken, or refused for ever

**How it showed.** A check from outside lost a cluster that had been through a forced recovery, and restored it into a new one. The old cursors then got 503 on every server, for good.

**Cause.** A cursor named its epoch and not its cluster, so a higher epoch looked like a server that lagged. Tests showed three twins, in which nothing was refused as expired: with equal epochs, after a
kind was deleted and put again, and in the listing of the registry. There the cursor's numbers were taken for those of other shards or partitions.

**Fix.** Both kinds of cursor carry the cluster's id, and a search's also the group of its kind's first shard. A mismatch gets 410.

**Test.** `ForeignCursorTest`; all four cases fail without the fix.

**Attempts to break it.** An independent check gave one real cluster the cursors of another with the same sensors, from two searches and from the registry. Each got 410, and 200 at home.

**Cost.** About 15 more characters in a cursor. Those of earlier releases lack the fields, and are taken as before.
