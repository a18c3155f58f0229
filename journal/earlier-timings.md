# Earlier timings

These were the published timings until 0.3.0 replaced them, and [the last section](#published-until-050) has those that 0.5.0 replaced. We keep them to show where each figure came from. "This version" in the first section is 0.2.0.
The sections on throughput, waits and interfaces are mostly of 0.1.0, and the rest are of builds between 0.2.0 and 0.3.0.
The current figures are under [speed](../docs/results/speed.md) and [failures](../docs/results/failures.md).

## Speed beside 0.1.0

This version answers **18% fewer queries for each core** than 0.1.0, and **leaves the 10 ms bound at 12,000 a second,** which 0.1.0 kept. After a pause or a cut it waits longer, and after a pause its answers stay whole.
The two ran in turn, three times each, on an otherwise idle 32-core AMD EPYC machine, with two million sensors on three servers of four cores. A cell has every run, in order. No promise was broken.

| | 0.1.0 | This version |
|---|--:|--:|
| **12,000 a second:** queries a core-second | 2,149; 2,223; 1,995 | **1,785; 1,757; 1,707** |
| No-wait p99, ms (bound: 10) | 5.1; 6.5; 5.8 | **11; 14; 15** |
| Failed, of 240,308 | 0; 0; 0 | **1**; 0; 0 |
| **22,000 a second:** queries a core-second | 2,417; 2,449; 2,219 | 2,009; 2,009; 2,024 |
| No-wait p99, ms | 72; 169; 146 | 274; 433; 313 |
| Failed, in 10 s | 0; 0; 0 | **1,590**; 0; 0 |
| **Writes:** two million registrations, s | 39; 35; 34 | 37; 40; 36 |
| Fitting and uploading their models, s | 30; 26; 27 | 33; 32; 30 |
| Live bytes for each replica of a sensor | 374; 376; 376 | 389; 391; 390 |
| **Faults at 8,000 a second.** A pause: no-wait p99 over 10 s, ms | 101; 148; 149 | **405; 490; 460** |
| Incomplete answers; the last, s after it began | 2,331, 14; 1,524, 1.2; 1,850, 11 | None |
| A cut: p99, ms | 152; 145; 149 | **530; 423; 1,278** |
| Incomplete answers; the last, s after it began | 1,597, 6.1; 1,102, 1.2; 1,103, 1.3 | 1,807, **5.1**; 1,198, **4.6**; 2,416, **4.6** |
| A kill: p99, ms, with no incomplete answer | 9; 10; 10 | 81; 14; 22 |
| Restart of that server, s | 12; 10; 13 | 17; 14; 15 |
| During 100,000 registrations: p99, ms | 17; 31; 14 | 54; 45; 40 |

No query failed in the runs with faults. Both commands are `trial` on generated traces, with `--fit quick --format json --pin 0-3,4-7,8-11`. The first adds
`scenarios/harborline-peak.yaml --rate 12000 --warm-up 60s --duration 20s --client plain --then 22000:10`, and the second `scenarios/peak-faults.yaml --rate 8000`.
[The journal](cost-of-the-fixes.md) has the commits. The next four sections are of 0.1.0, on other days and seeds, and were not measured again.

## Throughput

**The targets are missed.** Three four-core servers keep to the latency bounds at 12,000 queries a second in JSON on every seed, where the target is 60,000. On the
seed with the smallest answers they held 20,000 for 60 s, and shed queries from 36,000. At each one's best rate they do 0.8 times Lucene's queries for each core, where the target is twice.

The three ran in turn on seeds 31 to 33, for 10 s at each rate, on 12 of 32 AMD EPYC cores whose host had other work. No query failed and no promise was broken. The commands are
`trial scenarios/harborline-peak.yaml --rate 12000 --warm-up 60s --format json --client plain --pin 0-3,4-7,8-11 --then 22000:10,16000:10:gzip` and [`lab/peers/run`](../lab/peers/README.md).

| Queries a second | Queries a core-second | No-wait p99, ms (bound: 10) | kB an answer |
|---|--:|--:|--:|
| 12,000 | **2,306, 2,557, 2,414** | **6.4, 7.6, 8.5** | 39 to 45 |
| 22,000 | **3,336, 3,140, 3,066** | 6.0, **16, 20** | 36 to 46 |
| 16,000 in gzip (target: 40,000) | 2,595, 2,406, 2,399 | 6.1, **34**, 7.5 | 8 to 10 |
| 22,000, packed | 3,780, 3,318, 3,431 | **16**, 5.8, 9.3 | 8 to 10 |
| First release, 12,000 | 1,514, 1,510, 1,639 | 22, 23, 17 | 40 to 50 |
| Lucene, 12,000 | 3,886, 3,762, 3,852 | 11, 13, 14 | 51 to 59 |
| Lucene at its best, 22,000 to 30,000 | 4,173, 3,948, 3,913 | 22, 26, 34 | 48 to 59 |

Larger counts and pages kept their bound of 50 ms. Part of the gain over the release is that its trial starts with older history, and made
four times the contacts. Lucene makes no forecasts and has no replicas. One of our runs failed `tails` for bays, and rivers had too few cases for it. [The journal](query-path.md#the-figures) has every step.

## Loading

**The load takes too long, but searches stay within their bound.** A trial with `--queries-while-loading` registered two million sensors on three warm servers of four cores, beside 3,000 queries a second in JSON by plain HTTP.
It ran once, with another trial on the same 32-core machine. No query failed or was incomplete; no answer was checked.

| | Target | Measured |
|---|--:|--:|
| Two million registrations, s | 45 | **59** |
| Meanwhile: no-wait p50 / p99, ms | p99 of 20 | 0.7 / 12 |

One of those servers was then killed and restarted, at 12,000 queries a second. It got its full share as soon as it was ready, and refused nothing from then on.

| | Target | Measured |
|---|--:|--:|
| Ready after, s | 30 | **37** |
| The cluster's no-wait p99 in each of the next five seconds, ms | 50 | **84, 102,** 31, 34, 20 |

The journal has the earlier runs of [the load](bulk-loads-and-queries.md) and [the restart](catching-up.md).

## Each interface

`lab/timings SENSORS`, once at each size, with three servers and the field on eight cores and no other queries. It ran before the last changes to the planner and the compiler's flags. Requests are medians.

| | 200,000 sensors | 2 million |
|---|--:|--:|
| A 2 km listing in JSON; in gzip; the nearest ten, ms | 1.1; 1.2; 1.1 | 2.0; 2.5; 1.1 |
| A city-wide count; with an edge that nobody has asked (bound: 50), ms | 1.1; 20 | 1.2; **126** |
| Every page of the city's bays, s | 0.8 | 9.9 |
| A registration; a model upload, ms | 12; 9 | 12; 7 |
| `status`; `export`; `backup`, s | 1.1; 4.9; 4.9 | 1.1; 12; 16 |
| `import` into a new cluster; `restore`, s | 17; 25 | 40; 45 |


## Wait and overload

Each figure is one run unless it says otherwise, on generated traces and in JSON, on a 32-core AMD EPYC machine that also ran the load and other trials on other cores.

**Faults.** `trial scenarios/peak-faults.yaml --rate RATE --format json --pin 0-3,4-7,8-11`: 2 million sensors, three servers of four cores, and the Java client.
**The goal is missed** at its 20,000 queries a second. That run had recorded traces, and its host withheld a core on average; 10% of queries outside the faults failed too. No promise was broken.

| | Goal, no-wait p99 | 20,000: p99 | Failed | Whole again | 8,000, on an earlier build: p99, with none failed |
|---|--:|--:|--:|--:|--:|
| Pause | 100 ms | **1,803 ms** | **59,469** | **18 s** | 97 ms |
| Cut-off | 100 ms | **849 ms** | **6,920** | **9.5 s** | 90 ms |
| Kill | 100 ms | 96 ms | 0 | at once | 24 ms |
| Split | 20 ms | **657 ms** | 1,899 not whole | | 36 ms |
| 100,000 registrations and models in 10 s | 20 ms | **949 ms** | 74,645 not whole | | 52 ms |

**Three failures at once.** `scenarios/three-at-once.yaml` has a storm, a killed server, a surge to 9,000 queries a second and herds of 10,000. We ran a version shortened to 46 s, three times, with two million sensors
and three replicas on four servers of four cores, through the Java client in the binary form, on recorded traces and an otherwise idle machine. All 332,300 queries of each run were answered whole. In a herd the slowest no-wait query took 0.6 to 1.8 s.
Those runs did not check the promises. One longer run, on generated traces, was cut off after 444 of its 480 s. It answered **99.81%** whole (target 99.9%), and its promises were not checked either. [The journal](collapse.md) has the method.

**Overload.** `lab/overload CLIENT DIR SERVERS`: 100,000 sensors, one core a server, the range of three runs. A server carries about 3,300 a second, or 500 of the JavaScript load's costlier queries.

| Client, servers | Times capacity | Answered whole, a second | Refusals, p99 | Whole again | Slowest status or write |
|---|--:|--:|--:|--:|--:|
| Java, 1 | 5; 16 | 3,191 to 3,459; 2,436 to 3,881 | 8; 37 ms | 0.6 s | 0.1 s |
| JavaScript, 1 | 4; 13 | 375 to 596; 408 to 540 | under 50 ms | not measured | 0.2 s |
| Plain, 3 | 1.6; 5 | 7,970 to 10,762; **1,701 to 7,112** | 14 ms; **6 s** | 0.3; **5 s** | 0.2 s |
| Plain, 1 | 5; 16 | **299 to 1,704; 1 to 11** | **6 s** | **8 s** | **2.3 s** |
| Plain with no queue of its own, 1 | 5; 16 | **1,150 to 1,630**; 1,536 to 1,713 | **449 ms** | 0.5 s | 0.2 s |

**Plain HTTP misses:** from about five times capacity a server cannot refuse fast enough, and a caller that queues for connections then collapses. Put a rate limiter before such callers.
Repeated refusals have since become cheaper, but the collapse remains, and the table has not been measured again.
Another app kept every answer, but only 79% to 92% in that collapse on one server. The figures skip a surge's first half, or third for JavaScript; its first 3 s are slow, since it may be a herd.

**Packet loss.** `lab/lossy DIR 10`: every host loses 10% of the packets that it sends, and delays the rest by 20 to 40 ms. All 6,006 queries, at 100 a second,
were answered whole, with a no-wait p50 / p99 / slowest of 0.2 / 1.1 / 1.6 s.

## Failures and restarts

`harbinger burn --seeds 10008001..10009500` passed 1,487 of its 1,500 seeds on commit 8d93ad75. Two showed [ages that were too young](bugs/ages-after-wrong-clocks.md), eight read sensors less often than the burn requires, and three waited for a step that the simulated
operator does not take. [The journal](burn-faults.md) has each. **Of the 1,500 seeds before those, 40% needed a forced recovery, against
a target of 17%.** The burn stops a second server as it destroys one, and three replicas then have [a floor of about a quarter](restart-gate.md#why-three-replicas-cannot-reach-17).

| Two million sensors, with three servers and the field on eight cores; one run each | Target | Measured |
|---|--:|--:|
| One server killed and restarted (`lab/loading`): until its replicas have caught up, s | 10 | 8.2 |
| All three: until they have caught up, and until a whole count, s | 10 | **13.2, 14.9** |
| One dead for 10 s and another restarted: until a whole count, s (an earlier build) | | 6.5 |
| A write that must wait for the operator is refused after, s (an earlier build) | 2 | 0.17 |

Five one-core servers took **30 to 35 s** to answer whole after a power cut. In the simulation, [read leases](consistent-reads.md#what-it-costs) add nothing to the failover of reads, 0.6 ms to a write, and
350 ms to the first write after a server is lost. With 400 MB heaps, a load of 1.5 million sensors was refused at 649,400, with no server lost.

## Published until 0.5.0

These are for `harborline-peak` on a 32-core AMD EPYC virtual machine. A figure that names no commit is one run of 0.3.0 (719c7711), except those of tiles and the feed, which were taken when each was built.

### Beside 0.3.0

Release 0.4.0 shows no clear change in queries for each core. Its slowest answers are slower, and it needs 7% more heap. The two ran in turn, three times each, on 32 cores, and a cell has every run.
No promise was broken. The host held up the last run of 0.4.0 heavily.

```sh
JAVA_OPTS=-Xmx8g taskset -c 12-31 bin/harbinger trial scenarios/harborline-peak.yaml --traces traces --seed 91307 \
  --fit quick --format json --client plain --client-threads 8 --pin 0-3,4-7,8-11 --jvm=-Xmx4g \
  --rate 12000 --warm-up 45s --duration 20s --out runs/peak
```

| | 0.3.0 (6146ec24) | 0.4.0 (d934384e) |
|---|--:|--:|
| Queries a core-second | 2,236; 2,411; 2,590 | 2,288; 2,668; 1,985 |
| No-wait p50, ms | 0.70; 0.62; 0.53 | 0.63; 0.51; 0.65 |
| No-wait p99, ms | 4.4; 3.5; 3.3 | 3.9; 3.5; 7.3 |
| No-wait p99.9, ms | 7.0; 6.4; 6.7 | **9.7; 18.5; 20.6** |
| Failed queries, of 240,106 | 0; 0; 0 | 0; 0; **49** |
| Live heap for each replica of a sensor, bytes | 405; 403; 401 | 433; 428; 432 |

### Beside 0.2.0

Release 0.3.0 answers **27% more queries for each core** than 0.2.0, by the medians. The two ran in turn, three times each, and a cell has every run.
The command was the one above. No query failed, and no promise was broken.

| | 0.2.0 | 0.3.0 (b229bcd2) |
|---|--:|--:|
| Queries a core-second | 1,989; 2,139; 2,077 | 2,622; 2,714; 2,642 |
| No-wait p50, ms | 1.18; 1.16; 1.14 | 0.53; 0.52; 0.53 |
| No-wait p99, ms | 6.8; 6.5; 6.2 | 4.1; 3.5; 3.4 |
| No-wait p99 in a further 20 s at 20,000 a second, ms | Not run | 3.5; 3.2; 3.5 |
| And then at 30,000, ms | Not run | **164;** 8.6; **16.5** |

### Watches

`trial --watches 30000` opens that many watches beside 3,000 queries a second, and compares them with asking the same queries every 5 s. The run ended before its answers were checked.

| | Target | Measured |
|---|--:|--:|
| CPU, as a share of asking | 20% | **62%** (1.55 cores against 2.48) |
| The other queries' no-wait p99, ms | 10 | 4.9 |
| Bytes, as a share of asking ([an earlier build](watches.md#results), recorded in eec50078) | 5% | 2% |
| From a push to its watchers, p99, ms (the same build) | 1,000 | 511 |

### Vector tiles

`lab/tiles.py` asked for 100 tiles a second for 50 s, at random zooms, over places that have sensors. It ran beside `harborline-peak`, with its 2 million sensors and 3,000 queries a second.
Three servers, the field and the load shared 10 cores. This is one run, and no tile failed.

| Zoom | Median, ms | p99, ms (target: 50) | Largest, kB (target: 200) |
|---|--:|--:|--:|
| 0 to 9 | 2.5 | **57** | 64 |
| 10 to 12 | 4.5 | 35 | 65 |
| 13 to 15 | 3.6 | 12 | 61 |
| 16 to 18 | 2.4 | 18 | 54 |

A tile of the whole city that nobody had asked for in the last 8 s took 28 ms in the middle, and **up to 360 ms.** The very first tiles, which make every sensor's forecast, took **up to 1.6 s.**

### Loading

The target is to register two million sensors in 45 s while queries flow. **It is missed,** and the load slows further as queries grow.

| Queries a second meanwhile | Load, s | No-wait p99, ms | Queries that failed |
|---|--:|--:|--:|
| None | 38 | | |
| 3,000 ([an earlier build](bulk-loads-and-queries.md), ecdf31c0) | **59** | 12 | 0 |
| 20,000, through the Java client | **355** | **312** | **1.9%** |

### Pushes

[An earlier build](sharing-packets.md#pushes), recorded in e6451481, kept up with the target of 20,000 pushed readings a second.
The no-wait p99 was 5.3 ms at the scenario's 3,000 queries a second, and **13 ms** at 12,000.

### The feed of readings

`lab/feed.py` pushed to 200,000 sensors of its own while one reader followed all kinds. It ran beside `harborline-peak`, with its 2 million sensors and 3,000 queries a second, whose reads added about 2,000 lines a second.
Three servers had three cores each, and the field, the load and the reader shared three more. This is one run, with no faults. Every push came, once and in order.

| Reader | From sending a push to its line at 20,000 a second, ms: median | p99 | Slowest (target: 2,000) | Catching up on 400,000 lines, s | On 16,000 lines, s |
|---|--:|--:|--:|--:|--:|
| Plain HTTP | 276 | 551 | 584 | 2.1 | 0.1 |
| The command, on the Java client | 288 | 594 | 643 | 6.6 | 2.0 |
| The JavaScript client | 298 | 586 | 601 | 3.4 | 0.4 |

Each delay is over 360,000 pushes, of which one in fifty was timed. The last two columns include the start of the reader's process. [The journal](feed.md#figures) has the cost in CPU and memory.

### A server is killed, cut off or paused

The target is a no-wait p99 under 30 ms over the 10 s after a fault. **A pause and a cut each missed it in one run of three, and a bulk load missed its 20 ms in all.**
`peak-faults` ran three times on 120a55c9, with two million sensors on three servers of four cores, and 20,000 queries a second through the Java client.
No search failed or was incomplete, and no promise was broken.

| Event | No-wait p99 in each run, ms |
|---|--:|
| Kill | 24; 7; 8 |
| Cut | 22; 22; **33** |
| Pause | **35;** 17; 22 |
| Split (target: 20) | 7; 10; 4 |
| Bulk load of 100,000 sensors (target: 20) | **152; 49; 46** |

```sh
JAVA_OPTS=-Xmx8g taskset -c 12-31 bin/harbinger trial scenarios/peak-faults.yaml --traces traces --seed 91309 \
  --fit quick --servers 3 --pin 0-3,4-7,8-11 --jvm=-Xmx4g --warm-up 45s --out runs/faults
```

The JavaScript client and HAProxy were timed only in [one smaller run of an earlier build](hedging.md#what-apps-saw), where they waited about as long as the Java client.
Behind HAProxy, one search failed and 379 were incomplete.

### A server restarts

One of three servers with two million sensors was killed and restarted, at 12,000 queries a second by plain HTTP ([one run](catching-up.md#before-and-after), ecdf31c0).

| | Target | Measured |
|---|--:|--:|
| Ready after, s | 30 | **37** |
| Searches that failed afterwards | 0 | 0 |
| The no-wait p99 in each of the next five seconds, ms | 50 | **84, 102,** 31, 34, 20 |

### Three failures at once

`three-at-once` has a storm, a killed server, a surge to 9,000 queries a second and herds of 10,000. Four servers of four cores answered **99.81%** of its queries whole, where the target is 99.9%.
That [one run](collapse.md#nearly-the-whole-scenario) (ecdf31c0) was stopped after 444 of its 480 s, and its promises were not checked.

### Overload

**The target is missed by plain HTTP, so put a rate limiter before such callers.** A refusal should take under 50 ms, and every answer should be whole 1 s after a surge.
These are [four runs](forty-thousand.md#overload) on three servers of four cores (56b27ddf), from a generator that checks no promise.

| Offered a second | Answers completed a second | What went wrong |
|---|--:|---|
| 135,000, about three times capacity | 51,000 to 57,000 | Answers and refusals took about **3 s.** Half of the queries were still refused 1 to 3 s after the surge. |
| 450,000 | 48,000 to 58,000 | **Over 85%** of the requests failed. |

An app with its own key kept all of its answers. Our own clients under overload, and packet loss, were last timed on [older builds](#wait-and-overload).

### Random faults

[`burn`](../docs/internals/testing.md#burn) ran 2,000 fresh seeds, and **12 failed.** The target is 2,000 on the released code; 1,095 ran on b229bcd2, 294 on 120a55c9, and 611 on 0d1ca513, after the last fixes. The journal has [each failure](final-burn.md).

| Cause | Seeds |
|---|--:|
| Two bugs, since fixed: ages were missing or wrong after a fault of a clock | 2 |
| An [open bug](../docs/known-issues.md): on two servers, an age was too old just after a wrong clock was put right | 1 |
| Too few contacts on average, after recoveries and long outages | 4 |
| A false alarm of a check, or probably one | 5 |

On five or more servers, no seed should need the operator outside a planned disaster. **Of 30 [recent seeds](checking-the-merged-fixes.md), 16 did.** In the older burn above, 84 of 1,099 did. Of those, 82 were among the 852 whose faults can strike two of a group's servers at once.

### 0.4.0 beside 90a6e170

Release 0.4.0 (3c08a826) keeps the bounds at 26,000 queries a second and breaks them at 36,000. At each release's best rate, a core now answers 45% more queries, and at 20,000 a second 31% more, by the medians.
These runs took turns with [those of 90a6e170 and Lucene](../docs/results/speed.md#throughput). No promise was broken. Two of the three trials failed all the same, because cold servers left queries of the first second unanswered.

| Queries a second | Timed for, s | No-wait p50 of 0.4.0, ms | No-wait p99, ms | Queries a core-second | Failed |
|--:|--:|---|---|---|---|
| 20,000, first minute | 60 | 0.62; 0.48; 0.49 | **1,288; 333; 1,123** | 2,158; 2,587; 2,521 | **110,197; 6,134; 34,553** |
| 20,000 | 5 | 0.42; 0.38; 0.39 | 3.2; 2.8; 2.5 | 2,920; 3,154; 3,139 | 0 |
| 26,000 | 12 | 0.41; 0.40; 0.41 | 4.3; 4.0; 4.2 | 3,376; 3,419; 3,365 | 0 |
| 36,000 | 8 | 0.75; 0.59; 0.77 | **124; 69; 360** | 3,590; 3,784; 3,622 | 0 |
| 20,000, gzip\* | 5 | 1.2; 1.0; 1.2 | **15;** 8.8; **188** | 2,417; 2,434; 2,283 | 0 |
