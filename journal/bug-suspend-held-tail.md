# A held reply outlived its reading after a suspend

**How it showed.** A verified row that HTTP/2's flow control had held left 9.7 s after its reading.

**Cause.** The held piece's expiry was compared with the monotonic clock, which stands still in a suspend. HTTP/1.1 had a timer on the same clock.

**Fix.** The content is asked again before each flush, and every 20 ms over HTTP/1.1. It answers by the server's clock, for which a suspend ends every
verification.

**Test.** `HeldTailTest`; all three cases fail without the fix. The script passes.

**Attempts to break it.** None yet.

**Cost.** None. Over HTTP/1.1, bytes that wait on a full socket can still leave in the 20 ms after waking, as can those that the kernel holds.
