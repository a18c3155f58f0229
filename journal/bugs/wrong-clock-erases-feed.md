# A clock that was ahead erased the whole feed

**Found by** an independent check of a recorded run, on real processes. After a power cut, two servers of five booted four days ahead, and a third came 90 s late. Every line of the feed was deleted on all replicas. A lone server's clock that was ahead for 8 s did the same.

**Cause.** Where no time has a majority, the servers go by the latest, and a lone server takes a leap for a suspend. Both are safe for ages. But the leader also trimmed the feed by that time, and for deleting it is the unsafe guess.

**Fix.** `ExpiryClock` lengthens `feed_hours` by as much as the time may be ahead. Nothing expires by a time that lacks a majority, or in a lone server's first hour. A leap counts only once it has stood for `feed_hours`. The limits on bytes still hold throughout.

| Other option | Why not |
|---|---|
| Go by the time of the log's last entry, plus the time since | A wrong clock writes entries too, and a quiet shard has none. |
| Count only time for which the process has run | A server that restarts daily would never let anything expire. |

**Tests.** `FeedCursorTest.aLoneServersClockThatLeapsAheadErasesNothing` and `norDoClocksThatAreAheadFromTheirBoot`.

**Cost.** After a true suspend, readings are kept for up to `feed_hours` longer.

**What is left.** A lone server, or a majority, that boots with a clock days ahead cannot be told from one that was off for days. The majority is believed at once, and the lone server after an hour.
