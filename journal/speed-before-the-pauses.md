# Speed before the pauses were mended

These were the published figures until [the collector's settings changed](pauses.md). They are of `harborline-peak` on three servers of four cores. The current ones are under [speed](../docs/results/speed.md).

## 02404422 beside Lucene

The *no-wait p99* is that of queries with `wait_ms=0`, and its bound is 10 ms. The two engines ran in turn, three times each, and a cell has every run.
Every row but the first minute is of [warm servers](../lab/README.md#the-curve). A star marks a run in which the load called itself the limit, so that the latency is partly its own.

![The no-wait p99 of Harbinger and Lucene against the queries sent each second](latency.svg)

| Engine | Queries a second | Timed for, s | No-wait p50, ms | No-wait p99, ms | Queries a core-second | Failed |
|---|--:|--:|---|---|---|---|
| Harbinger | 16,000, first minute | 60 | 0.44; 0.45; 0.53 | **373; 307; 817** | 2,272; 2,328; 2,074 | **17,275; 0; 37,890** |
| | 3,000 | 8 | 0.46; 0.51; 0.44 | 3.4; 3.7; 3.6\* | 1,427; 1,342; 1,414 | 0 |
| | 20,000 | 8 | 0.35; 0.38; 0.36 | 2.5; 3.2; 3.1 | 3,302; 3,047; 3,076 | 0 |
| | 26,000 | 20 | 0.42; 0.46; 0.36 | 8.5; 6.7; 4.6 | 3,194; 3,094; 3,437 | 0 |
| | 32,000 | 15 | 0.38; 0.73; 0.53 | 4.7; **88; 49** | 3,942; 3,258; 3,518 | 0 |
| | 45,000 | 6 | 1.2; 1.3; 8.7 | **293; 243; 402** | 4,141; 4,097; 3,832 | 0 |
| | 20,000, gzip | 5 | 0.73; 1.0; 1.1 | 4.2\*; **18**\*; 7.7\* | 2,948; 2,448; 2,417 | 0 |
| Lucene | 16,000, first minute | 60 | 0.42; 0.41; 0.43 | **2,001\*; 2,277\*; 1,845\*** | 3,175; 3,228; 3,129 | **33,409; 41,401; 25,382** |
| | 3,000 | 4 | 0.42; 0.46; 0.47 | 2.6; 2.8; 2.9 | 3,257; 3,030; 2,987 | 0 |
| | 20,000 | 5 | 0.38; 0.42; 0.43 | 2.5; **23\*; 32\*** | 3,998; 3,740; 3,521 | 0; **549; 630** |
| | 32,000 | 8 | 0.47; 0.43; 0.52 | 3.1; 2.8; 3.2 | 3,851; 4,008; 3,711 | 0 |
| | 38,000 | 8 | 0.55; 0.52; 0.62 | 3.3; 3.2; 3.4 | 4,015; 4,122; 3,895 | 0 |
| | 45,000 | 8 | 0.88; 0.58; 1.4 | 6.8; 3.4; **23** | 4,138; 4,482; 3,976 | 0 |
| | 52,000 | 6 | 52; 1.1; 23 | **173; 15; 144** | 4,272; 4,627; 4,257 | **11,392;** 0; **10,022** |
| | 20,000, gzip | 4 | 0.63; 0.59; 0.67 | 3.6; 3.6; 3.8 | 3,363; 3,521; 3,143 | 0 |

At the highest rate at which each kept the bounds in all three runs, Harbinger answers **0.80 times Lucene's queries for each core, where the target is 1.3.** The target asks for 60 s at that rate, and these steps were shorter.
Lucene does less: it filters last values, with no forecasts and no replicas. It ran on the same cores, and its answers averaged 55 kB against our 42. [One command](../lab/peers/README.md) takes both curves, at the rates in `SPELLS`:

```sh
SEED=61873 WARM_RATE=16000 SPELLS=20000:8,3000:8,26000:20,32000:15,45000:6,20000:5:gzip \
  lab/peers/run scenarios/harborline-peak.yaml runs/peak traces
```

The trials found no broken promise, but runs this short cannot exercise the budget. The third trial failed, because its cold servers answered only 87% of their first second's queries.
We have no figures of this release for `peak-scattered`, PostGIS or Valkey.

## f3a60bb8 beside 0.4.0

The servers of f3a60bb8 keep the bounds at the same rate as 0.4.0's, and are less slow past it. By the medians they answer about 10% more queries for each core, but the runs overlap.
The two ran in turn, three times each, on 32 cores, and a cell has every run. No promise was broken. Five of the six trials failed all the same, because cold servers left queries of the first second unanswered.

```sh
ENGINES="this=$BUILD" RUNS=1 SEED=52961 WARM_RATE=20000 SPELLS=20000:8,26000:15,36000:30,45000:20,20000:6:gzip \
  lab/peers/run scenarios/harborline-peak.yaml runs/peak traces
```

| Queries a second | No-wait p99 of 0.4.0, ms | Of f3a60bb8 | Queries a core-second of 0.4.0 | Of f3a60bb8 | Failed in 0.4.0 | In f3a60bb8 |
|---|---|---|---|---|---|---|
| 20,000, first minute | **1,266; 1,279; 684** | **1,082; 712; 549** | 2,269; 2,050; 2,464 | 2,528; 2,669; 2,684 | **69,712; 127,697; 37,536** | **23,789; 23,179; 23,812** |
| 20,000 | 3.3; 3.6; 6.3 | 3.1; 3.2; 5.5 | 3,082; 2,857; 2,706 | 2,937; 3,320; 3,404 | 0 | 0 |
| 26,000 | 4.2; 4.8; **13** | 7.2; 5.9; 5.7 | 3,360; 3,237; 3,110 | 3,161; 3,592; 3,546 | 0 | 0 |
| 36,000 | **243; 287; 285** | **55; 133; 21** | 3,512; 3,477; 3,389 | 3,565; 3,806; 3,936 | 0 | 1; 0; 0 |
| 45,000 | **335; 400; 436** | **347; 20; 154** | 4,048; 4,268; 3,962 | 4,077; 4,467; 4,431 | 0; **4,871; 2,825** | 0 |
| 20,000, gzip\* | 5.9; 6.4; 8.6 | 6.2; 5.3; **15** | 2,650; 2,675; 2,521 | 2,849; 3,039; 2,810 | 0 | 0 |
