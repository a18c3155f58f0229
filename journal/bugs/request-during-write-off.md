# A request on a server that was being written off saw an empty map

**How it showed.** In burn seed 10000017 a lost server started on its folder just after a forced recovery, and took a write. That failed with an `ArrayIndexOutOfBoundsException`,
which is a 500, so the client did not try another server.

**Cause.** A request checked once that the server had a map. The server then learnt that it was written off, and emptied its copy under the request. By the code, such a request could also
find no such kind, or take a page for the last.

**Fix.** Every request to the registry or the map goes through `MapCache.serve`. If the copy was emptied while one ran, it gets a 503, whatever it came to.

**Test.** `RequestDuringWriteOffTest` fails without the fix, with that exception.

**Checked.** An independent check met the same exception in burn seed 10500032. It then sent 1,000 reads, puts, listings, model reads and searches to a returning server, across the moment at which that forgot its map. Before the fix dozens failed
with the exception; with it each was answered or refused.

**Cost.** None.
