# Behind a proxy the Java client failed every search past 800 at once

**How it showed.** An independent check found it, with a real server behind a stock HAProxy. Of 2,000 searches that waited for sensors, about 1,160 failed after 9 s, with no fault.

**Cause.** The client opens 8 connections, and did not heed the 100 streams that the proxy allows on each. It took each refusal for a broken server, and its repeats used up their budget. A server's own limit, 1,024, hid that.

**Fix.** A request that a connection has no stream for, or whose stream the other end refuses unseen, goes by HTTP/1.1. Queueing it for a stream would have spent its deadline behind searches that wait.

**Test.** `StreamLimitTest` fails without the fix.

**Checked.** An independent check sent bursts of 2,000, 2,000 and 4,000 waiting searches through a stock HAProxy, and one of 2,000 through one that allows a single stream. None of the 10,000 failed.

**Cost.** Each such request takes a connection of its own, up to the client's 4,096.
