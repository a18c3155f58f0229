# Where the time goes

Three servers of four cores keep the bounds at 26,000 queries a second, where they spend **4.1 times the least CPU** that we think a query needs. Past that rate, the slow queries come while the collector runs.

The job is `harborline-peak` at full size: two million sensors and 400 gateways, with the new seed 61873. The servers were 02404422, with heaps of 4 GB, on a 32-core AMD EPYC virtual machine that ran nothing else. The [load](light-load.md) and the field had the other 20 cores.
A cell with three figures has all three runs. No promise was broken. The third trial failed all the same, because its cold servers answered only 87% of their first second's queries.

## The table

| | Loading sensors and models | Warming, at 16,000 a second | Serving 3,000 a second | Serving 26,000 a second |
|---|---|---|---|---|
| It took | 70; 57 (see below); 75 s | 58; 76; 56 s | 701; 745; 707 µs of CPU a query | 313; 323; 291 µs of CPU a query |
| The limit | About 5 s | About 4 s | 253 µs | 76 µs |
| Half of the servers had finished at | 70; 57; 75 s | 56; 74; 49 s | It lasts a fixed 8 s | It lasts a fixed 20 s |
| 90% of them, which of three is also the last | The same, within 0.5 s | 58; 76; 56 s | | |
| Median no-wait query, ms | Single writes were not timed | 0.44; 0.45; 0.53 | 0.46; 0.51; 0.44 | 0.42; 0.46; 0.36 |
| Slowest 1%, ms | | **373; 307; 817** | 3.4; 3.7; 3.6 | 8.5; 6.7; 4.6 |
| Queries not answered whole | None were sent | **17,275; 0; 37,890** of 960,000 | 0 | 0 |
| Computing, as a share of the 12 cores | 54% | 52% | 16% | 59% |
| Sending and receiving | 1% | 6% | 2% | 8% |
| Disk, in the kernel | 3% | 1% | Under 1% | 1% |
| Waiting | 42% | 41% | 82% | 32% |
| What it waited for | Mostly the next slice of rows. The disk was 3 of the 42 points. | Queries | Queries | Queries |
| Threads blocked on the disk, on average | 0.5 to 0.6 | 0.1 to 0.2 | 0.1 or less | 0.1 to 0.2 |
| Why the last were last | None was. All three hold every sensor, and their CPU differed by under 6%. | Not traced. In two runs one server compiled twice as much as the others, and was last in only one of them. | The servers' CPU differed by up to 13%. | It differed by up to 2%. The slowest queries met the collector. |

The columns for serving give the CPU of all three servers for each query, background work included. The figures for queries while warming are of the first minute. The shares are rounded from the three runs, and for loading from the first and third.

**How we measured.** Each thread's running and queueing time, and whether it was blocked on the disk, came from `/proc` four times a second. `perf` sampled the servers' cores 49 times a second, and we sorted the samples by their kernel stacks.
On loopback, sending includes the receiver's side of TCP. A server is warm from the last moment at which its compilers had taken a tenth of a core over 5 s.

**How we counted the limits.** They are estimates, and only the first part of the one for serving was measured here.

- *Serving.* Our HTTP server with no search behind it takes 45 to 49 µs to send an answer of real size. Reading 42 kB that are not in the cache takes 5 µs. [The floor of background work](two-attempts-at-speed.md#background-work) is at most 0.6 cores. At that cost, 12 cores would answer about 215,000 queries a second.
- *Loading.* The three replicas hold 2.6 GB, which takes 5 s to write once at an assumed 500 MB a second. The servers wrote 6.2 to 6.9 GB. With today's work and no idle core, loading would take 41 s.
- *Warming.* A typical server's compilers work for 17 s of CPU, which four cores could do in 4 s. They take a minute because they compile only what has grown hot, and give way to queries.

## Past the limit

| Queries a second | No-wait p99, ms | Cores, of 12 | Query threads ready to run but without a core | Busiest query thread, cores | Failed |
|--:|---|---|---|---|--:|
| 20,000 | 2.5; 3.2; 3.1 | 5.9; 6.5; 6.5 | 0.7; 0.8; 0.8 | 0.45 | 0 |
| 26,000 | 8.5; 6.7; 4.6 | 8.1; 8.3; 7.6 | 1.3; 1.4; 1.0 | 0.52 | 0 |
| 32,000 | 4.7; **88; 49** | 8.0; 9.8; 9.1 | 1.1; 2.1; 1.8 | 0.63 | 0 |
| 45,000 | **293; 243; 402** | 10.8; 11.0; 11.7 | 2.4; 2.3; 3.0 | 0.75 | 0 |
| 60,000, in one earlier run | **854** | 11.7 | 2.9 | 0.77 | 31% |

### What stands in the way

**1. The collector's cycles, first.** We set each no-wait query that took over 10 ms beside the collectors' logs and the threads' activity. The pauses are not the cause, since the longest was 0.6 ms.

| Share of the slow queries that were sent while, on some server… | At 26,000 | Share of the time | At 32,000 | Share of the time |
|---|---|---|---|---|
| Shenandoah was in a cycle | **96; 83; 97%** | 19; 22; 19% | 69; 73; 63% | 15; 35; 27% |
| File or background threads were busy, as for a snapshot | 45; 66; 60% | 35; 39; 27% | 28; 21; 89% | 8; 22; 43% |
| Either | 99; 98; 100% | 44; 52; 41% | 83; 80; 95% | 21; 50; 54% |
| A large count or listing was under way | 86; 95; 91% | 88; 85; 84% | 97; 97; 97% | 92; 93; 91% |

This shows when queries are slow, and not why. The collector's own threads take only 0.2 cores, so we suspect its barriers in the query threads, or its pacing of threads that allocate. We have not tried another collector or heap here.
Lucene runs on the parallel collector, and kept the bounds at 84% and 91% of the same cores in two runs of three.

**2. The CPU of a query, next.** At 45,000 a second the servers are full. The query threads take 182 to 191 µs a query, and all other threads 2.7 to 3.1 cores. To serve that rate at 85% of the cores, the sum must fall by 6% to 13%, with the tail mended too.
Sending is only 13% of the CPU, and the disk 1%.

**3. Loading is bound by the calls under way.** The loader keeps four calls open, and each call writes one slice at a time. No state loop was over 39% busy. With eight calls, in the second run, registering took 31 s and not 39, and the models 26 s and not 31 to 36. The cores were still 30% to 36% idle.

**4. A cold server cannot take 16,000 a second.** It failed queries in four first minutes of five, counting two earlier runs. One first minute of 0.4.0 failed none, which is too few runs to show a regression. Lucene failed 25,000 to 41,000 in each of its own.

### Wrong guesses

- **Waiting queries do not set the limit.** In one run with `wait_ms=0` on every query, the p99 was still 4.9 ms at 20,000, 71 ms at 32,000 and 312 ms at 45,000. A core answered 3% to 8% more queries than in the run before it.
- **Large listings** are under way most of the time, so this method cannot tell what they add.
- **The old load** [was not what held the servers at 20,000](light-load.md).

One run of 0.4.0 (3c08a826) under the first version of the same load looked alike: p99s of 3.2, 5.6, 22 and 179 ms at 20,000, 26,000, 32,000 and 38,000, and 3,281 queries a core-second at 26,000. The run of this release before it gave 3.7, 5.7, 44 and 322 ms, and 3,131.
