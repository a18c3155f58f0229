# A lone server on an old copy of its folder gave the feed's readers no gap

**Found by** reading, and staged in the simulation. A reader's cursor was from after the copy was made. The server was started on the copy, and every shard saved a reading. The reader went on with no gap, though it never got what the lost run had saved.

**Cause.** Stamps follow the wall clock, so the first new reading passes the cursor. To the server, the cursor then looks like one of its own.

**Fix.** A lone server puts a receipt in each cursor that has moved: a random number for its run, and a count. It saves the receipt in its folder before it gives the page. A cursor whose receipt the folder does not know gets a `lost` gap.

| Other option | Why not |
|---|---|
| Call a cursor lost if it lies between the clock that the server loaded and the time of its start | A page may end at any stamp, so true cursors lie there too. It also rests on a right clock. |
| A gap at every start of a lone server | Every restart would stop every reader. |
| A list of runs with no count | It misses a copy that was taken while the server ran. |
| Each shard logs its clock at each start | That entry must precede every reading of the run, and the list must follow splits and merges. |
| Store the highest stamp that was given | Readers of different kinds are at different stamps, so one could vouch for another's lost lines. |

**Tests.** `FeedTest.andAfterThatToo` and `FeedCursorTest.aLoneServersRestartsAreNoGapButAFolderFromBeforeThemIs`.

**Cost.** On a lone server, a page that moves its cursor waits for one small file to be replaced, and concurrent pages share that. If the disk fails or takes over a second, the cursor keeps its last receipt. Clusters pay nothing. It needs cluster version 11.
