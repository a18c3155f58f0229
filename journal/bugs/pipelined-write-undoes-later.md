# A pipelined write undid a later one

**How it showed.** An independent check found it, on three real servers with no fault. One HTTP/1.1 connection sent a search that waited 3 s, and a `DELETE` behind it. Another client's `PUT` of that sensor was acknowledged
a second later, and was then undone, 6 times of 6. A revoked key's name came back in the same way.

**Cause.** [The order of writes](../write-order.md) goes by their arrival, and a request's arrival was taken when its turn came. Until then it lay in the connection's queue, or in the socket, which is not read meanwhile.

**Fix.** A request keeps the time at which it was read. One that may have been left in the socket counts as having come at any time since that was last empty.

**What failed first.** Two such writes to one thing then refused each other, since the first may have come after the second's earliest time. A write now never gives way to those of its own connection.

**Test.** `RevocationTest` holds a write in the queue, and one in the socket; both were carried out without the fix. A third case fails without the exception for a connection's own writes.
The check's script was run again on three real servers: all 18 later writes were kept.

**Checked.** An independent check reran the script on three real servers, and the later write was kept 6 times of 6. It was also kept in 22 more cases, among them a write left in the socket, behind 60 requests or a bulk load, and with its head cut in two.
But the fix caused [a new bug](pipelined-writes-refuse-each-other.md).

**Cost.** A write that was left in the socket gets a 503 if another client wrote the same thing since the socket was last seen empty, even if that came first.
