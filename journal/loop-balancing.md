# The slowest 1% at half load

## The problem

At 22,000 queries a second the whole city used 7 of its 12 cores, and yet the no-wait p99 was 10 to 270 ms. [The method](http-fixed-cost.md#how-it-was-measured) is that of the fixed cost.
We guessed at the collector, at waits for a core, and at reads that wait for their leader. So one server noted, for each no-wait query that took over 4 ms there, how long it had queued, run, and
waited for anything else.

| Five spells of 4 s each, at 22,000 a second | Over 4 ms | Of those: queued, ms | Ran | Other | The load's p99, ms |
|---|--:|--:|--:|--:|--:|
| The old code | 4% to 20% | 5 to 23 | 0.3 | 0.1 to 1.2 | 10 to 268 |
| With generational Shenandoah | 29% to 59% | 9 to 21 | 0.2 | 0.0 | 19 to 69 |
| With no rest | 0.2% to 10% | 3 to 9 | 0.5 | 0.1 to 1.3 | 6 to 216 |
| Searches that may wait give way | 0.1% to 0.9% | 1 to 4 | 0.7 to 2.0 | 0.3 to 4.1 | 8 to 40 |

The first spells still had the compiler at work. But the guesses were wrong: the slow queries stood in a loop's queue, while half of the cores were idle.

## Why one loop gets the work

Connections go to the loops in turn, so each has a quarter of them. But only a few hundred of a pool's connections are in use, and a pool takes the one that was freed last. A loop that falls behind
frees its connections last, so they get the next requests. Nothing pushes back until that loop's queue holds enough of them. That is our reading of a queue which stood at 9 to 21 ms for 20 s at half
load; we did not record each loop's share. Pools of this kind are common, so it is no artefact of the generator.

| Option | Result |
|---|---|
| One queue for all loops | Not built. Every answer would cross threads twice, with its rows. |
| Close connections of a busy loop | Not built. A new connection costs more than a query, and TLS far more. |
| Balance by each loop's use of CPU | Not built. It needs a window, and the queue is the thing that hurts. |
| **Move a connection when its request finds a long queue** (`LoopBalancer`) | Kept. Every connection already moves once, from the reserve, so the mechanism was there. |
| Pin each query thread to a core, or shorten the scheduler's slices to 0.3 ms | Switched on and off in all six runs. Neither showed in the p99. |

A request compares its loop's queue with one other, at random, and moves if its own is over twice as long plus 1.5 ms. HTTP/2 connections do not move, since they are never between requests.

On two busy cores at about 85% load, switching every 8 s, the p99 was 241, 194, 127 and 34 ms without moves, and 157, 106, 40 and 72 with them. The CPU for a query was the same. That is too noisy to prove a gain.

## The order of service

58% of the mix may wait a second for sensors, and the rest are due in 10 ms, but their first steps shared one line. A search that may still wait now gives way for up to 20 ms, which is earliest
deadline first with two deadlines. The last row of the table is its gain inside the server. Steps that gave way had not counted toward a line's length, which would now have hidden an overload.

## The rest of the tail

With that, 0.1% of queries were slow inside the search, and the load's p99 had not moved. So the time lay before the request was read, or after the first piece.

- **A long listing waited a round of its loop for each piece of 96 kB,** and a round of a busy loop takes a millisecond or more. The 2 km listings are a sixth of the no-wait queries. A reply now sends eight pieces in a turn.
- **The query loops rested for 1 ms** after each look at their sockets. Without that the p50 was 0.55 to 0.73 ms in place of 1.3 to 1.9, and the query threads took 212 to 238 µs in place of 240 to 275.
  [The case for the rest](query-path.md#who-gets-a-core) had always been weak, and it is gone. Its effect on HTTP/2, where it let more answers share a write, was not measured.

[A later run](forty-thousand.md) timed the moves and these two changes together in the whole city.

## The collectors

One run each in the whole city at 22,000 a second, before the moves, with heaps of 4 GB and kept tiles.

| | Query threads, µs | Whole servers, µs | Pauses | No-wait p99, ms |
|---|--:|--:|---|--:|
| Shenandoah | 200 to 217 | 279 to 336 | 9 ms at most | 8 to 40 |
| Parallel, 2 GB young | 184 to 196 | 252 to 268 | 13 to 26 ms every 4 s | 11 to 16 |
| G1, 2 GB young | 183 to 190 | 262 to 270 | 27 to 31 ms every 8 s | 12 to 21 |

Generational Shenandoah, on the old code, spent more on collecting than one generation did. The other two save about an eighth, but their pauses alone would use half of the slowest 1% at this rate, and about all
of it at 40,000. So Shenandoah stays. Huge pages and compact headers were not varied.
