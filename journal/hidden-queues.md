# Floods behind a full pool of connections

A caller with a limited pool of connections hides its own queue from the server. The server now notices that sooner, and gives the sockets their full share. That took [a second attempt](#the-second-attempt).

## The first attempt

Two changes tried to serve such a flood better. They helped a server on one core, gained nothing in the whole city, and were both taken back in 18c609dd. Their figures were not kept, so this comes from the commits.

| Commit | Problem | What it tried |
|---|---|---|
| ad3d86b2 | A caller that queues for its own connections hides its queue from the server. | Measure a line by its open jobs, and have less patience with one that grew fast. |
| ad3d86b2 | In a flood, sockets got under half of a loop, because work took a turn after every look at 128 of them. | Read the sockets first. |
| 1b46b9dc | Searches that kept asking a busy gateway held their connections for their whole wait, so the caller's other requests could not even be refused. | Do not ask again during an overload. |

## The second attempt

### Method

One server with all its threads on one core of an Intel Xeon virtual machine, but for the compiler's. It had 400,000 sensors of `harborline-peak`'s mix and density. The lab's plain load had five other cores. The machine's other cores were very busy,
and the same build's answers a second varied by up to 40%. The load's pool was cut to 1,024 connections, which is one core's share of a real server's.
The throughput target is 3,750 queries a second for each core, and we call that its capacity. This core answers about 7,000 when it is saturated. Surges lasted 20 s, and the figures leave out their first 8 s.

### What we found

We expected the old collapse, and there was none. At 18 times capacity adb4a9b2 still answered 3,035 a second whole, and a modest app, status and writes were all served. The load keeps at most 200,000 requests under way, which held their age just under their 6 s timeout.
A caller with no such limit would still [send each request nearly dead](collapse.md#refusing-cheaply).

What missed its target was the time to a refusal. With 4,096 connections at ten times capacity it was 3.3 s throughout, and answers were whole only 3.4 s after the surge. Counters in the queue showed why:

- For 2.5 to 3.5 s the line stood level at the size of the pool, and nothing was refused. The caller's own queue grew by 30,000 a second meanwhile.
- The server then took about 37,000 a second, which is what was offered. So that queue never drained.
- Work took a turn after every look at 128 sockets, so the sockets got 55% of the loop, and not the two thirds that were meant for them.

| A refusal, when the server is behind | µs |
|---|--:|
| `send`, with the receiver's half of TCP, which on loopback runs in the sender | 6.5 |
| `recv` and `epoll_wait` | 2.5 |
| Netty and our code, largely waiting for memory | 4 |

So under a third is ours, and we did not try to make it cheaper. Once the server has caught up, few connections are in use and they stay in the processor's cache. We estimate about 9 µs then, from the loop's time.
**A server that falls behind therefore refuses more slowly, which is why it matters to start early.**

### What each change gains

Ten times capacity, or 37,800 a second. Each figure is one surge. The rows add up.

| | Whole, a second | Refusals' p99 from their planned time, ms | Whole again after, s |
|---|--:|--:|--:|
| adb4a9b2 | 5,295; 3,689 | 722; 1,251 | 0; 0 |
| A line that grew fast gets less patience (`Burst`) | 3,507 | 106 | 0.2 |
| The sockets get their share | 5,023 | 24 | 0 |
| [Optional waits are skipped](bulk-loads-and-queries.md#scoring-the-skipped-waits) | 5,656; 6,318 | 21; 14 | 0; 0 |
| With 4,096 connections: adb4a9b2, in a surge of 16 s | 3,045 | 3,473 | 3.4 |
| With 4,096 connections: all three changes | 7,594; 8,251 | 22; 11 | 0; 0 |

With less patience alone, the caller's queue took 8 s to drain, and with the sockets' share 2 s. The sockets' share alone gained nothing at 60,000 a second on a smaller city: about 45,000 were answered or refused either way, in a run that was also being profiled.
At 4.8 times capacity every build answered 6,800 to 8,800 a second whole, and refused within 20 ms. In every run the modest app lost no answer, status and writes took under 0.2 s, and no promise was broken.

Three servers of one core, with 500,000 sensors, were offered three times their capacity, or 33,000 a second. They answered 16,033 whole before and 22,543 after, and the refusals' p99 fell from 103 to 16 ms. That is one run each.
Through the Java client, the one core now answered 5,701 and 6,004 at ten times, refused in 7 ms, and was whole 0.4 s after. **The whole city has not been run here,** and that is where the first attempt gained nothing.

Ordinary traffic costs the same. At 4,500 a second the query thread took 132, 136 and 130 µs a query before, and 139, 129 and 130 after, run in turn.
A herd of 15,000 in 2 s is too much for that core. It had 8,523, 9,336 and 5,947 refused before, and 7,184, 6,491 and 8,454 after.

### What is new since the first attempt

The first attempt would have refused two harmless things, and `FairQueueTest` now has both.

- **What piled up during a stall** also fills a pool at once, and keeps it full. So a line that has just run nothing for 0.1 s keeps its 2.5 s. A flood that hits an idle app's line gets them too.
- **A batch job** fills its small pool at once, and has no queue that grows. So a line of under 256 jobs keeps its 2.5 s.

[An independent check](checking-the-last-fixes-of-0.5.0.md#herds) found a third: a herd whose searches go on to wait for sensors. A line whose steps are draining now keeps its 2.5 s.

The cost that remains: a burst of several times capacity, which is larger than its caller's pool, can be refused after 0.5 s where it might have been answered 2 s late.

### Not built

| Idea | Why not |
|---|---|
| Stop reading a flood's connections altogether | Past two thirds of a loop the server does already leave requests in their sockets. Leaving more would answer more, but the caller's queue would then take seconds to drain after the surge, and its timeouts would close connections. |
| Give the sockets the whole loop until they have caught up | Nothing would be answered for seconds. |
| Keep cycling a few hundred connections, and leave the rest unread | It might save a third of a refusal's cost, and needs its own order of polling. |
