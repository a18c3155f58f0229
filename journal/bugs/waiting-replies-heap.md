# Replies that waited for their readers filled the heap

**How it showed.** 100 searches a second from clients that did not read ended a server with 1 GB in 15 s.

**Cause.** A reply held about 1 MB after its search had given up its charge. Replies were bounded only by number, and some were not counted at all.

**Fix.** A reply is charged to [the same budget](../request-memory.md) until it is sent or cut, and is replaced by a 429 if there is no room. While an
app is short, its replies that have stood for a second are reset. A reset stream lets go of its reply at once.

**Test.** `HeldBytesTest` counts the pages that a collection leaves, and fails with the budget out. `LimitsTest` floods a server with 512 MB. Both
scripts pass, the second over both versions of HTTP.

**Attempts to break it.** An independent check reset and hung up on HTTP/2 searches, pages and `HEAD` at every stage. Nothing stayed charged. A second looked for memory that is charged to nobody:
each loop kept the buffer of the largest tail that it had encoded, 38 MB for 10,000 rows with the longest attributes. It now lets go of a large one (`HeldTailTest`).

**Cost.** Searches may hold a quarter of the heap where they had a third. An app whose readers are slower than its searches now gets 429.
