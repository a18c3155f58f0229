# A slow name held every request of the Java client

**How it showed.** With one dead server whose name took 10 s to look up, 503 of 2,000 searches passed their deadline.

**Cause.** Netty resolved names on the event loop, where the deadlines run.

**Fix.** `Lookups` resolves on other threads, one at most for each name.

**What failed first.** The first attempt passed.

**Test.** `SlowLookupTest` blocks a look-up, and runs a timer on the loop meanwhile.

**Attempts to break it.** None yet.

**Cost.** A hop to another thread for each new connection to a named server.
