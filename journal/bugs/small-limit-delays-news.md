# With `limit=2`, a waiting reader got a flood 21 s late

**Found by** an independent check of the feed, on real processes.

**Cause.** The end of a page is guessed as if each chunk's readings came evenly. After a burst and a quiet time, the guess was two readings' worth of time ahead of the cursor. Quiet shards were closed only up to that, so the cursor crept on in thousands of empty pages, each with an entry in every quiet shard.

**Fix.** If a fetch finds no line, the replies show where the next one is, and `PageRead` fetches once more up to that.

**Test.** `FeedCursorTest.aSmallPageCrossesAQuietTimeAtOnce`.

**Cost.** A second round of calls, for a page that would have been empty.
