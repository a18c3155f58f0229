# The tail, and the collector

## The problem

Three servers of four cores kept the bounds at 26,000 queries a second, on 8 of their 12 cores. [Most slow queries fell in Shenandoah's cycles](where-the-time-goes.md), although its pauses were under a millisecond.
We had [chosen Shenandoah](query-path.md#the-collector-again) at 9,000 a second, and [kept it](loop-balancing.md#the-collectors) because the others' pauses looked too long for 40,000.

## Method

The whole of `harborline-peak`, seed 7719, was loaded once and copied. Two clusters of three servers then ran side by side on a 32-core AMD EPYC virtual machine, each server with four cores and 4 GB.
For each row all three were killed and started again on the same folders, with other flags. So the sensors' budgets aged from row to row.
The load was an open-loop generator in C, which sends default JSON over plain HTTP/1.1. **It follows no cursor and checks no promise,** only that each answer says that it is complete.
**Each cell is one spell of 8 to 15 s,** so only large differences count. The scripts and counters were throwaway code, and are not in the repository.

A cell has the no-wait p99 in ms, the cores in use, and the share that failed, if any did.

## The collectors

These are of d99b024c, after a minute of traffic. The compilers still took 0.15 to 0.6 cores.

| | 30,000 a second | 36,000 | 42,000 | Pauses | Resident, MB |
|---|---|---|---|---|--:|
| Shenandoah, as it was | 33; 9.5; 0.5% | 793; 11; 5% | | | 4,576 |
| The same, without its pacer | 57; 8.9; 0.4% | 545; 10; 0.9% | | | 4,549 |
| The same, with the JVM's cache | 147; 9.9 | 745; 11; 11% | 700; 12; 9% | | 4,559 |
| Generational Shenandoah, no pacer | 7.8; 8.8 | 114; 10; 0.3% | 129; 11 | | 4,554 |
| ZGC | 5.3; 8.6 | 107; 10; 0.3% | 65; 9.8 | | 4,560 |
| G1, with a goal of 8 ms | 10; 8.4 | 37; 9.2; 0.2% | 74; 10 | Up to 23 ms, twice a second | 2,725 |
| Parallel, 1.5 GB young | 6.1; 7.9 | 15; 8.9; 0.1% | **14; 9.6** | Up to 28 ms, every 2.4 s | 3,729 |

**Why Shenandoah fails.** A busy server allocates 400 to 700 MB a second, and holds 950 MB. With one generation, each cycle marks all of that and then updates its references, on one thread that gives way to queries.
In one log that took 0.95 s and 1.1 s. The query threads pay for barriers all the while, so the fuller the cores, the longer the cycle and the less capacity. At the limit it was in a cycle half of the time.

## With less inlining

These also have the JVM's cache and [the cold server's short patience](cold-starts.md), and had 20 s at 42,000 first. "Less inlining" is `MaxInlineLevel=8` and `InlineSmallCode=1200`.
"No traps" makes the compiler keep the branches that it has not seen taken, so that nothing need be compiled again.

| | 36,000 | 42,000 | 46,000 | Pauses | Query threads at 36,000, cores |
|---|---|---|---|---|--:|
| **G1, 2 GB young, less inlining** | **8.3; 9.3** | **11; 9.7** | **15; 10** | Up to 34 ms, every 7 s | 7.1 |
| Parallel, less inlining | 6.1; 8.5 | 12; 9.8 | 138; 11; 2% | About 13 ms, every 2.4 s | 6.6 |
| ZGC, less inlining | 11; 9.5 | 27; 10 | 156; 11; 1% | | 7.1 |
| Generational Shenandoah, less inlining | 57; 9.9 | 156; 11; 0.3% | 227; 11; 2.5% | | 7.4 |
| ZGC, less inlining, no traps | 188; 11; 0.4% | 213; 12; 4% | 107; 11; 2% | | 7.9 |
| Generational Shenandoah, the same | 201; 11; 3% | 213; 12; 6% | 213; 11; 5% | | 8.3 |
| ZGC. The host withheld some CPU. | 166; 11; 3% | 213; 12; 2.5% | 227; 12; 14% | | 8.0 |
| ZGC, no traps, beside that | 166; 12; 9% | 101; 12; 18% | 51; 12; 16% | | 8.3 |

- **Less inlining costs a warm server nothing that we can see.** ZGC's query threads took 7.1 cores with it, and 7.1 without it in the first table. [A stricter limit](warm-up.md#options) had slowed the encoder. What it gains is [at the start](cold-starts.md).
- **No traps costs 11% to 12% of the query threads,** and the compilers were hardly quieter for it.

## The choice

G1, with a goal that lets its young generation be as large as it may.

| Against | Why |
|---|---|
| Parallel | It is as fast or faster, but collects the old generation in one pause, which grows with the heap. A server that stops for a second loses its leases and its leads. |
| ZGC | It is the next best, and has no pauses. It was slower when cold, and its references take twice the room. It is the one to try where the slowest query matters more than the slowest 1%. |
| A fixed young generation | In a bulk load much of it survives, so its pause would grow with the heap. With a goal, G1 shrinks it then. |

Every JDK has G1, so Oracle's builds no longer need flags of their own. **The cost is a pause of tens of milliseconds every few seconds,** at any rate. We ran no heap over 4 GB.

### Two flags that we first got wrong

The table's G1 had a fixed young generation. With a goal of 50 ms in its place, we ran three servers of three cores and 3.5 GB past their capacity, on a busy machine, each with another age of promotion.

| Promoted after | A young pause, ms | Survivors, MB | The old generation |
|---|---|---|---|
| **15 collections, the default** | 25 to 42 | 30 to 60 | Level, at about 1 GB |
| 1, our first choice | 30 to 42 | 30 to 50 | Swung between 1.1 and 2.2 GB |
| None | 34 to 46 | | Swung between 1.4 and 2.4 GB, with collections twice as often |

- **Promoting early gains nothing.** We had thought that the same log entries were copied again and again. But the survivors do not add up from one collection to the next, so they are objects that live for a few seconds.
- **G1 gave the heap back.** `InitialRAMPercentage` sets no least size, so the first marking shrank 3,500 MB to 350 to 700. The young generation then had half its room, and pauses of 175 to 411 ms came as the heap grew again into untouched memory. `MaxHeapFreeRatio=100` ends that.

With the final flags, on those three cores a server and a newer build, a bulk load of the city had no pause over 49 ms and no full collection. At 30,000 a second the p99 was 13 ms on 6.2 cores, with a pause of 30 to 50 ms about every 10 s.
In spells of 15 to 20 s after that, slices of 0.1 ms for the query threads gave 23 ms, and the compiler and background work on idle cores gave 14. A last spell with the usual slices, in which snapshots were written, gave 274 ms; we did not trace it.
That build had a bug in its scopes, which failed about one query in 12,000. **The final flags have not been timed on four cores, and the bounds at 85% of the cores are not shown.**

**The kernel** took 29% of the query threads there. `send` was 16 points, of which 9 are the receiver's half of loopback, and `recv` was 2. We changed nothing in it or in HTTP.

## What a slow query waits for now

Counters in the G1 servers, as shares of the no-wait queries:

| | 36,000 | 42,000 | 46,000 |
|---|--:|--:|--:|
| Reads that had no lease, and took a round | 1.9% | 1.4% | 1.3% |
| Rounds that took over 8 ms | 0.1% | 0.1% | 0.1% |
| Steps that were due, and stood in a loop's queue for over 8 ms | 1.8% | 1.1% | 2.0% |
| Of the queries over 10 ms, those sent during their own server's pause | 53% | 35% | 22% |

So leases and the state loop are not the limit. They become one once the cores are full: then up to a quarter of reads take a round, and `network` doubles its CPU, which keeps the cores full.

## Floods of plain HTTP

One cluster, on ZGC with less inlining, took 6 s at each rate from 12 threads with 18,000 connections. A request that found no free connection was not sent. Its capacity was about 42,000 a second.

| Offered, a second | Whole, in each second | Refused | Not sent | The slowest 1% of refusals, from their planned time | After the surge |
|--:|---|---|---|---|---|
| 130,000 | 36,000 to 46,000 | 57,000 to 92,000 | Only in the first 2 s | 95 to 166 ms; 580 in the first second | 4% refused in the first second, then none |
| 400,000 | 42,000 to 48,000 | 98,000 to 189,000 | 165,000 to 256,000 | 177 to 201 ms; 399 in the first second | 7%, then none |

So the servers answer at their capacity, and what they cannot read waits in the sender. We did not time refusals from their reading, nor a sender that queues for its connections.
**These servers still had [a cold one's patience](cold-starts.md#the-design) of 0.3 s.** With the usual 2.5 s, [an earlier run](forty-thousand.md#overload) had waits of 3 s. So that patience is what is left of the problem, and resting connections would add nothing.
We kept it, because a flood behind a pool of connections looks like a herd behind a proxy until the herd ends, and a herd must be answered whole.

## Wrong guesses

- **The pacer.** It makes a thread that allocates sleep for up to 10 ms, so it looked like the cause. Turning it off changed little.
- **Running Shenandoah and the compiler only on idle cores** (`SCHED_IDLE`). The cycles then filled 60% to 95% of the time, and ended in pauses of 220 to 550 ms.
- **A short goal for G1's pauses.** A pause took nearly as long with a tenth of the young generation, and came ten times as often.
- **That one site made most of the garbage.** A query allocates about 20 kB. The largest site has 8%, and the columns of scopes and rows together about a third.

## In the whole trial

[Three runs in turn with 0.4.0](speed-before-the-pauses.md#f3a60bb8-beside-040), with the shipped flags and a sample of the answers checked, were much worse than the spells above. At 36,000 a second the no-wait p99 was 21 to 133 ms, where one spell here had 8.3.
Those runs had heaps of 4 GB with no fixed young generation, no cache for the JVM, and spells of 30 s. We did not find which of these mattered, so the rate inside the bounds did not rise. [A later look](pauses.md) found the cause, and reversed what is said above of promoting early.
