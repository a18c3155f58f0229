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
collector wins clearly, so G1 stays: every JDK has it. ZGC's heap is shared memory, which got no huge pages on this kernel, and it has no compressed
pointers; it ran only on the busy machine. Huge pages and compact headers were not measured apart.

G1's pauses are the first suspect for the p99 that ends the rising rate: every step's slowest no-wait query took 24 to 68 ms,
whatever the rate. Shenandoah deserves a run of the whole rising rate.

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

## The physical limit

An answer of this mix averages 12.2 kB. A bare socket reads a request and writes that much in 7.3 µs of CPU (9.4 µs for JSON's 40 kB).
We estimate 280 rows an answer, 3 µs to read their 100 bytes each from memory, and 3 to 8 µs to encode them. So the floor is
about 15 to 20 µs. One more query costs us 280 µs, about fifteen times that. A quarter to a half of the queries wait for a sensor
and so search more than once, and the rest is cache misses, wake-ups and HTTP.

## Not built

- Rows encoded once and kept: encoding is 3% of the CPU in the binary form, and the cache would cost more than the memory goal allows.
- Sharing work at a hot place: centres differ by up to 100 m, so only the scan could be shared, which is under a tenth.
- A split's `Drop` and `Adopt` still rebuild a shard on its group's loop. That is the likely cause of the p99 during a bulk load.
