# A lone server on an old copy of its folder gives the feed's readers no gap

**Open.** It breaks the rule that a gap is never silent. The readings are gone either way.

**Steps.** A reader's cursor is from after the copy was made. The server is started on the copy, and every shard of the reader's kinds saves a reading. The reader then goes on with no gap, though it never gets what the lost run saved after its cursor.
If it asks before that, a shard's clock is behind the cursor, and it gets a `lost` gap.

**Cause.** Stamps follow the wall clock, so the first new reading passes the cursor. To the server, the cursor then looks like one of its own.

| Option | Why not |
|---|---|
| Call a cursor lost if it lies between the clock that the server loaded and the time of its start | A page may end at any stamp, so true cursors lie there too. It is also forgotten at the next restart, and rests on a right clock. |
| End each page at a real line, and check that the line exists | Each page would read one more file, on clusters too. |
| A gap at every start of a lone server | Every restart would stop every reader. |
| Each start draws a number. A cursor names it, and the folder lists its past starts, each with its last stamp. | Right. It needs a new field in the cursor and a new stored list, and the formats of 0.5.0 were frozen. |

**Tests.** `FeedTest` has both orders. The second is expected to fail.
