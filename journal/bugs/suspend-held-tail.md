# A held reply outlived its reading after a suspend

**How it showed.** A verified row that HTTP/2's flow control had held left 9.7 s after its reading.

**Cause.** The held piece's expiry was compared with the monotonic clock, which stands still in a suspend. HTTP/1.1 had a timer on the same clock.

**Fix.** The content is asked again before each flush, and every 20 ms over HTTP/1.1. It answers by the server's clock, for which a suspend ends every
verification. And `ExpiryGuard` asks it before each system call that writes what a full socket left over.

**Test.** `HeldTailTest`; all five cases fail without their part of the fix. The script passes.

**Attempts to break it.** An independent check held the loop while a slow reader emptied its socket, and then let the reply run out. The first fix failed over both versions of HTTP:
Netty wrote the rest as the loop woke, ahead of any timer. A plain pause would have done the same. The guard came of that.

A second check did the same to the guard over TLS, in one process with a clock that leapt: HTTP/1.1, HTTP/2, gzip and pipelined requests, with 25 sizes of reply each. None of the 69 replies that were
held reached its end. Without the leap, all 71 did. No machine was really suspended.

**Cost.** A flush that carries a verified match is copied once more; that was not timed. Bytes that the kernel took while they were fresh count as sent. Over HTTP/2 the start of a piece may
leave before its stream is reset, but never the end of the answer.
