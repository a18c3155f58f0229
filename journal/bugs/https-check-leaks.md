# The check of an HTTPS key leaked a few buffers

**How it showed.** The first run of a new test of the limit on HTTPS connections found `ERROR ... LEAK: ByteBuf.release() was not called` in the server's log.

**Cause.** The handshake in memory that proves the key left its closing records unreleased. They are lost once, at the start. The command turns Netty's detector off, so only a test's server could log it, and there it watches only a sample of buffers.

**Fix.** Both ends release what they have left.

**Test.** `HttpsTest.theCheckOfAKeyReleasesEveryBufferWhetherItPassesOrFails` gives the check an allocator that counts its bytes, so it needs neither a sample nor a collection. It fails without the fix.

**Attempts to break it.** An independent check started the command with HTTPS, forced two collections and sent 40 requests. No error was logged, which says little with the detector off.

**Cost.** None.
