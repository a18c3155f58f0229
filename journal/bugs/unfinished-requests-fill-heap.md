# Unfinished requests filled the heap

**How it showed.** Three HTTP/2 connections with no key ended a server with 1 GB, by heads that never ended.

**Cause.** A request kept its headers and parameters until its stream closed, even after a refusal, and only bodies were counted. The 60 s limit was
the connection's, and any request renewed it.

**Fix.** Heads are charged to [one budget](../request-memory.md), and so are a connection's half-read head and its pipelined requests. A refused request
keeps no head. A head has at most 100 headers, connections are limited by the heap, and each stream has its own deadline.

**Test.** `HeldBytesTest` counts the heads that a collection leaves, and fails with the budget out. `LimitsTest` floods a server with 512 MB. The
script passes.

**Attempts to break it.** An independent check hung up at every stage, and flooded with heads. It found that an HTTP/1 client that left inside a head
stayed charged for ever, since the decoder hands over the rest after the close; and that the flood reset apps whose long head came in several reads,
and got `/metrics` a 429. Both are fixed, with cases in `HeldBytesTest`.

**Cost.** A server with 512 MB takes 8,192 connections, or 2,048 with HTTPS.
