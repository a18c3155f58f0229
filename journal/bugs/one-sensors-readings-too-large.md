# One sensor's readings could not pass a proxy's size limit

**How it showed.** An independent check of the clients left it as a lead, and a test confirmed it.

**Cause.** After a 413, `SplitBatches` kept all lines of an id together, which only writes with a ticket need.

**Fix.** Readings are halved by line.

**Test.** `ProxyTest.oneSensorsReadingsPassTheProxysLimit`.
