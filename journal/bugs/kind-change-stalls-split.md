# A change to a kind stopped a split, and failed itself

**How it showed.** An independent check, on three real servers with links of 20 Mbit/s, changed a kind while one of its shards was splitting. The change got a 503 three times, and for those 90 s the split stood still, as did writes to its upper half.
[The fix that takes such a change to the shards](shard-goes-by-old-map.md) had caused it. It was never released.

**Cause.** The change is sent to the parent again and again, until the child can have it too. Each copy made the parent start the child's image from its first byte.

**Fix.** The image outlasts those commands. The child gets the change by itself once it is active, and before the change is acknowledged.

**What failed first.** The first attempt passed.

**Test.** `SplitInPiecesTest.shouldGoOnWhileAChangeOfTheMapWaitsForIt` fails without the fix, for a kind and for a pause beside a dead server.

**Checked.** An independent check reran the script at 20 Mbit/s: the change got its 200 and the split ended in 4 to 6 s, 2 of 2. With one of four servers down, new fault codes (2 tries), a pause (3) and a restore's first step (2) were sent while a shard was being copied. After each 200 no fault code verified, no paused sensor was read, and 100 sampled budgets were spent, respectively.

**Cost.** Such a change still waits for the split, and gets a 503 if that takes over 30 s.
