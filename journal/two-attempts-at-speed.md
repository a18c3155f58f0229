# Two attempts at speed that were not landed

Both were built on 3c08a826. One tried to halve the CPU of the query threads, and the other to cut background work to a third. **Both missed.**
Their figures are kept here so that nobody repeats the attempts blindly. We did not measure them again. Unless a figure says otherwise, it came from a busy machine.
[Where the time goes](where-the-time-goes.md) has the present figures.

## The query threads

A profile of one warm server with the whole of `harborline-peak` gave 153 µs a query on its query threads:

| Finding, forecasting, labelling and encoding rows | Kernel | HTTP | Coordination | `top` | Planner |
|--:|--:|--:|--:|--:|--:|
| 71 | 28 | 21 | 17 | 8 | 8 |

So rows that cost nothing would still leave 82 µs. Our HTTP server with no search took 35 to 48 µs to send as many bytes. An empty answer took 52 µs at 13,333 queries a second, 30 at 40,000 and 25 at 100,000.

The attempt had three parts. It wrote the JSON of 64 neighbouring sensors once for each range, and shared that block between queries for a second. It compressed each block once, and spliced the bits into gzip answers. And it renewed shared counts later.

| µs a query on the query threads, every run | 13,333 a second | 20,000 | Gzip, 11,000 | Scattered thresholds, 11,000 |
|---|---|---|---|---|
| Before | 143; 157; 156; 147; 144 | 122; 147; 136 | 195; 195; 184 | 227; 249; 207 |
| Blocks alone | 137; 123; 111 | | | |
| All three parts | 149; 137; 131 | 110; 123; 103 | 178; 199; 166 | 210; 193; 208 |
| Lucene | 195; 201; 200 | 195; 184; 188 | 227; 224; 242 | 231; 203; 226 |

The noise is as large as the gain. By itself, spliced gzip saved about 18 µs, and the counts about 4. On three replicas on an idle machine, a core-second answered 3,327 and 3,213 queries at 20,000 a second, against 2,889 in the one usable run without the change.
That is 10% to 15%, for 1,300 more lines, a second form of row and 10% more heap.

- We expected a shared row to cost 40 ns. It cost 110, against 160 for a row made afresh, although blocks supplied 86% of the rows. A shared row is 140 bytes that are not in the CPU's cache, and even C copied such bytes at only 8.5 to 10.7 GB a second.
- Keeping blocks for 4 s raised their share to 94%, and saved nothing.
- The parallel collector took 133 to 141 µs, and Shenandoah 128 to 175. That shows no gain.
- Two ideas were not built. A separate path for local queries could save 5 to 7 µs. An encoder on the Vector API could save about 8%, since the whole encoder takes 22 µs.

## Background work

This used two million sensors on five servers, at 4,000 queries a second. *Background* is every thread but the query threads and the compilers. The floors are estimates from unit costs.

| Cores, over all servers | Before | With nine changes | Floor |
|---|--:|--:|--:|
| Packets between servers | 0.83 | 0.44 | 0.10 |
| Raft, ticks and wake-ups | 0.50 | 0.16 | 0.03 |
| Syncing the log | 0.22 | 0.08 | 0.04 |
| Applying and learning from readings, five times | 0.40 | 0.28 | 0.21 |
| Asking for reads, and asking again | 0.39 | 0.14 | 0.02 |
| Studying demand | 0.27 | 0.17 | 0.05 |
| The planner's rounds | 0.20 | 0.11 | 0.04 |
| Talking to gateways | 0.24 | 0.12 | 0.10 |
| The collector, snapshots and the audit | 0.19 | 0.15 | 0.03 |

Without the profiler, the sum fell from 2.81 cores to 1.69. On an idle machine with twice the sensors it fell from 3.88–4.39 to 2.25–2.60. With five full copies the floor is about 0.6 cores, or 190 µs a contact.

| Change | What it did by itself | Verdict |
|---|---|---|
| Offer refused reads again only on the beat | About 12% fewer packets | Worth landing |
| Read the gateways' sockets once a beat | A third off that thread | Worth landing |
| Refuse a read without fetching its sensor's id | 0.02 cores | Optional |
| A follower with a lease asks only its leader | At most 2% fewer packets | No gain |
| One state loop for four cores, with the optimising compiler on the contacts' path | A fifth less, for the two together | Suspected of raising the no-wait p99 to 179 and 550 ms in two runs |
| Shards of 200,000 sensors | 2.92 cores became 2.16 | **Wrong:** in a replay, contacts rose from 5.04 to 6.76 a sensor-hour, and the median wait from 282 to 466 ms |
| Rounds in runs of neighbours; a thinner study of busy places | About 0.08 cores each | They act only on large shards |
| Delaying the log's sync; resting the network thread; pinning the background threads | 0.04 cores; nothing; nothing | Dropped |

We had guessed that log entries were most of the cost, but half of it is packets, wake-ups and syncs. We had also thought a large shard harmless.
Putting several shards in one Raft group should save the same without changing any read, and is not built. All these figures are of a young cluster, in which 70% of the contacts went to sensors that did not answer.
