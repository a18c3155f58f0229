# HTTP, the answer's forms, and the client

The target of 30,000 queries a second on 12 cores leaves 400 µs a query for everything, and an answer has about 500 rows.
So a row may cost well under a microsecond, encoding included.

All figures come from `HttpBenchmark`, on a 32-core AMD EPYC machine that other work kept at a load of 40 to 60. They are
noisy, so ranges are given. The two alternatives that lost are in that file at commit 2af2305.

## Encoding

Five runs, each the median of nine rounds, on 500 rows of which two in three are candidates with a reading:

| | ns a row | Bytes a row |
|---|---|---|
| Binary, encode | 11 to 27 | 44 |
| Binary, decode | 16 to 26 | |
| JSON, our writer (three of the runs) | 137 to 201 | 145 |
| JSON, Jackson's generator with its fast double writer and the same rounding | 277 to 407 | 146 |
| JSON, decode with Jackson's parser | 423 to 499 | |

Jackson's generator would take about 160 µs of the 400, and ours about 70. That bought the hundred lines of `JsonText`.
Everything other than answers goes through Jackson. The binary form has fixed-width numbers: at under 15 µs an answer
there was little to gain from anything cleverer, and varints were not tried.

A wrong guess: that the digit loop was most of the JSON cost. Writing three digits at a time from a table gave 125 and
126 ns for JSON, but 151 and 171 for GeoJSON against 145 to 153 without it. That is inside the noise, so it was dropped. It may
be worth another look on a quiet machine.

Probabilities are rounded down. Rounded to nearest, 0.89996 would print as 0.9 beside the label `unchecked`.

## Checking the age last

Counts depend on which verified rows are still fresh, and freshness must be checked last. So the counts come at the end of
the answer. The encoder writes a body that cannot go stale, then a tail of verified rows and counts; it reads the clock
again after the tail, and encodes the tail again if a pause let a row expire. A running CRC cannot be wound back, which is
why the binary form's check is in two parts.

Large answers go out in pieces of 96 KiB, each made only when the socket has taken the last. The next piece is a scheduled
task with no delay, so that the loop polls its sockets in between. The send buffer is fixed at 192 KiB, because one left
to grow could take a whole page and hide a slow reader.

## Overload

A cap on requests under way cannot detect overload here: a healthy search may wait four seconds, and a stalled peer
multiplies the number waiting without using any CPU. The signal is how late each loop's own 10 ms timer fires.

The first rule cut the allowance by a quarter at each late tick. In the model in `AdmissionTest`, at three times capacity,
ticks were still 1.4 s long ten seconds in: a late tick is a long one, so few cuts happen. Cutting in proportion to the
lateness passes the same test's bound of 150 ms.

On sockets, one loop with 400 µs of work a query (so under 2,500 a second) and 6,000 a second offered answered 1,988 and
1,851 a second, with a p99 of 93 and 89 ms. Refusing the other 4,000 takes some of that loop, and so did the machine's other work;
the two shares were not measured apart.

## The client's transport

| At 5,000 queries a second, 2 threads, one run each | Client CPU a query | p99 |
|---|---|---|
| Netty, with a pool for each loop; decodes the answer | 78 µs | 10.2 ms |
| The JDK's `HttpClient`; only fetches the bytes | 191 µs | 18.8 ms |

The JDK's client would have needed no dependency. We took Netty for the CPU, and because pinning a session to one loop gives
its answers an order without a lock, which the sequence rule needs.

## Failing over

A timeout on the request cannot find a paused server, since a healthy one may take `wait_ms`. Silence can: no byte on any
connection for 30 ms starts a health check, and 60 ms more marks the server down. With one of three servers stopped, the
slowest query took 158 ms in one run and 111 ms in another.

Two first versions were wrong, and fault runs showed both:

- **A server cut off from its peers** still answers health checks, and gives incomplete answers slowly. The client asked a
  second server only within 150 ms of the start, so it never did, and never learnt to avoid the first: 92 of about 5,800
  queries in a 20 s cut came back incomplete. It now always asks, and avoids the first server for a doubling time.
- **An abandoned write came back.** Writes were never hedged, for fear of exactly this, but that was not enough. In
  simulation a client gave up on a paused server, repeated its DELETE elsewhere and registered the sensor again; the
  paused server woke and removed it. A server now lets its loop read whatever followed the request before it starts a
  write, and cancels the write when the connection closes.

## Sequence numbers in bounded memory

A high-water mark for every sensor and client would be 20,000 maps that only grow. But reads are linearizable, so only a
request already under way when an answer arrives can bring something older. `Delivery` remembers readings for just that
long, and a client whose requests do not overlap stores nothing.

## Smaller decisions

- Only search runs on the event loops. Other handlers block on virtual threads, which keeps each to a few straight lines.
- Quotas count on each server. Dividing one by the number of servers would starve an app that uses a single server of
  hundreds, and a shared counter would put a round trip on the search path.
- Closing a socket over unread bytes resets it and loses the refusal just written; a test with a 36 KB request line
  showed it. The server now drains a refused body, and half-closes after a malformed request.
