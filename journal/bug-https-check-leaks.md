# A server with HTTPS could log a leak as it started

**How it showed.** The first run of a new test of the limit on HTTPS connections found `ERROR ... LEAK: ByteBuf.release() was not called` in the server's log.

**Cause.** The handshake in memory that proves the key left its closing records unreleased. They are lost once, at the start. Netty watches only a sample of buffers, so few starts show it.

**Fix.** Both ends release what they have left.

**Test.** `LimitsTest.httpsHasAQuarterOfTheConnections` allows no error in the log, but without the fix it fails only when the sample holds such a buffer. With the fix it also passed with
`-Dio.netty.leakDetection.level=paranoid`, which watches every buffer.

**Attempts to break it.** None by another yet.

**Cost.** None.
