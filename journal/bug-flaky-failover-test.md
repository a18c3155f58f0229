# `FailoverTest` failed on a crowded core

**How it showed.** Its overloaded case counted 3 requests where it expected 2, in 3 of 7 runs on a core shared with busy loops.

**Cause.** The test asserted on real time without saying so. A search with `wait_ms=4000` is rightly sent to another server after 4,070 ms. In a new JVM on a core shared with three busy loops, the same exchange took 3,521 to 4,280 ms in six runs. Those six did not show a third request, so the link to it is read from `Call.hedgeIfLate`.

**Fix.** The test was wrong. Its three counts, with the same queries and numbers, are now in `VirtualTimeTest`. The cases on real sockets keep their other assertions.

**Attempts to break it.** None yet.

**Cost.** None.
