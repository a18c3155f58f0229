# Starting warm

## The problem

A cold cluster failed 21% to 35% of its first queries, and servers that joined under load left only 97.4% of answers whole. [Less inlining in the plumbing](warm-up.md) had shortened the cold spell, and not ended it.
One server on two cores, with 200,000 sensors at 1,500 queries a second, failed 66% of its first 30 s. It was still refusing at the end, because the compiler gives way to queries: a server that is overloaded because it is cold stays cold.

There are three separate costs. These are for two million sensors.

| Cost | CPU-seconds | How we measured it |
|---|--:|---|
| Compiling | 50 to 100 | The JVM's total compilation time, once it stops growing |
| Building shards from snapshots | 6 | 3.1 µs a sensor in `ShardImage.toState`, once compiled |
| Each sensor's first forecast | 7 | 3.3 to 3.9 µs a sensor, against 0.8 to 1.1 once its curve is kept, and 0.015 from the cache |

Four cores have 120 CPU-seconds in 30 s. So the compiler is the limit, and it must be kept busy from the first second, with the right methods.

## What to rehearse on

| Option | Verdict |
|---|---|
| Made-up queries on the server's own replicas, with a flag that means "no demand, no reads" | Not built. A new server has no replicas. The flag would pass through every stage, and one missed place would read real sensors. Waiting, probing and verified rows would stay cold, and the compiler would drop those branches. |
| **A whole made-up cluster inside the process** | Built. Compiled code belongs to the JVM, so it does not matter whose objects it ran on. The query path needs no change, and the real cluster cannot be touched, since the two share no object and no certificate. |

The sandbox has four servers with three copies, so followers, leases, relays, TLS, Raft, registration and probing are all exercised. Its disk is in memory. A halt in it ends the warm-up and not the process.
