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
Its client sends HTTP/1.1 and HTTP/2 and throws the answers away, so that the compiler spends nothing on decoding them.

## Making it fit in 30 s

We ran the sandbox alone on four cores, eight settings side by side, one run each. The host withheld about a quarter of the CPU, so these are pessimistic. A cell is the query threads' µs for each search, in the 5 s before that time.

| Setting | 15 s | 20 s | 25 s | 30 s | 40 s | 60 s | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| The sandbox at nice 7, the compiler at 6 | 2,303 | 794 | 557 | 354 | 284 | 246 | Its dozen busy threads crowd out the compiler. |
| The sandbox at nice 19 | 2,455 | 628 | 319 | 230 | 254 | 250 | Kept, as nice 12. A thread that gets no CPU at all would hold up every safepoint. |
| That, with four optimising threads in place of two | 11,221 | 1,684 | 434 | 245 | 256 | 247 | No gain: they starve the code that feeds them. |
| Less inlining everywhere, at nice 7 | 2,010 | 563 | 273 | 229 | 268 | 260 | As good, and it halves the compiler's work. Not kept, since it [slowed encoding](warm-up.md#options). |
| The quick compiler alone | 830 | 514 | 433 | 425 | 493 | 481 | Warm soonest, and twice as costly for good. |

- **A small city warms faster.** With shards of 2,500 sensors, 5,000 searches were done after 25 s, and with 600 sensors 25,000. Loops over rows get hot at once. The methods that run once for each search need thousands of calls.
- **The AOT cache adds little on four cores.** A lone server began its warm-up 1 to 2 s sooner, and finished its 60,000 searches within 27 s. Without the cache it did 57,608 and 60,000. The cache holds no machine code, and the optimising compiler took 20 to 22 s either way.
- **Compiling without uncommon traps** (`PerMethodTrapLimit=0`) cost no more time to warm up. We did not measure what it does to a warm server, so it is not used.
- Building each TLS context derived a key to encrypt a store that never leaves memory. The JKS type does not. We saw it in the compiler's profile, and did not time it alone.

## What went wrong

The first version had a limit of 27 s by the clock, and began as soon as the HTTP port was open. On 56 machines of one core, both were wrong.

- One core needs four times as long, so the compiler went on for minutes beside real traffic. The warm-up now ends after 50,000 searches, and its time limit grows as cores get fewer.
- After a power cut, every server built its sandbox before it learnt that it was needed. That starved handshakes and elections, and the cluster was down for 95 s. A restarted server now rehearses only once most others have said that they are warm.
  One that skipped its warm-up says "cold" for two minutes, or the last to start would take the first for a running cluster.

On a machine whose cores are all taken by other programs, the sandbox gets almost no CPU, and the warm-up only uses up its limit.

## First forecasts

A state that was just built, or given new models, has no curves. `ForecastPriming` makes them in the background, and a compacted state takes over only afterwards. We considered replaying a sample of real queries, fetched from a peer.
That would also fill the cache of chances, but those last only seconds, and the curve is three quarters of the cost. Priming was not timed by itself under load.

## Snapshots as columns: not built

Loading is 6 CPU-seconds beside 50 to 100 of compiling, and no one part of it is large: parsing is a quarter, and unpacking and packing models a third. Columns might save 5 of the 6, for a second stored format that every later change to the table must keep.
The profile showed something better. [A restarted server loaded everything twice.](catching-up.md)
