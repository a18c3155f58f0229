# A held write without a ticket undoes a later one (open)

**How it showed.** An independent check behind a proxy [found it](late-write-behind-proxy.md). A client sends a removal, which a proxy holds. It gives up, and registers the sensor again. The removal then arrives, and wins.
[Tickets](../write-tickets.md) cured that for every client that sends one. Our two proxy recipes [repeat no write](nginx-repeat-hides-saved-write.md). A plain HTTP write behind another proxy is left.

**Cause.** The request does not say when it was sent.

**Why no fix exists.** Take two histories. In both, a `PUT` of a sensor gets its 200, and a plain `DELETE` of it arrives a minute later, with the same bytes.

| History | The `DELETE` was sent | The server must |
|---|---|---|
| One | Before the `PUT`, and was held | Refuse it |
| Two | After the 200 | Save it |

The server sees the same in both, so it does the same in both. Only the client can add what tells them apart, and each way ends ordinary HTTP:

| Option | Why not |
|---|---|
| Require a ticket or `If-Match`, with a 428 | Every `curl` example, and every program that follows the manual of 0.3.0, stops working. `If-Match` also misses a later write that changed nothing. |
| Answer with a 307 to a URL that has a ticket. A client that has given up never follows it. | It is sound, but `curl`, Python's `urllib` and Java's `HttpClient` do not follow that redirect by default. `curl` exits with 0, so those writes would be lost in silence. |
| Send `100 Continue`, or test the connection before saving | A proxy that holds the request answers for its client. |
| Use the request's `Date` header | Ordinary clients send none, and their clocks may be wrong. |
| Refuse a write within some time of another | A proxy can hold one for longer, and honest writes in quick turn would fail. |

**Test.** `TicketsTest.shouldNotLetAHeldWriteWithoutATicketUndoALaterOne` is expected to fail.
