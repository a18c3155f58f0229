# An idle server refused a wide listing

**How it showed.** A circle of 20 km got 429 every time, from an idle server with 16 cores and the heap of the manual.

**Cause.** Each shard sent a whole page of rows, and all were held until the query ended, through every wait and ring. The limit was split between the
loops, so more cores meant smaller queries.

**Fix.** All loops share [one budget](../request-memory.md). A round drops the rows that can no longer make the page as parts arrive, asks only as many
shards at once as half of its share could hold, and gives back what an earlier look held.

**Test.** `WideSearchOnAnIdleServerTest` fails without the fix, and the script passes. `SmallHeapListingTest` leaves a search room for four pages.

**Attempts to break it.** An independent check asked each of four real servers with 560 MB for pages and `top` of 10,000 rows with nearly the longest ids and attributes, over eight shards. All 48 answers were whole.

**Cost.** On a small heap, a large page over many shards takes several round trips.
