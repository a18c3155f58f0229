# What a query pays whatever its rows

## The problem

[The last profile](speed-after-tiles.md) put 76 µs of a query in the kernel, 49 in HTTP and 34 in coordination. Plain HTTP also [collapsed](collapse.md#refusing-cheaply) at five times
capacity. Both are the cost of one request, so they were worked on together. The tail of the latency has [an entry of its own](loop-balancing.md).

## How it was measured

The lab's load decodes every answer in Java, and becomes the limit itself long before ten times the servers' capacity. So we used a throw-away generator in C. It replays the
addresses of `harborline-peak`'s first pages at Poisson times, and only finds each reply's end, its status and whether it says that it is complete. Like the lab's `plain` client, it
reuses the connection that was freed last, queues behind 4,096 connections to each server, and gives up after 6 s. It checks no promises and follows no cursors.

"The whole city" is two million sensors on three servers of four cores, on an otherwise idle 32-core AMD EPYC virtual machine, with seed 60217. The servers were restarted on the same folders for
each run. Profiles are of 170,000 sensors on one server of a busy machine, where only shares mean much.

## Where the time went

In a profile of the old code, writing a reply was 43 parts: 29 in the kernel, and 14 in Netty's encoder, its queue of writes and `ExpiryGuard`'s composite buffer. Allocating a direct buffer and
copying into it were 4 more. Decoding the request was only 2.

| Change | Why |
|---|---|
| `Http1Encoder` frames a reply in one array of its loop | Netty's encoder made a buffer, a promise and a queue entry for each head, chunk size and line end |
| `SocketWriter` calls `send` on the heap array that the answer was encoded in | A critical foreign call may read the heap, so the copy and its buffer are gone. Netty gets only what the socket did not take, so TLS, errors and expiry keep their one path. |
| `HeadCache` keeps parsed heads by their bytes, for each loop | It replaces `RepeatedRefusals`, whose pattern for each connection was cold in a flood, and it spares answered requests the decoder too |
| A read buffer is never under 2 kB | Netty shrank it to fit. Requests that were a little longer then took two reads and missed the cache, which cost about 3% of a flooded loop. |
| No stack trace for a closed connection, and one cached problem for each status | Together 3% of a loop in a collapse, in which every request comes on a new connection |

| The whole city, µs a query on the query threads | Before | After the first three |
|---|--:|--:|
| At 22,000 a second, five spells of 4 s | 250; 275; 250; 240; 241 | 210; 200; 202; 217; 205 |
| At 30,000 | 216 | 204 |

That is one run of each with the same flags. Two more runs of the old code, with other flags, had 212 to 247 and 205 to 230. So the gain is between 5% and 15%, and the three were not timed apart.
"After" also has the new order of service.

## What is left, beside its floor

One profile at 2,000 queries a second, with answers of 43 kB, in which the query thread took 337 µs in all.

| µs a query | Now | Floor | What it is |
|---|--:|--:|---|
| `send` | 64 | about 20 | 22 is waking the generator's sleeping core, and about 10 is the receiver's half of TCP, which on loopback runs in the sender. 9 is the kernel zeroing pages. The copy is 3. |
| `recv` and `epoll` | 11 | 3 | A saturated loop does not sleep |
| Netty's reading, and the cache | 6 | 1 | |
| The exchange, the guard and the parameters | 11 | 3 | |
| The reply's head, framing and metrics | 7 | 2 | |
| Coordination | 22 | 3 | No step is over 4 µs. The largest is finding the area's shards with S2. |
| Waiting for reads | 11 | 2 | Ids of wanted and refused reads as strings. This small city's gateways were full, so it is more than usual. |

A small answer now takes one `recv` and one `send`, and a share of one `epoll_wait`. One over 16 kB takes a second `send` for its head, which transmits nothing. No other thread is involved
unless the query waits for a sensor or has no lease. **Coordination did not get cheaper.** The machine has no hardware counters, so cache misses were not counted.

A refusal on 4,096 connections costs about 20 µs on the busy machine, of which 16 are the kernel's `epoll_wait`, `recv` and `send`.

## The collapse remains

One server with all its threads on one core of a busy machine, one run each. "Before" is from just before d559aedd, and "after" is 0573068a, which also has other changes. Each cell is the last 6 s of a surge.

| Offered, a second | Answered whole, before | After | Refusals' p99 before, ms | After |
|--:|--:|--:|--:|--:|
| 2,600 | 1,426 | 936 | 298 | 383 |
| 6,000 | 1,565 | 1,342 | 47 | 50 |
| 10,000 | 1,079 | 956 | 1,041 | 729 |
| 20,000 | 0 | 0 | timed out | timed out |

**That shows no gain, and may show a loss.** The machine's speed varies by more than these differences. Capacity was about 1,600, so the rows are roughly 1.6, 4, 6 and 12 times it. An app with its own key
lost about 4% of its answers over each whole run, most or all to resets, which [a later check](checking-rows-http-and-watches.md#the-resets-in-an-overload) put down to the limit on connections. The slowest status or write took 0.95 s before and 0.38 after.

To answer 40% of capacity at ten times the load, a refusal may cost at most a sixteenth of an answer. The kernel's part alone is about that, and sockets get only two thirds of a loop.
In the whole city the old code answered or refused all of 300,000 requests a second, but that lasted only 4 s, with refusals over a second late. The new code has no valid run there.

## Not built

| Idea | Why not |
|---|---|
| io_uring | It saves entering the kernel, which is under 1 µs of a `send`. The rest is TCP. |
| Room for the head before the answer, to save the second `send` | About 2 µs of a large answer, and every encoder and gzip would need an offset |
| Our own parser of requests | The cache gets the same gain for an app that repeats its headers, with no second opinion on where a request ends. A proxy that adds a new id to each request gains nothing. |
| Less patience for a line that stands without growing | That is how a flood looks from behind a full pool of connections, but so does a herd behind a proxy with a limit |
| Relaying finished bytes | [They cost more than rows](relaying.md#rows-or-bytes) on the hop, and nothing here changes that |
| Sharing one write among answers over HTTP/1.1 | A connection has one answer at a time. HTTP/2 already shares a write for each turn. |

## What went wrong

- The first version kept an overload in the cache entry that its request came with. A connection's first request comes with an entry of the reserve's loop, which then asked a queue that it does not have,
  and closed every new connection. It showed as 3,000 to 6,000 failures a second in the whole city's overload, and in no test, since their handlers ignored the loop. `HeadCacheTest` now checks it.
- We expected the copy to a direct buffer to be the larger gain. It was under a third of Netty's own path.

## The HTTP/2 reply that seemed lost

`HeldUpLimitsTest.anAppThatStartsListingsWithoutEndLosesOnlyItsOwnCursors` once ran out of its 300 s while it waited for a reply. It never calls `Streams.sync`, so that dropped nothing. It does stop
the server's clock, and [then no more reads are confirmed](bugs/stalled-round-keeps-queries.md). With a pause of 8 s just before, in which the leases lapse, every reply still came, but each of the 115 bursts took 10.7 s.
The test now makes sure that searches are complete on the stopped clock before it begins, and with the same pause it passes in 28 s. That the original failure had this cause is inferred.
