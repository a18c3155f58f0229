# A cold start into traffic

## The problem

After a restart of all servers none can [warm up](starting-warm.md), since each is needed at once. They failed most searches for 20 s, and kept callers waiting for up to 6 s to hear it.
[The method](the-tail.md#method) is that of the tail: three servers of four cores with the whole city, all killed and started again. The load began when the last had said that it was ready, 11 to 22 s later.

## It is no regression

[Main had failed queries in four first minutes of five](where-the-time-goes.md), and 0.4.0 in none of one. We loaded a million sensors with 0.4.0, and started each build on those folders in turn, on three cores a server, into 8,000 queries a second.

| Failed | The first 15 s | The next 20 s |
|---|---|---|
| 0.4.0 | 59%; 59%; 79% | 9%; 4%; 29% |
| 52282f78 | 59%; 69%; 79% | 4%; 5%; 19% |

They are alike. This times a restart, and not the first traffic after a bulk load, where the difference had been seen.

## What each change gains

One run each. A cell has the share that failed, and the no-wait p99 of the rest in ms.

| | The first 10 to 12 s, at 3,000 a second | The slowest 1% of failures, ms | Then at 16,000 a second |
|---|---|--:|---|
| As it was, and without the pacer | 45%; 4,565 and 30%; 4,288 | 6,239 | 33%; 1,679 and 27%; 1,482 |
| The compiler at the queries' priority | 57%; 4,565 | 5,861 | 13%; 2,295 |
| Generational Shenandoah | 57%; 2,769 | 3,784 | 41%; 2,601 |
| ZGC | 32%; 4,028 | 5,861 | 20%; 1,788 |
| G1, with a goal of 8 ms | 33%; 3,340 | 4,565 | 18%; 1,392 |
| Parallel | 28%; 3,137 | 4,028 | 3.5%; 1,229 |
| **The JVM's cache,** on Shenandoah | **9%; 2,295** | 3,137 | **None; 352** |

The next rows all have the cache, wait for leaders, and have the short patience. Their second spell lasts 15 s, and not 35.

| | | | |
|---|---|--:|---|
| ZGC. The host withheld some CPU. | 14%; 658 | 957 | 22%; 242 |
| ZGC, less inlining | 22%; 957 | 1,679 | None; 79 |
| Generational Shenandoah, less inlining | 14%; 399 | 793 | None; 166 |
| Parallel, less inlining | 9%; 375 | 844 | None; 11 |
| **G1, less inlining** | 14%; 618 | 1,229 | **None; 8.3** |

In the one of these whose seconds we kept, Parallel's, every failure came in the first 2 s, and the p99 was under 6 ms from the fourth.

## The design

- **A server that skips its warm-up is ready only once its groups have leaders,** or after 10 s, since a group may have lost its majority. With another server silent, or already serving, it does not wait at all; the first version did, and failed `WarmUpGateTest`. Before, one run's first 4 s were nearly all incomplete answers behind a passing `/readyz`.
- **For two minutes its queues take a line that has stood for 0.3 s for an overload,** where a warm server waits 2.5 s for a herd to end. An overloaded line already admits what it has lately been able to start, so the rate rises as the code gets faster, on any machine. A ramp by the clock would have needed a rate to start from.
  The cost is that a herd in those two minutes is partly refused, and so is a line that would have drained in a few seconds.
- **The cache is the default.** It holds the classes and the methods' profiles, so the optimising compiler need not wait for slow code to count its calls. The Docker image has one, and the systemd unit makes one before its first start. `prepare` now rehearses 50,000 searches, not 8,000.

| When to make the cache | Why not, or why |
|---|---|
| In the release | It fits only one build of the JDK. |
| In the background, beside the first server | That takes a gigabyte which the machine was not sized for, and the kernel would kill the server for it. |
| In the launcher, at a release's first start | Built (73177ca9), and taken out. It took 35 s on four idle cores and over 70 s on busy ones, so the tutorial's `harbinger create` gave up. |
| **In the image, and before the unit's start** | `systemctl start` waits for it, once for each install of Harbinger or Java. Whoever starts servers by hand must still run `prepare`. |

## One server, and a new cluster: the target is missed

These had three cores and 3.5 GB a server, on a busy machine, with the final flags and the cache. One run each.

| | Ready after | Then |
|---|--:|---|
| A new, empty server | 27 s | After the bulk load, 12,000 a second on three: 0.07% failed in the first 5 s, with a p99 of 580 ms. It was 12 ms after 10 s. |
| A server restarted beside two others | 48 s | At 4,000 a second: 0.5% failed in the first second. The p99 was 660 to 900 ms for 3 s, and 45 ms over the next 7. |

The target is 30 s, no refusal, and 50 ms from the first second. The compiler took up to 0.9 cores once real traffic came, so the sandbox leaves much to compile, or to compile again. We have not looked at which methods.

We did not hold `/readyz` back for a rehearsal after a power cut. Behind a load balancer that would refuse everything for 15 s more, to spare a few seconds of refusing a part. So after a restart of all, a ready server can still refuse.

## Measured again before the release

Three servers with 500,000 sensors shared four cores, with the JVM's cache, at 3,000 plain queries a second. That is a quarter of the city on a third of the cores.

| Restarted | Ready after, s | Then |
|---|--:|---|
| One, three times | 34; 20; 20 | Nothing failed. The no-wait p99 was at most 6 ms in each of the next three seconds. |
| All, once | 16 to 17 | All answers were whole from 22 s after the start. No search with `wait_ms=0` took over 1 s to be answered. We did not time the refusals. |

**Rehearsing while the replicas load gained nothing, and was not kept.** A restarted server waits for its replicas before it begins, which took 3 to 7 s on about two cores. Beginning at once, it was warm 25.2 and 18.2 s after its port opened,
against 18.5 and 18.3 s, in turn. The load then took 7.2 and 4.1 s, against 3.2 s, which keeps its votes away for longer. The compiler is the limit, and it was busy either way.
