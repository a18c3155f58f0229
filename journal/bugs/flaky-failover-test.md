# `FailoverTest` failed on a crowded core

**How it showed.** Its overloaded case counted 3 requests where it expected 2, in 3 of 7 runs on a core shared with busy loops.

**Cause.** The test asserted on real time without saying so. A search with `wait_ms=4000` is rightly sent to another server after 4,070 ms. In a new JVM on a core shared with three busy loops, the same exchange took 3,521 to 4,280 ms in six runs. Those six did not show a third request, so the link to it is read from `Call.hedgeIfLate`.

**Fix.** The test was wrong. Its three counts, with the same queries and numbers, are now in `VirtualTimeTest`. The cases on real sockets keep their other assertions.

**Attempts to break it.** An independent check found the replacement as strict about the failover rules: with the three rules loosened in `Call`, all three moved cases failed. It was less strict in one way, since it counts above the transport: with the fall-back to HTTP/1.1 made to send twice, they passed, though one other case of `FailoverTest` failed. `anAttemptIsOneRequestOnTheWire` now counts the same three faults on a real socket, with one server so that time plays no part, and fails on that change. With it, the replacement is as strict.

**Cost.** None.
