# A flood left a server answering almost nothing

**How it showed.** At 16 times its capacity a server answered 1 to 11 searches a second, and over HTTP/2 2 in 20 s.

**Cause.** A loop's queue had its turn only after a look at all its sockets. In a flood that look outlasts the 50 ms after which an overloaded line
sheds, so every search that was admitted was shed.

**Fix.** The queue also takes its turn between two requests, once its work has waited 2 ms.

| One core, for 16 s | Answers before | After | Slowest status and write after, s |
|---|--:|--:|--:|
| 64,000 HTTP/2 streams | 3 | 3,458 | 0.1, 0.4 |
| 6,000 HTTP/1.1 connections | 7,359 | 14,040 | 0.8, 2.2 |
| 4,000 of those, and 4,500 clients that reconnect every 0.5 s | 0 | 432 | 1.3, 1.6 |

These are single runs on a crowded machine, where that core answered about 3,000 a second when calm. Status, writes and health checks all succeeded, before and after.

**Test.** `FairQueueTest` models a look of a second, and fails without the fix.

**Attempts to break it.** An independent check flooded a real server with one loop for queries in six ways, for 12 s each: small and large searches, look-ups and 401s on up to 30,000 streams, and pipelined
searches and health checks. Status, writes and health checks all succeeded within 0.6 s, and an app with a key within 3.2 s. The small searches got 8,026 answers. HTTPS was not flooded.

**Cost.** None found. Refusing and accepting still take most of a flooded core, and new connections share the operator's loop.
