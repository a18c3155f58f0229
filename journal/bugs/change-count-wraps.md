# A shard's change number wrapped

**How it showed.** From a state set just short of 2^31 changes, a deleted sensor was listed again in a complete answer, and a listing's own
cursor was refused as damaged.

**Cause.** The number was an `int`. It is stored, and a split passes it on with 65,536 added. Once negative, every earlier removal looked like a later one.

**Fix.** It is a `long` everywhere. The `uint32` and `sint32` fields became `uint64` and `sint64`, which read the same bytes, so a number that
had wrapped is now read as the large one that it stood for, and older cursors go on.

**Test.** `OldShardTest`; both cases fail without the fix.

**Cost.** None until a shard passes 2^32 changes, and then four bytes a sensor.

**An independent check** had aa481e6 apply 20 seeds of random commands to a shard as its number wrapped. This code replayed them to the same rows as each of that release's 1,200 snapshots.
