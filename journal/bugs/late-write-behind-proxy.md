# A write that a proxy had left on a paused server undid later ones

**Showed.** Behind HAProxy, writes left on a paused server deleted a sensor that had been registered since, and brought back a revoked key.

**Cause.** An open socket was taken for a client that still waits, and a write's 30 s began when the woken server read it. A write that waited inside a server
that was cut off read the row afresh once the link healed, and so won too.

**Fix.** A write gives way, with a 503, to one for the same thing that arrived later ([write-order.md](../write-order.md), which also shows what cannot be fixed).
`StallWatch` notices a pause of the process, a suspend, or a query loop that falls behind. A write that may have waited through a stall of the process of a second or more is refused.
After a shorter one, or a loop's, it counts as having arrived when the stall began.

At first two writes that were read in one millisecond after such a stall shared a stamp, and both were saved, in either order. Each now gets its own
(`shouldSaveOnlyOneOfTwoWritesThatWereReadTogetherAfterAStall`, which failed before).

**Tests.** `RandomWritesTest` (connections held open), `PrecedenceTest` (wrong clocks, a suspend, a dead server), `StallWatchTest` and
`RevocationTest.shouldRefuseAWriteThatWaitedThroughAStall`. With the check for later writes taken out, the first two fail; with the refusal taken out, the last does.
The script passes, with its own proxy and with HAProxy.

**Checked.** An independent check ran `RandomWritesTest` on 100 more seeds, with splits and losses of power added between the writes, and the script that first showed the bug, through its own small proxy. Every last state held.

**Cost.** Writes get a 503 for up to a second after a stall, or a leap of the wall clock. A bulk load gets one if a row that it would change was written by someone else after the request's head arrived.
A write slower than 40 ms asks the last writer's server for its time, and waits up to a second if that is silent. Each query loop has a timer of 25 ms.

**Outcome.** That fix could not reach a request that was still inside the proxy. [Tickets](../write-tickets.md) replaced it, and cover that case too for any client that sends one, as ours all do.
`WriteOrderTest` holds the Java client's writes in a proxy, and every burn seed holds writes for up to five minutes.
