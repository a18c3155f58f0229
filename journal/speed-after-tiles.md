# Speed after tiles and sketches

[One run after tiles](tiles.md) gave 2,026 queries a core-second, where [earlier code](speed-beside-0.2.0.md) had given 2,270 to 2,444 with other settings. Had we lost a sixth of our throughput?

**We probably lost about 7%.** With the same settings, the medians are 2,152 before and 2,004 after. The later code was behind in all three pairs, by 9%, 1% and 7%.
But its median lies inside the earlier code's range, so three noisy runs do not prove the loss. The rest of the gap comes from the settings, the seed or the machine, since the earlier code
is slower here too. We found no single cause, and changed no code. **Tiles show no net gain in the whole city.**

## Method

"Before" is 76c36b5f and "after" is d8d295cf. They ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Its host was busy at times. The seed was new.

```sh
JAVA_OPTS=-Xmx6g bin/harbinger trial scenarios/harborline-peak.yaml --traces traces --seed 91577 --fit quick \
  --format json --client plain --client-threads 14 --pin 0-3,4-7,8-11 --jvm=-Xmx4g \
  --rate 12000 --warm-up 34s --duration 1s --then 12000:12 --out runs/peak
```

That is two million sensors on three servers of four cores. The figures are those of the last 12 s, with each thread's time read from `/proc`. We ended each trial before its check of the promises.

## Every run

| | Before | After |
|---|--:|--:|
| **Queries a core-second** | 2,261; 1,829; 2,152 | 2,054; 1,816; 2,004 |
| No-wait p99, ms (bound: 10) | 6.6; **11.9**; 7.9 | **12.8**; 9.3; 9.5 |
| Large p99, ms (bound: 50) | 17.7; 27.3; 20.4 | 26.5; 24.5; 23.1 |
| Failed | 0; 0; 0 | 0; 0; 0 |
| Failed in the warm-up, of about 420,000 | 123,337; 146,113; 89,324 | 107,862; 134,563; 110,604 |
| Time that the cores waited for the host in the whole run, s | 26; 103; 2 | 2; 36; 2 |

Each version missed the no-wait bound once. The earlier code did so on a busy host, but **the later code missed it on a quiet one.**

| µs of CPU a query | Before | After | Change of the median |
|---|--:|--:|--:|
| `query` threads | 287; 361; 304 | 310; 347; 314 | +10 |
| `loop` | 77; 97; 81 | 84; 97; 88 | +7 |
| `network` | 31; 41; 34 | 35; 40; 36 | +2 |
| Optimising compiler | 10; 8; 8 | 22; 19; 18 | **+11** |
| Collector | 6; 8; 7 | 11; 10; 14 | **+4** |
| `gateway` | 12; 16; 13 | 14; 16; 14 | +1 |
| `sync` | 9; 10; 8 | 9; 10; 9 | 0 |
| `background` | 3; 4; 3 | 2; 6; 5 | +2 |
| Whole servers | 442; 547; 465 | 487; 551; 499 | +34 |

Only the compiler and the collector are outside the earlier range in every run, and together they are nearly half of the loss. The compiler's part may end once a server is warm, but we did not run long enough to see that.
Tiles are the likely cause of the collector's part, since the live heap grew by a third.

## Where the query threads' time goes

After the third pair's measured time, async-profiler sampled all three servers for 7 s at the same rate. The host was quiet, and finding, which did not change, cost the same in both. It is one pair.

| µs a query | Before | After |
|---|--:|--:|
| The kernel, with sleeping and waking | 81.4 | 76.3 |
| HTTP | 52.2 | 49.3 |
| Coordination | 34.3 | 34.0 |
| Find and rank | 22.0 | 21.9 |
| Forecast | 34.8 | **38.6** |
| Planner | 13.5 | **16.3** |
| Label | 36.4 | 29.8 |
| Building tiles | 0 | **2.5** |
| Encode | 44.0 | **49.0** |
| Copy to a direct buffer | 12.5 | 10.9 |

| Suspect | Finding |
|---|---|
| Tiles | Labelling, building and encoding together went from 80 to 81 µs. `JsonRows`, which copies kept text, takes 33 µs, where `JsonSyntax` took 31 to spell it. Our guess is that the text comes from memory. |
| Sketches | Forecasts cost about 4 µs more. `FewEdgesTable` takes 11 µs and `RecentEdges` 1.4. |
| Hedging, quorum reads, shapes, `Harbinger-Holders` and the count of requests | No sign of a cost, since HTTP and coordination did not grow. |
| The heap's size and the client threads | Not separated. Both versions had the same. |

None was timed by itself. We also ran one small pair side by side on four cores of a very busy machine (170,000 sensors, one server, 1,000 queries a second). It gave 395 queries a core-second before
and 292 after. Both were overloaded, were still compiling, and failed over half of their queries, so we draw nothing from it.

## What is next

1. Warm up for three minutes, to see whether the compiler's 11 µs and the higher p99 remain.
2. Time tiles alone in the whole city, with and without their kept text. If the text gains nothing there, dropping it would save memory and the collector's work.
3. Make a look-up in `FewEdgesTable` cheaper. It divides and interpolates for every row.
