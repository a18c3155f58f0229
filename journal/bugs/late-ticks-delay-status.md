# A late loop's delays added up between a watch's statuses

**How it showed.** An independent check left it as a lead, and a test confirmed it. The server was paused for 950 ms of each second.

**Cause.** A status was due every eighth tick, and a late tick skipped periods without counting them.

**Fix.** A tick counts the periods that have passed.

**Test.** `WatchTest.theDelaysOfAServerThatKeepsPausingDoNotAddUp`.
