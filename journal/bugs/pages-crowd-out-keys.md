# Pages and metrics crowded out apps with keys

**How it showed.** Gzipped `HEAD` requests for a script raised a keyed app's median wait from 3 to 285 ms, and leaked gigabytes of native memory. A
flood of `/metrics` held writes for 11 s.

**Cause.** Each reply was compressed on a loop for queries, outside its queue, by a compressor that only the last piece ended. Each scrape ran on a
thread of its own.

**Fix.** Files are compressed once. Other replies are compressed whole, on their own thread. Every read that is neither a search, the operator's nor a
health check takes a turn in the fair queue to start, and for its pieces. One scrape at a time serves all who asked before it began. Requests without
a key have a quarter of the slots.

**Test.** `PagesTest` and `MetricsTest`. In the script, the keyed app's median is 6 ms beside the flood and 5 ms alone.

**Attempts to break it.** An independent check flooded with unfinished heads, and `/metrics` got 429; see [that
bug](unfinished-requests-fill-heap.md). Strangers' whole requests could then still take the room that pages and `/metrics` shared.

**Room for the scraper.** `/metrics` is now a caller of its own, with its own line, an eighth of the slots and an eighth of the memory. That ends the harm of a flood of pages. A flood of `/metrics` itself sends the same bytes as the scraper,
so a scraper may show a key or the token, and then has that caller's room. A wrong one is not refused. `ScraperTest` has both floods. Making every route without a key a caller was rejected: strangers could then hold five eighths of the memory, and not a quarter. Now they can hold about a third.

**Cost.** An app that overloads its line of small searches has its other reads refused too. On HTTP/2, a piece that had to wait for the socket is
written when there is room, and not in a turn.
