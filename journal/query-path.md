# The query path

The first profile, of 330,000 sensors at 6,000 queries a second, gave 1,580 queries a core-second. Searching and encoding were
about a quarter of it. Most of the rest was system calls and wake-ups. Figures marked *busy* come from a machine at a load of 35
to 60, where only CPU shares mean much. docs/performance.md has the present state.

## Loops of their own

Queries, Raft and planning shared four loops. A read's confirmation crossed loops five times and could wait behind a plan or a
split at each. Each loop also sent its own frames. Now queries, groups and connections each have their own loops, and reads are confirmed on the
connections' loop, for the whole server at once.

That needs a replica's term and commit index on another thread. The rule that makes it safe is in `Footing`: publish before
applying, and let nothing leave during a step. Publishing only at a step's end would be wrong, since queries see an entry's effects
while it is applied, and a follower could then be told an older index.

Leaders also propose, and later came to hear queries and gateways, on one 10 ms beat. Hearing on the beat saved 9% of a
replay's events (330,000 sensors, 20 s, one run, and not quite the same queries). Contacts rose 0.5%. Bays' misses went from 1.97% to 2.20%, docks' from 2.28% to
2.03%, and the `verification` gate failed at 15%. That gate has few cases in 20 s, and passed in three later runs of the whole city. But the
beat had not been shown to be free. [A later study](contact-path.md) found no cost in contacts, and made it longer.

| *Busy*, one run each | Before: G1 | After: ZGC, beat for proposals only |
|---|---|---|
| `fdatasync`, share of samples | 5.5% | 2.1% |
| `send` | 6.5% | 3.8% |
| Wake-ups and log writes (`write`) | 5.9% | 5.8% |
| Cores in all | 3.79 | 3.72 |
| No-wait p99 | 47 ms | 29 ms |

The wrong guess was that this would halve the CPU. Frames and fsyncs fell, but the total hardly moved. The profile is now flat: on the
query loops, finding and forecasting take 9%, the socket 8%, planning 4%, encoding 3% and labelling 2%.

## The collector

One million sensors at 18,000 queries a second for 15 s, pinned, on a quiet machine, alternately, with 3.5 GB heaps, huge pages and compact headers:

| | G1 | Generational Shenandoah |
|---|---|---|
| Queries a core-second | 2,123, 2,110, 2,269 | 1,936, 2,145, 2,039 |
| No-wait p99, ms | 1,150, 23.6, 11.3 | 745, 15.0, 13.1 |
| Pauses, ms | Mostly 15 to 34, three to nine a server | Up to 6 |

In the first pair both fell a second behind. The machine's host was busiest during G1's, but we did not find the cause. Neither
collector won clearly, so G1 stayed for a while. ZGC's heap is shared memory, which got no huge pages on this kernel, and it has no compressed
pointers; it ran only on the busy machine. Huge pages and compact headers were not measured apart.

G1's pauses are the first suspect for the p99 that ends the rising rate: every step's slowest no-wait query took 24 to 68 ms,
whatever the rate. [Shenandoah replaced it](#the-collector-again).

## Memory

| Bytes a replica of a sensor, at two million | |
|---|---|
| At first, less the collector's filler: after ten minutes, and after 40 s | 493, 543 |
| Columns as narrow as their values, less slack, fewer log entries, and no answers kept by idle connections | 443 |
| With the forecaster's two-hour profile, and other changes of the same hour | 405 to 412 |

An idle connection kept its last answer alive, so that it could cut a slow reader. At 330,000 sensors the heap showed about 900 of them.
What is left to take is the log's tail, at the price of more snapshots, and each id's array header, at the price of a copy for each row.

## Smaller things

- **Doubling the pause at a busy gateway** was dropped. In a replay of 330,000 sensors it saved 5% of all events, but contacts rose
  1.2% and the `verification` gate failed, with 15% unverified.
- **JSON** digits are now written eight at a time, and keys as whole words. With them, and G1, a *busy* run in JSON took 3.77 cores,
  beside 3.72 for the binary form on ZGC. The writer was not timed alone again.
- **A count** no longer makes a row for a sensor that cannot be verified.
- **The client** opened a connection for every waiting request. Against cold servers at 9,000 a second it ran out of sockets and then of heap. It now stops at 4,096 a server.

## Where a query's time goes

A second study used one million sensors on three servers of two cores. Their cores were their own, but the machine was busy.
This is one server at 15,000 queries a second in all, in the binary form, before any change below but the JSON writer.

| Share of CPU | Work |
|---|---|
| 20% | Finding, forecasting, planning and labelling |
| 5% | Encoding (13% in JSON, in another run, with the old writer) |
| 13% | The socket, HTTP and the query loops' polling |
| 14% | The rest of the query loops: asking leaders, futures and timers |
| 20% | The groups' loops: applying readings, planning, hearing queries |
| 15% | The network loop |
| 9% | Snapshots, large pages, the log and fsync |
| 4% | The collector and the compiler |

The profile was flat, but counting was not. In 15 s one server took 75,000 queries, searched a shard 212,000 times and asked a leader
126,000 times. 93,000 rounds were repeats after `gateway-busy`.

## What was changed

| Change | Measured |
|---|---|
| The leader holds a request while its gateway is busy (`Petition`) | Nearest-k searches fell from 5.4% to 3.3% of the CPU, and planning from 4.5% to 2.7%, with the next change. In replays of two seeds, contacts went from 88,216 and 88,814 to 87,623 and 88,610. Bays' misses went from 1.86% and 2.37% to 1.82% and 2.29%; rivers' false matches rose, from 1.06% and 1.22% to 1.23% and 1.33%. |
| Boxes outside a circle are skipped, and its edge has no branch | Listings' scans, 4.0% to 3.5% |
| JSON is written with the position in a register | 104 to 56 ns a row, for the same bytes |
| Gateways get a loop that rests, frames ride with confirmations, and rounds are up to 2 ms apart | At full size the network loop went from 0.58 cores at 10,000 a second to 0.28, plus 0.16 for gateways, at 20,000 |
| An answer's memory is used again (`SpareRows`) | Rows were 37% of all allocation. Not timed alone. |
| A shard's cells are kept while it is listed in pages | Working them out was about 1% of the CPU. Not timed alone. |

## The collector, again

| 9,000 a second, one run each | G1 | Shenandoah | Generational Shenandoah | ZGC |
|---|---|---|---|---|
| Cores in all | 4.40 | 4.51 | 4.74 | 4.94 |
| Nine pauses in ten are under, ms | | 0.22 | 0.25 | 0.03 |
| Bytes a replica | 427 | 433 | 428 | 460 |

G1 paused for 18 to 70 ms every few seconds, copying 20 to 40 MB that had survived. Promoting at once did not help. A 5 ms pause
goal gave pauses of 11 to 29 ms four times a second, for 11% of the CPU. Packed ids leave few objects to mark, so one generation is
enough. Shenandoah starts at a fifth of the heap free, because at a tenth it made threads wait to allocate.

The wrong guess was that pauses were what ended the rising rate. All four had a p99 of 84 to 104 ms in those runs, and at full size generational
Shenandoah was worse than G1 at 10,000 a second (25 against 15 ms, one run each, before the changes to the loops). Slow searches used
45 to 270 µs of CPU on average and 3 to 5 ms of wall time: the tail is waiting for a core. The first minute is also far worse than the second.

## Who gets a core

With the collector, the compiler and background work at a lower priority, a server's own p99 over 5 s was typically about 12 ms, against 19.
Then one full-size cluster at 18,000 a second was switched between settings, twice round, 8 s each:

| | No-wait p99, ms | Queries a core-second |
|---|---|---|
| As it was | 17.7, 10.9 | 2,178, 2,237 |
| Query loops do not rest | 15.6, 12.0 | 2,155, 2,239 |
| That, and rounds 1 ms apart | 16.9, 10.1 | 2,149, 2,235 |
| **Groups' and gateways' loops at a lower priority, and background work lower still** | 10.4, 9.4 | 2,269, 2,409 |
| Short scheduler slices for query and network loops | 13.1, 10.8 | 2,253, 2,294 |
| Lower priority and short slices | 11.9, 9.3 | 2,206, 2,417 |
| Those, with no rest and rounds 1 ms apart | 14.4, 9.4 | 2,065, 2,319 |

Priorities won, and need only JVM flags. Slices add nothing to them and would need a native call. The rest and the longer gap
save about 5% in the last pair of rows and nothing in the first, so the case for them is weak. Whether the priorities slow a bulk load under queries was not measured.

## The 110 ms stall

Counts and pages often had a p99 of about 110 ms, at any rate, and it ended three rising rates at their first step. We suspected the
collector, then snapshots. It was neither, and 110 ms was not the length of anything: it is the client's second try at 100 ms, plus its
10 ms tick. Any count slower than that was answered by the second server.

A trace of the slow counts showed them forecasting. For minutes after hour-old history is loaded, and in any real storm, air monitors are forecast through
`Outlook`. That costs about 25 times a calm forecast, and its cached lines expire together every 3 s. So one city-wide count in a few took 60 to 120 ms, and
all who shared it waited.

| Option | Result |
|---|---|
| Renew a shared count at 400 ms, and serve the old one until the new one is ready or it is 850 ms old | Built. At 3,000 queries a second the counts' p99 went from 95, 87 and 69 ms to 1.4, 3.4 and 1.2. Each shard's totals are now shared for only 100 ms, so no count is older than before. |
| Make `Outlook` cheaper, and stop suspecting storms that are not there | The cause, and the only cure for pages; see [storms](storms.md) |

## What is in the tail

We timed each stage of a no-wait read, on the full city and an otherwise idle machine, and averaged the reads between the 98th and the 99.8th percentile.

| Ms, one server | Wait for the round | Round trip | Wait for the group's loop, and apply | Wait for the query loop | Search |
|---|--:|--:|--:|--:|--:|
| 4,500 queries a second | 2.1 | 1.5 | 0.4 | 0.9 | 0.2 |
| 15,000 | 2.2 | 1.8 | 0.5 | 2.4 | 0.2 |
| 24,000 | 2.3 | 1.9 | 1.3 | 5.5 | 0.2 |

The wrong guess was that reads waited behind planning on the groups' loops. The largest fixed part was our own gap between rounds.
An earlier comparison of gaps had drowned in the noise between runs, so this time one cluster changed its setting every half second.

| Gap, and the query loops' rest, ms | No-wait p50 / p99 at 10,000 a second | At 15,000 | At 19,000, twice | CPU at 10,000 to 15,000, and at 19,000 |
|---|---|---|---|---|
| 2, 1 | 2.8 / 7.1 | 3.0 / 8.6 | 3.3 / 12.1, 3.4 / 11.9 | |
| **1, 1** | 2.1 / 6.0 | 2.3 / 7.9 | 2.5 / 8.4, 2.6 / 19.2 | +5%, 0% |
| 1, 0.3 | 1.9 / 6.3 | 2.0 / 7.6 | 2.2 / 8.4, 2.3 / 8.6 | +5%, +4% |
| 0.5, 0.3 | 1.6 / 7.4 | 1.7 / 7.2 | 2.0 / 11.9, 1.9 / 7.8 | +9%, +8% |

We took the gap of 1 ms: it gives most of the gain, and costs nothing at the rates where CPU matters. A cell is only 4 s of queries, so one
cycle of the collector can double its p99.

## The client's storm of connections

The servers' tail was 10 ms while the client saw 326, 596 and 1,135 ms, always in the first step at 15,000 a second and never in a second one. The
client's loops were 200 to 570 ms late, and opened 10,000 connections in 2 s. A loop that is opening connections reads no replies, so none becomes
idle, so the next request opens another. `ConnectionPool` now opens two between looks at the sockets, and a request takes whichever
is free first. A cap on connections that are still opening was rejected by argument: it would make a distant client ramp up at the pace of its round trip.

In the next run that step had a p99 of 10 ms, and the load held 2,600 descriptors at most, not 11,700. But a later run stalled there again. In the one stalled
run with a collector's log, the load process had run its 14 GB heap to the end for the first time just then, so the measurements now touch that heap beforehand.

## The physical limit

An answer of this mix averages 12.2 kB. A bare socket reads a request and writes that much in 7.3 µs of CPU (9.4 µs for JSON's 40 kB).
We estimate 280 rows an answer, 3 µs to read their 100 bytes each from memory, and 3 to 8 µs to encode them. So the floor is
about 15 to 20 µs. One more query costs us 280 µs, about fifteen times that. A quarter to a half of the queries wait for a sensor
and so search more than once, and the rest is cache misses, wake-ups and HTTP. After the second study it costs 220 µs, on a slower
machine and with answers of 19 kB. No part of a query but the socket is now over 5% of a server.

## Not built

- Rows encoded once and kept: encoding is 3% of the CPU in the binary form, and the cache would cost more than the memory goal allows.
- Sharing work at a hot place: centres differ by up to 100 m, so only the scan could be shared, which is under a tenth.
- One pass from columns to bytes: finding, labelling and encoding are about 11% together, so it might save 5%.

# The rebuild

The plan was one pass from socket to bytes with no future, timer or row in between, as a prototype had done for local shards alone. We
profiled first. Shares are of one server on the full city in JSON, saturated, at 60b3cb6:

| Share | Work |
|--:|---|
| 24% | Finding (3), nearest (2), forecasting (6), labelling and counting (9), choosing reads (3) |
| 11% | Encoding |
| 9% | Writing answers to sockets |
| 18% | Reading and parsing requests, and refusing over half of them |
| 3% | The coordinator: futures, timers, pages |
| 26% | Contacts, planning, confirmations, the log and the collector |

The futures were the wrong suspect. They carry pages, moves, splits and hedges, all of which the simulation has tested, so they stayed.
Rows stayed too: remote parts, pages and the last age check all need them, and a second encoder from columns would be a fast path beside a slow one.

| Change | Measured |
|---|---|
| Tiles of places measured in one loop; one `Labeller` for every mode; counts without rows (60b3cb6) | No gain that the benchmarks could tell from their noise, which was a factor of 1.7 on a busy machine. The Vector API was not tried. |
| `top` selects as it goes, and compares ids in place (60b3cb6) | 25,000 sensors at one point: 17 ms to 1.5 |
| `RowDeflater` in place of zlib at level 1 (ad6f1e7; zlib is in ee1f743) | 161 kB: about 1,000 µs to 170, on top of encoding, for 34.5 kB. libdeflate, by an earlier figure, halves zlib's time, and needs native code for each platform. |
| Labels in a column of their own, and sorted once (bdc94b6) | Inside the noise |
| Refused reads are remembered for a second (10abbae, 5f43d4f) | See below |
| The packed form | 1,074 rows: 33.7 kB, beside 50.6 in the binary form and 161 in JSON |

**Remembered refusals.** At first a query that had asked a leader for anything insisted on everything. At a busy place nearly every query
wants one sensor of its own, and open connections did not fall (2,097 and 2,207). Heeding even one's own refusals was worse: a lone
query gave up on a busy gateway after 150 ms of its 1,000. Now a query ignores only the refusals that it got itself. Requests to the
leader are not merged: each would wait for the slowest sensor of all.

**Read leases were not built.** Confirmations were 7% of a saturated server. A busy shard nearly always has an entry that its followers
have yet to apply, so a lease would mostly have taken the round anyway.

**A wrong guess.** A cold cluster that was offered 40,000 a second answered 18,500, and we blamed the compiler's low priority. Warm, it answered 19,000.

**History.** With `max_age_s`, a trial's hour-old history left 64% of monitors and 71% of gauges unchecked, and every gateway full. Trials
now get history up to their start, which is kinder than a steady state, since nothing is near its age limit.

The figures in docs/results.md are of 5f43d4f, which also passed 120 new burn seeds (77001 to 77120). The changes above gained far less than the
prototype's. On these machines one more JSON query costs us 460 µs, and Lucene about 360 through the same encoder and sockets, so those two are where
the next large gain must lie. The other 2.3 cores are spent whatever the rate.

# The second rebuild

The first left the futures and rows alone, on the strength of one saturated profile. This time we profiled a server until its compiler had
finished, with kernel stacks. Unless a figure says otherwise it is one run, on a machine whose two threads a core were all busy.

**The first minute is another program.** For 60 to 90 s of traffic the optimising compiler takes a third of a server, and the queries run in
slower code. Shares in a profile of that minute mislead: ours blamed interface calls that later vanish.

| Change | Measured |
|---|---|
| Labels a tile at a time, with the locks' fences in a loop of their own (347d600) | Finding, forecasting and labelling 1,000 rows: 68 to 56 µs, in turn in one process |
| The distance loop cut into five short ones, which the compiler does vectorise | 8.4 to 1.8 ns a point |
| A coordinate's key, degrees and tenths are kept from the row before; minutes come from a table | 1,074 rows of JSON: 70 to 52 µs, for the same bytes |
| Each stage calls the next, and a lease takes the place of the round and its timer (1465be7) | 1.2% to 2.6% of no-wait reads still take a round. With parking, the network loops went from 1.0 core to 0.5 at 12,000 a second. |
| A later page's parts are joined, not sorted again (7dcb017) | Removes 1% of a server, which came in steps of a few milliseconds |
| All of those, against the commit before them (a399916), at 12,000 a second after 75 s | 7.56 cores to 6.00, and the no-wait p99 from 31 to 21 ms. Contacts 30,226 and 30,154. One run each. |

One future is left, the caller's handle, by which it can leave. `Rows` stayed too. It is columns and not an object for a row, and it is what a
relay sends, what a slow reader's answer waits in, and what the last look at the clock demotes.

## What did not pay

| Tried | Result |
|---|---|
| The Vector API for distances | 1.4 ns a point against the compiler's 1.8, and 970 against 49 until it is compiled. It needs an incubating module, and `wire` must run on Java 17. |
| Digits by multiplication, with no 40 kB table | 71 µs against 54. The profile blamed the table's loads, but the core was short of issue slots, not of cache. |
| Labels with no branch | 50 µs against 45 |
| The parallel collector, to be rid of Shenandoah's barriers | Within 8% in the encoder, and nothing in the scan |
| Each sensor's place kept as digits | Not built: about 24 bytes a sensor, with 23 left under the memory goal |

## Parking

Before, each waiting query made its own call to a leader, with a timer. Merging calls had been rejected because each would wait for the slowest sensor of all.
The way out was to merge the messages and not the waits: a beat's asks share a request, each has a ticket, and replies go back in batches as they are ready.
Queries that want the same reads share a ticket, even one already under way, unless they offer twice as much or have less time. The leader's rules
are untouched, so contacts should be. Waiting on the local replica for the reading to be applied would have saved the reply, but a query does not always have one.

Replays of `threshold-herd` on seeds 1 to 3, just before and after 1465be7, made 4.20, 4.21 and 4.18 contacts against 4.23, 4.11 and 4.12. Bays' misses were
2.48%, 2.27% and 2.36% against 2.58%, 2.26% and 2.48%, and docks' 1.15%, 0.95% and 1.09% against 1.12%, 0.96% and 1.07%. `calibration` failed twice before and once after.

## Stalls

| Seen | Cause | Change |
|---|---|---|
| Safepoints of 12 to 48 ms, in which the collector's work was 0.2 ms | The priority flags also lowered the VM's own thread, which was put aside in the middle | It keeps full priority. The longest of 48 was then 13 ms, on the same machines at a lower rate. |
| A count could hold a loop for tens of milliseconds | A shard's forecasts run out together | 4,096 forecasts a step |
| By reasoning only: no-wait queries behind a crowd | Leaders reply on a beat, so waiting queries wake together | They give way for up to 20 ms (29e368d) |

Afterwards, in 40 s on three small servers, three tasks of a query loop used over 8 ms of CPU and none of a group's loop did. The rest of the tail is waiting for a core.

## Where the time is

Two million sensors on one server at 6,000 a second, in µs a query:

| Find, rank | Forecast | Choose reads | Label | Coordinate | Encode | Write | Poll, HTTP, parse | Contacts, planning, collector |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 24 | 18 | 17 | 39 | 24 | 43 | 40 | 25 | 120 |

The prototype's 130 µs stood beside 230 for the first release. Here that release costs about 650, so this machine is the larger part of the
gap to 60,000 a second. Encoding, writing and HTTP are shared with Lucene and are about 40% of its cost,
so twice Lucene would leave almost nothing for the search, forecasts or replicas. The one large step left is to keep a busy tile's text for a second, which
would skip forecasting, labelling and most of encoding. It must be dropped on every reading, or sequence numbers could go back, and was not built.

## The figures

Of a96e96c, on seeds 31, 32 and 33, in turn with the first release and Lucene. The load is plain HTTP, but the release's is its Java client. Each step is 10 s, or 15 for ours at 8,000.

| A second | Ours: a core-second | No-wait p99, ms | Lucene: a core-second | No-wait p99, ms |
|--:|--:|--:|--:|--:|
| 8,000 | 1,965, 2,110, 2,059 | 4.1, 5.0, 4.5 | 3,358, 3,542, 3,598 | 8.7, 7.4, 10.4 |
| 12,000 | 2,306, 2,557, 2,414 | 6.4, 7.6, 8.5 | 3,886, 3,762, 3,852 | 11, 13, 14 |
| 16,000 | 2,690, 2,707, 2,640 | 5.1, 11, 17 | | |
| 22,000 | 3,336, 3,140, 3,066 | 6.0, 16, 20 | 3,873, 3,948, 3,884 | 16, 26, 20 |
| 30,000 | | | 4,173, 3,887, 3,913 | 22, 42, 34 |
| 40,000 | | | 4,092, 3,921, 3,836 | 41, 47, 56 |

Seed 31 then ran once more, on 5cd3fab, on a host that was busier. It held 20,000 for 60 s with a p99 of 7.9 ms, and answered all of 28,000 with one of 75 ms. Offered 36,000
and 44,000 it answered 31,100 and 37,600; at 28,000 in gzip 659 queries failed. Seed 21, with answers of 63 kB, had shed queries from 25,000 on an earlier build.

The slowest 0.1% at 12,000 took 42 to 55 ms, worse than the release's 26 to 40, and the slowest took 82 to 103. We did not trace those: the collector's cycle and the compiler, which is
still at work after 60 s, are the suspects. In two overloaded spells the trial read no CPU time at all, and printed an infinite rate.

JMH, on a busy machine, for 1,074 rows: JSON 57 µs, JSON in gzip 278, binary 24 and packed 24. Finding 1,000 sensors takes 11 µs, with forecasts 14, and with labels 43.

**Faults at 20,000 a second** ran once, on 102ee1b and seed 34, with the machine's cores waiting 481 s for its host in 439 s; the runs above waited 4 to 52 s. The servers used 10.2 of their 12 cores, through the Java client,
so there was no room for a split or a lost server. Before the rebuild, on generated traces, the no-wait p99 was 543 ms after a pause, 450 after a cut-off, 383 after a kill, 466 in a split and 425 in a bulk load,
with 84,264, 94,095 and 35,934 queries failed in the faults. Now it is 1,803, 849, 96, 657 and 949, with 59,469, 6,920 and none. We cannot say how much of the longer tail is the host, and how much the
queue's longer patience with a burst. The stalls were not traced. Two earlier tries, at 20,000 and 12,000, were stopped by too short a time limit before they reported.
