# A slow name held every request of the Java client

**How it showed.** With one dead server whose name took 10 s to look up, 503 of 2,000 searches passed their deadline.

**Cause.** Netty resolved names on the event loop, where the deadlines run.

**Fix.** `Lookups` resolves on other threads, one at most for each name.

**What failed first.** The first attempt passed.

**Test.** `SlowLookupTest` blocks a look-up, and runs a timer on the loop meanwhile.

**Attempts to break it.** An independent check gave the client names that took 6 to 60 s, beside a real server. Searches held, but a write that picked the slow name waited all of its 35 s and failed. A request now gives a look-up 3 s, as it does a connection, and those writes took 3.4 s. `SlowLookupTest` has the case. A look-up that ends after the client has closed logs a harmless stack trace.

**Cost.** A hop to another thread for each new connection to a named server.
