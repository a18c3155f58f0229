# The figures of the first release

What was measured up to commit 47b4fe5, with the commits and seeds of each run. Later changes are judged against these.

## Contacts

On `harborline-day`, Harbinger gives the answers of a 121 s poll for **2.92 contacts a sensor-hour**, with all five gates passed and no
promise broken. That is 1/10.2 of the poll, which meets the target of 1/10. It is 1/1.64 of the best tuned baseline, which **misses** the target
of 1/2. Seven of eleven other cases pass every gate too; four **fail** `slices`.

```sh
bin/harbinger compare scenarios/harborline-day.yaml --traces DIR --out out/day
```

Figures are from replays of three servers on a virtual clock, with recorded traces and default settings, so they do not depend on the
hardware. Every transmission counts. Baselines explains the rivals and their tuning, and the planner how reads
are chosen. The figures are of commit cf9b49b, unless they name another.

Harbinger's margins were set on two thirds of the source sensors. One, the margin for lumpy errors, was then widened **after seeing** the
published case and the five with seeds 41 to 45. The control for counts was set with seed 42 in view, and one change to the planner was dropped
because it failed an hour of the published case. Seeds 77 to 81 were first run after the last change.

### The day

Contacts a sensor-hour, for 40,000 sensors, seed 12 and all source sensors. Each baseline is tuned on this run to pass `quality` alone.

| Policy | Bays | Docks | Air | Rivers | City | Over ours |
|---|--:|--:|--:|--:|--:|--:|
| `poll` | 29.75 | 29.75 | 29.75 | 29.75 | 29.75 | 10.20 |
| `poll-tuned` | 24.38 | 20.20 | 15.68 | 7.67 | 21.82 | 7.48 |
| `cache` | 8.85 | 19.41 | 13.82 | 7.03 | 10.55 | 3.62 |
| `demand-poll` | 5.97 | 12.06 | 8.16 | 6.33 | 6.92 | 2.37 |
| `demand-cache` | 3.25 | 10.06 | 8.03 | 6.50 | 4.80 | 1.65 |
| Best of those, by kind | 3.25 | 10.06 | 8.03 | 6.33 | 4.79 | 1.64 |
| `rank` | 10.11 | 27.12 | 25.87 | 16.47 | 14.48 | 4.97 |
| `band`, with our forecasts | 7.37 | 8.15 | 6.11 | 1.65 | 6.97 | 2.39 |
| **Harbinger** | **2.68** | **4.04** | **3.36** | **2.64** | **2.92** | |
| `oracle`, which sees the truth | 0.17 | 1.05 | 0.86 | 0.06 | 0.36 | 0.12 |

`band` is cheaper than Harbinger on rivers, where Harbinger pays to keep every hour within `slices`. `naive` (18.95) and `never` fail `quality`.

| In percent | Bays | Docks | Air | Rivers |
|---|--:|--:|--:|--:|
| Missed: ours / `poll` | 2.28 / 1.96 | 0.86 / 0.65 | 0.51 / 0.36 | 0.09 / 0.06 |
| False: ours / `poll` | 1.33 / 1.11 | 0.62 / 0.45 | 0.51 / 0.37 | 0.12 / 0.07 |
| Unchecked | 2.71 | 2.23 | 2.47 | 0.06 |
| Calibration error | 0.2 | 0.2 | 0.3 | 0.2 |

**The day passes `slices` with no margin.** `stress` makes the same replay but starts its poller later, and against that poller one hour of bays fails:
0.70% are false, where 0.69% is allowed.

Queries with `confidence=1` had 95.3% of their true matches verified.

### Other seeds, days and demand

The same defaults, one run each. The baseline is `demand-cache`, tuned on each case. A figure counts only if every gate passes.

| Case | Contacts | `poll` over ours | Baseline over ours | Gates |
|---|--:|--:|--:|---|
| Seeds 78, 79, 80 and 81, by `stress` | 2.95, 2.95, 2.97, 2.83 | 10.0 to 10.5 | Not run | All pass |
| Seed 46 | 2.92 | 10.2 | 1.69 | All pass |
| Monday, seed 43 | 3.10 | 9.6 | 1.72 | All pass |
| `place_skew` 0.6, seed 45 | 3.64 | 8.2 | 1.65 | All pass |
| Seed 77 | 2.88 | 10.3 | 1.68 | **`slices` fails**: in one hour 4.49% of bays are missed, where 4.39% is allowed |
| Seed 41 | 2.78 | 10.7 | 1.63 | **`slices` fails**: in one hour 2.03% of bays are false, where 1.97% is allowed |
| Held-out source sensors, seed 42 | 2.99 | 9.95 | 1.74 | **`slices` fails**: in one hour 1.07% of air is missed, where 0.99% is allowed |
| Saturday, seed 44 | 3.29 | 9.0 | 1.80 | **`slices` fails** for rivers, in four hours |

- A day has 96 hours of one kind to pass, and the planner aims close to each allowance. So on about one ordinary day in four, one of them fails narrowly.
- On the Saturday almost no river gauge is in range, so an hour's errors are a few events: in the worst, 100% were missed where 64% is allowed.

Storms, herds and lost servers has the figures for those.

### Real processes against the replay

Thirty minutes of `harborline-day` after 5 minutes of warm-up, with quickly fitted models and half the clients scored, on a busy machine. There is
one pair of runs for each start. Errors are pooled over kinds by scored queries.

| Start, commit | | `trial` | `replay` | Difference |
|---|---|--:|--:|--:|
| 04:00, 54c8166 | Contacts | 30,968 | 32,394 | -4.4% |
| | Missed | 0.192% | 0.212% | -9.7% |
| | False | 0.197% | 0.190% | +3.5% |
| 10:00, 7afad4a | Contacts | 85,895 | 83,536 | +2.8% |
| | Missed | 1.593% | 1.654% | -3.7% |
| | False | 0.924% | 0.954% | -3.1% |

All are within the aim of 10%, the night's missed matches only just. A single kind can differ by 25%.

## Storms, herds and lost servers

Three events could each drain a district's batteries: a front that makes every forecast wrong at once, thousands of like queries, and
the loss of a server's models. This page says what Harbinger does about each, and what it costs.

### Measuring

```sh
bin/harbinger stress scenarios/storm-front.yaml --traces DIR --warm-up 10m --out out/storm
bin/harbinger stress scenarios/threshold-herd.yaml --traces DIR --out out/herd
bin/harbinger stress scenarios/server-loss.yaml --traces DIR --warm-up 5m --servers 40 --out out/loss
```

`stress` takes the options of `replay`, and runs the `poll` baseline beside it. For a herd or a lost server it also
runs a *twin*, whose bursts have 50 queries and in which nothing fails. It writes `targets.txt`, adds `targets` and all five
gates to `report.json`, and exits 1 unless every promise, gate and target holds. A target that the run is too short
to show is missed.

The figures below are single runs on recorded traces with default settings. The clock is virtual, so they do not depend on the hardware.
The two large cities had less than the usual hour of warm-up, and are too short to exercise the budget. On a shared AMD EPYC with
`-XX:+UseParallelGC -XX:+UseCompactObjectHeaders`, the three commands took 37, 6 and 27 minutes, in heaps of 8, 2 and 16 GB.

### A storm

A storm is a sudden shift that most sensors of a kind share in a district, a square about 1.5 km across.

1. A few readings that surprise the same way raise a suspicion, and the leader reads *sentinels* to settle it: at most 20 a second in a
   shard. One faulty sensor cannot raise an alarm. After a long gap a reading must surprise more, since sensors share ordinary weather.
2. Where nothing else is read, a *patrol* reads about 0.2 times a sensor-hour, and follows up a surprise at once. It is under 1% of the
   contacts on `harborline-day`.
3. A confirmed district warns those within two squares. The districts beside it learn how far into them the storm reaches.
4. The shard learns the shift's size, whether it adds or multiplies, and how long it takes to build.
5. Each sensor last read before the front is forecast with that shift. The planner re-reads those that still matter.
6. Up to 3 sentinels a second watch for the end. Sensors are then expected to give back their own shift.

Readings in a storm stay out of sensors' daily habits. A shift that lasts an hour becomes the new normal. Every replica learns all this
from the committed readings, so a new leader carries on.

`storm-front` at commit 339d07f: a front over 300,000 of 2 million sensors, on three servers. **Every promise, gate and target holds.**
Calm is the cheapest minute before the front.

| | Measured | Target |
|---|--:|--:|
| Contacts above calm in the first minute | 20,534 | 60,000 |
| The same in the costliest minute, the fourth | 67,952 | |
| Busiest gateway, over any 5 s | 69% of capacity | 80% |

| Storm sensors | Bays | Docks | Air | Rivers |
|---|--:|--:|--:|--:|
| Calibration error from 2 minutes on (target 0.03) | 0.011 | 0.020 | 0.026 | 0.015 |
| Missed / false from 5 minutes on, through the storm's end, in percent | 1.69 / 1.16 | 1.56 / 0.91 | 0.19 / 0.35 | 0.09 / 0.26 |
| The same for `poll` (target 1.2 times, plus 0.4) | 2.97 / 2.77 | 7.22 / 0.90 | 0.21 / 2.38 | 0.23 / 6.35 |

A shorter run at commit 83b482e (`--warm-up 3m --duration 10m`) ends before the storm does. It keeps the promises and meets every storm target, with 16,131
contacts above calm and 60% at the busiest gateway. So soon after hour-old history it **fails** `calibration` for air (0.033), and `slices` for air's
least-asked places and the storm's rivers.

`scenarios/storm-fifth.yaml` has the same storm in a fifth of the city, for quicker runs. At commit cf9b49b it holds every promise, gate and target:
16,712 contacts above calm, 70% at the busiest gateway, and calibration errors of 0.009 to 0.025.

Limits:

- **Only readings can reveal a storm.** Until they have, predictions there are confidently wrong; `confidence=1` always reads. Under the
  benchmark's demand it takes seconds. With next to no queries it took 1 to 4 minutes for a storm over 20,000 sensors, and 2 to 10 for one
  over 5,000 in a city a sixth as dense. A rise of rivers that is found late can leave a tenth of the gauges wrong.
- A storm no larger than a district, or a front that takes minutes to cross one, is followed poorly. Both failed the `slices` gate for
  some kinds, with calibration errors up to 0.07.
- Shards and kinds do not warn each other, and a district follows one storm at a time.

### A herd

Like queries share their reads, whatever their text, radius, threshold or server, because the planner values sensors and not queries.
Demand saturates, so a burst of thousands counts like one of dozens.

`threshold-herd` at commit cf9b49b, with the usual hour of warm-up: a burst of 5,000 each minute for 70 minutes. No promise was broken.

| | Measured | Target |
|---|--:|--:|
| Contacts with the 2,474 docks that the herd can reach | 28,495, or 1.17 times the twin's 24,353 | 1.2 times |
| Answered sensors read again within 5 s | 0 | 0 |
| The last burst: missed / false, in percent | 0.77 / 0.47 | 1.37 / 1.29 |

All five gates pass, but with no margin. The scenario is a Friday evening's peak, and runs with slightly different planners have failed `quality` for
rivers, which the herd does not ask about, or left 3.06% of sensors unchecked, where 3% is allowed.

### A lost server

Every replica holds the models and the ledger, and followers are told the demand. So a new leader starts with all three, and a new replica
is copied from a snapshot. No sensor is read to rebuild anything. A replica from a snapshot, or a shard from a split, learns the demand
again from the queries that follow.

`server-loss` at commit cf9b49b: 2 million sensors on 40 servers. The one with the most queries was killed. It led 17,537 sensors, which
is under the average of 50,000. No promise was broken.

| | Measured | Target |
|---|--:|--:|
| Contacts with its sensors over 10 minutes | 25,224, or 1.07 times the twin's 23,626 (1.11 in the first minute) | 1.1 times |
| How many of them were contacted at all | 11,094, and 10,797 in the twin | None to rebuild |
| Whole answers again | No query failed or was incomplete | 2 s |
| Three copies again | 31 s, of which 30 s is the wait before a server counts as dead | 2 minutes |

Three gates pass. **`calibration` fails for rivers**, at 0.048: a few source series near an edge fill one probability bin, with or without the loss.
**`slices` fails** for bays at the least-asked places, where 1.57% are false and 1.51% is allowed.

On real processes at e62942b, with 40 servers over 10 machines, the killed server led 62,253 sensors. No query failed or was incomplete,
and there were three copies again in 32 s.

## Performance

Three servers of four cores answer the two-million-sensor city's 3,000 queries a second with a p99 of 5 to 6 ms. They stay inside the latency
bounds up to between 8,022 and 18,998 a second, so **the goal of 30,000 is missed**. Peers compares other engines.
Timings has each request, page and command alone.

### Method

```sh
JAVA_OPTS='-Xms14g -Xmx14g -XX:+AlwaysPreTouch' taskset -c 12-31 bin/harbinger trial scenarios/harborline-peak.yaml --traces TRACES \
  --fit quick --warm-up 25s --duration 15s --pin 0-3,4-7,8-11 --client-threads 8 --rising-rate --queries-while-loading --out runs/peak
```

The machine is a virtual one with 32 AMD EPYC cores. It ran nothing else, but its host did. Each server has a 3.5 GB heap. The Java client
asks for the binary form over loopback, open-loop. Budgets start full and history is an hour old, so there are about 6,000 contacts a second at first.

Commits `be51a6c` and `cf9b49b` ran alternately, three times each. No run broke a promise or failed a query.

### Figures

A cell lists the runs in order. Latencies at 3,000 a second are those of the rising rate's first step.

| | Goal | `be51a6c` | Now |
|---|---|---|---|
| Time that the cores waited for the host's, s | | 5, 19, 3 | 43, 649, 4 |
| No wait, at 3,000 a second: p99, ms | 10 | 5.6, 5.7, 5.9 | 5.6, 6.2, 5.3 |
| Counts and pages over 5,000 sensors: p99, ms | 50 | 84, 83, 93 | 12, 22, 15 |
| Beyond `wait_ms`: p99, ms | 10 | 0, 0, 0 | 0, 0, 0 |
| Most queries a second inside those bounds | 30,000 | 2,627, 2,627, 2,627 | **14,565, 8,022, 18,998** |
| Queries a core-second at that rate | | 815, 691, 875 | 1,949, 1,236, 2,351 |
| Queries a core-second at 3,000 a second | | 813, 803, 815 | 753, 669, 779 |
| Live heap for each replica of a sensor, bytes | 400 | 365, 367, 369 | 369, 371, 370 |
| Two million registrations, s | 60 | 72, 61, 69 | **72, 94, 61** |
| Meanwhile, at 3,000 queries a second: no-wait p99, ms | | 139, 108, 112 | 105, 116, 109 |
| Meanwhile: incomplete answers, of 178,000 to 279,000 | | 232, 0, 0 | 3, 65, 2 |

- A step lasts 15 s, and the first to fail caps the rate. Counts and pages capped `be51a6c`; the no-wait p99 caps the rate now.
- With no queries, registration took 69, 49 and 41 s.
- **Starting from hour-old history, every run fails the `calibration` gate in its 15 s**: air scores 0.05 to 0.08 and docks 0.05 to 0.07, where 0.03 is
  allowed. In the first 100 s air scores up to 0.15, and rivers 0.08. One run also fails `abstaining`, with 3.4% unchecked.
- The heap figure leaves out socket buffers and the JVM's own memory.

#### Past the bounds

One run of `a0bbeaa`, on a less busy host, in steps of 15 s. No query failed.

| Queries a second | 10,000 | 14,000 | 18,000 | 22,000 | 26,000 | 30,000 |
|---|---|---|---|---|---|---|
| No-wait p99, ms | 7.0 | 12 | 13 | 19 | 185 | 59 |
| Queries a core-second | 1,820 | 1,939 | 2,328 | 2,683 | 2,722 | 3,013 |

In JSON, one rising rate of `8fd146a` stayed inside the bounds up to 4,315 a second, and left them on a no-wait p99 of 10.7 ms. Peers has JSON at 20,000.

In one run of `e8fe237` on a shared machine, three one-core servers with 330,000 sensors were offered 24,086 queries a second
for 20 s. They answered 5,522 a second whole, with a no-wait p99 of 505 ms. Refusals took 158 ms at the median, and answers were
whole again 0.1 s after the surge. Slow readers are among the faults of the outside check, but were not timed at the peak.

### Faults

Three runs of `scenarios/peak-faults.yaml` at `cf9b49b`, by the same method, at 3,000 queries a second. The goal is no failed query, a no-wait p99
under 250 ms, and whole answers within 2 s.

| Fault | Failed | Incomplete | No-wait p99 over the next 10 s, ms | Last incomplete answer after, s |
|---|---|---|---|---|
| A pause of 6 s | 0, 0, 0 | 741, 898, 751 | 117, 99, 107 | 1.2, 1.4, 1.2 |
| A kill, and a restart 4 s later | 0, 0, 0 | 0, 0, 0 | 26, 13, 11 | None |
| A split of the busiest shard | 0, 0, 0 | 0, 0, 0 | 30, 16, 19 | None |

The restarted server was ready in 15.0, 13.7 and **16.4** s, where the goal is 15.

Other work should not show in the p99 at all, but splits and bulk loads do, as above. Snapshots and listings hardly do: on a 330,000-sensor cut
at `046cf12`, the no-wait p99 was 5.0 ms with snapshots alone, and 7.2 ms while all 231,000 bays were listed again and again.

### Sizing a cluster

| Resource | Rule | From |
|---|---|---|
| CPU, for contacts and planning | 1.6 cores in the cluster for each million sensors | The run past the bounds, at 10,000 and 30,000 a second |
| CPU, for queries | 0.22 cores for each 1,000 a second of this mix | The same |
| Headroom | Twice the sum for a p99 of 10 ms, and one more server to lose | The runs left the bounds at 6.5 to 8.1 of 12 cores |
| Heap | 512 MB, and 1.5 kB for each replica of a sensor on the server. There are three replicas. | What these runs had |
| Network | 19 kB an answer in the binary form, and 54 kB in JSON | This mix |

Set the heap with `JAVA_OPTS=-Xmx4g`; the JVM's default is a quarter of the machine. `bin/harbinger index` runs the Shenandoah
collector with the whole heap from the start, transparent huge pages and compact object headers. Oracle's builds lack Shenandoah
and get ZGC, which takes more memory. The collector, the compiler and background work run at a lower priority than queries,
and the JVM's own warnings are not printed. Naming a collector in `JAVA_OPTS` turns all of that off.

## Speed against Lucene, PostGIS and Valkey

`lab/peers/run` gives Harbinger and three general engines the same cores, sensors and queries. The peers do less: they
filter last-known values, with no forecasts, no radio, no budget, no replication and nothing durable.

### Results

**Lucene is the best peer, and the goal of twice its queries per core is missed.** At the same rate Harbinger does a little under half as
many. All answers are JSON, and a cell lists every run.

| Engine | Offered a second | Queries a core-second | No-wait p50, ms | No-wait p99, ms | kB an answer | Failed |
|---|---|---|---|---|---|---|
| Harbinger | 12,000 | 1,190, 1,361, 1,423 | 17, 5.9, 4.4 | 419, 46, 23 | 53 | **0.1%**, 0, 0 |
| Lucene | 12,000 | 2,760, 3,074, 3,020 | 5.4, 3.3, 3.3 | 57, 23, 26 | 63 | 0, 0, 0 |
| PostGIS | 10,000 | 1,024 | 4.1 | 20 | 62 | 0 |
| Valkey | 10,000 | 1,310 | 3,428 | 5,358 | | 15% |

- Harbinger's first run, on the busiest host, **failed** its trial. Its report was not kept, so it is not known whether only its failed queries did that. Every other run passed its checks.
- Both cost less for each query at a higher rate. At 20,000 a second (`eab2652`) Harbinger did 2,002 to 2,088. Lucene did 3,676 to 3,858, while the load
  process fell behind and failed half of its queries.
- Valkey's four servers were each at 0.9 of a core. A run at 7,000 a second did not finish in its 200 s.
- The peers took 10,300 to 10,900 updates a second, and Valkey managed 8,400.

The city is the whole of `harborline-peak`, on recorded traces, with `HEAP=10g`, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
Harbinger and Lucene alternated at commit `cf9b49b`, with 25 s of warm-up and 15 s of measuring. PostGIS and Valkey ran at `eab2652`, with 40 s of warm-up.


## Many machines

A cluster keeps its promises on 100 servers through faults, a storm and herds, and loads 20 million sensors on 20.
**Both goals for scale are missed:** it did not serve 100,000 queries a second, and the run on 1,000 machines has no verdict.

These are single runs of `index`, `field`, `load` and `check` as in the lab, on virtual machines
with 4 GB a core. Their network is a user-space tunnel that runs on the machines' own cores, with a round trip of 2 to
3 ms, and their speeds differ by up to two times. So the waits here say more about that network than about the servers.
Budgets start full and history is an hour old, which makes contacts, and the CPU for them, two to four times the usual.

| Servers | Sensors | Offered, a second | Answered whole | Queries a core-second | No-wait p50 / p99, ms | Commit |
|---|---|---|---|---|---|---|
| 3 of 8 cores | 2 million | 7,500 | 100% | 1,176 | 4.9 / 160 | `de12a48` |
| 10 of 8 cores | 2 million | 25,000 | all but 2 | 1,131 | 13 / 618 | `de12a48` |
| 10 of 8 cores | 2 million | 50,000 | **40%** | | 6,181 / 16,138 | `d0c765c` |
| 20 of 8 cores (`harborline-region`) | 20 million | 100,000 | **32%** | | 5,743 / 7,410 | `f8613d1` |
| 100, all but three of 1 core | 340,000 | 600, and herds of 5,000 | all but 39 of 164,157 | | 6.7 / 31 | `2dc4b94` |

No run in the table broke a promise, and none was long enough to exercise the budget. The two overloaded runs filled their
network, did not read their registrations back, and precede the shedding that now handles that. The 20 million
sensors took 276 s to register, and 145 s more to fit and upload their models.

The 100 servers had shards of 2,500 sensors and four minutes of `harborline-spread`'s events: a storm, four herds, and
a kill, a pause, a partition, a dead gateway and a wiped disk. No query failed. The worst no-wait p99 over the 10 s after a fault was 139 ms.

### A thousand machines

`harborline-spread` ran once, at `2dc4b94`, on 563 servers, 400 gateways and 37 loads. **Its logs were lost before their check
finished, so the promises are unconfirmed at this size, and there are no waits to report.** What was seen:

- Two million sensors registered into 916 groups in 104 s. Their models were in after 150 s, and placement had settled after 163 s.
- When the traffic first began, `status` showed 179 groups without a leader, and 7 to 16 a minute later. Near the end it showed none.
- All through the run, 9 to 20 machines could not keep up their network links.
- The network's round trip had a median of 2.6 to 3.6 ms. The first packet to an idle machine took up to 52 ms.

### Overload

A server sheds queries when its event loops run late, or when echoes to other servers show that its answers are queuing in
the network. In the second case a burst waits its turn for up to 3 s. If the line is 4 s old and will not be gone in 4 s more, whatever
cannot start within 50 ms gets 429. A herd that is more than the links can carry is shed less well: with five servers capped at 60 Mbit/s
each, on shared cores, 7% to 65% of a herd was answered whole, and up to a third timed out instead of being refused (`d231ad1`).

```sh
unshare -n sh -c 'ip link set lo up && tc qdisc add dev lo root tbf rate 300mbit burst 256k latency 1s &&
  bin/harbinger trial scenarios/surge.yaml --traces TRACES --fit quick --warm-up 20s --sample 30 --out runs/surge'
```

That offers 4,824 queries a second to a network that carries about half of them, and that all processes share. In one run on a busy
machine, 2,373 a second were answered whole, with a no-wait p50 / p99 of 298 / 529 ms. A refusal took 330 ms, as it crosses the same
queue, and every answer was whole again 0.1 s after the surge. Over the whole run 52% were answered whole; release 0.1.0 managed 11%.

With no cap, `--pin 0,1,2`, a minute's warm-up and `times: 30`, three one-core servers were offered 24,099 a second. They answered
11,201 whole, at 130 / 727 ms, and none in part. A refusal took 241 ms, and all were whole again 0.2 s after the surge.

### Limits

- **A herd is served by three replicas for each shard that it touches.** On one-core servers, 5,000 large queries in 2 s take
  up to 3 s to drain. Give servers at least four cores.
- **On one core, half of a new server's CPU goes to the JIT compiler for minutes.** `bin/harbinger` lowers its priority, and the
  runs at `2dc4b94` did much the same.
- **Clients that pick servers at random make every server connect to every shard's holders,** above all with city-wide counts. Past about
  100 servers, use the Java client or follow `Harbinger-Holders`.

### At ten times the size

These follow from the design and have not been measured. A count or listing with no area asks every shard of its kind.
A cursor holds about 20 bytes a shard, and outgrows the request line near 1,000 shards of one kind. The number of
directory partitions is fixed when the cluster is created. Shards never merge.

## Timings

How long each request, page and command takes on three real servers, in a city of 200,000 sensors and in one of two million.
No task's wall time grows faster than its input. Performance has the figures under load.

### Method

```sh
(cd web && npm ci)
lab/timings 200000
SERVER_HEAP=1300m lab/timings 2000000
```

The script builds the peak scenario's city with its models and radio, and then does one thing at a time. Each server plans
for four cores. Requests come from `curl` over loopback, 10 to 500 in turn after as many to warm up, and searches do not wait
for sensors unless the table says so. Each command ran once, with a heap of 512 MB.

These figures are from commit `0327d36`, and are on the slow side for two reasons. The machine, with 32 AMD EPYC cores, was
kept at a load average of 40 to 80 by other work. And at two million each server had 1.3 GB of heap, about a third of what is advised.

### Figures

A request shows its median and its slowest time. A longer task shows its wall time and then, in brackets, the CPU seconds of
the command and of all three servers. The servers' include their planning and contacts, which go on meanwhile.

| | 200,000 sensors | 2 million |
|---|--:|--:|
| **Searches** | | |
| Docks in 2 km of a busy place, binary (23 and 126 kB) | 1.9 / 25 ms | 1.8 / 20 ms |
| ... as JSON (84 and 452 kB) | 2.8 / 21 ms | 3.3 / 36 ms |
| ... as GeoJSON (135 and 722 kB) | 1.7 / 14 ms | 3.0 / 13 ms |
| ... as gzipped JSON (17 and 88 kB) | 2.9 / 15 ms | 5.4 / 17 ms |
| ... counted | 1.5 / 8.8 ms | 1.3 / 5.5 ms |
| The nearest 10, within 2 km | 1.2 / 5.3 ms | 1.3 / 6.5 ms |
| ... within 100 km | 1.2 / 2.9 ms | 1.2 / 4.1 ms |
| ... verified, waiting up to 1 s for the radio | 225 / 994 ms | 856 / 994 ms |
| All air monitors: the likeliest 10 | 4.5 / 5.5 ms | 16 / 28 ms |
| ... counted, for a range just asked | 1.1 / 5.5 ms | 1.1 / 5.8 ms |
| ... counted, for a new range | 17 / 42 ms | 54 / 75 ms |
| ... the first page of 10,000 | 24 / 49 ms | 19 / 41 ms |
| Every page of all bays (14 and 141 pages) | 1.4 s (0.3 + 2.6) | 7.9 s (3.8 + 12) |
| ... in a circle of 100 km | 0.9 s (0.3 + 1.0) | 8.2 s (4.1 + 10) |
| **Registry** | | |
| Register a sensor | 16 / 31 ms | 13 / 41 ms |
| Move it to another shard | 22 / 38 ms | 22 / 31 ms |
| Upload its model | 8.2 / 18 ms | 11 / 18 ms |
| Remove it | 23 / 52 ms | 24 / 47 ms |
| Read it | 1.6 / 9.0 ms | 3.9 / 22 ms |
| List its contacts, in a cluster minutes old | 7.2 / 16 ms | 12 / 26 ms |
| List 1,000 sensors | 12 / 16 ms | 12 / 16 ms |
| **Pages** | | |
| `/v1/status` | 4.6 / 16 ms | 5.2 / 11 ms |
| `/v1/overview` | 1.1 / 5.3 ms | 1.1 / 2.5 ms |
| `/v1/gateways` (40 and 400) | 1.2 / 5.9 ms | 2.0 / 5.1 ms |
| `/metrics` | 8.6 / 22 ms | 11 / 68 ms |
| The map, until it shows an answer, uncached | 471 / 799 ms | 398 / 548 ms |
| The API page, until it shows its paths, uncached | 1,529 / 1,595 ms | 1,575 / 1,675 ms |
| **Commands** | | |
| `status`, which is mostly the start of a JVM | 1.3 s (1.1 + 0.5) | 1.8 s (1.2 + 2.6) |
| `search` | 1.2 s (1.0 + 0.3) | 1.8 s (1.4 + 3.5) |
| `sensors silent`, which reads every sensor | 3.2 s (1.5 + 3.5) | 15 s (2.6 + 28) |
| `import` into a new cluster: CSV | 21 s (9.4 + 73) | 113 s (25 + 428) |
| ... GeoJSON | 16 s (11 + 61) | 116 s (34 + 423) |
| ... GBFS | 17 s (11 + 64) | 114 s (27 + 393) |
| `import` of the same CSV again | 6.3 s (9.6 + 5.2) | 27 s (21 + 42) |
| `import --history`: 25 readings of every tenth sensor | 8.3 s (11 + 3.9) | 25 s (27 + 31) |
| `export`: CSV | 7.0 s (6.5 + 4.7) | 47 s (19 + 58) |
| ... GeoJSON | 7.1 s (7.6 + 3.0) | 43 s (22 + 44) |
| ... GBFS | 5.6 s (5.6 + 3.1) | 37 s (18 + 39) |
| `backup` (23 and 226 MB) | 8.2 s (13 + 5.9) | 50 s (37 + 55) |
| `restore` into a new cluster | 24 s (16 + 109) | 155 s (44 + 610) |
| **Restarts** | | |
| One server, killed, until it has caught up | 7.3 s (0.7 + 13) | 17 s (1.7 + 51) |
| All three, until the cluster is healthy | 15 s (0.2 + 41) | 31 s (0.5 + 131) |

A new cluster's servers also spend CPU on compiling themselves, which is why the small imports cost them more for each row.

## Promises

| Run | Commit | Result |
|---|---|---|
| `burn --seeds 61001..61150`, and the separate client and checker for 16 faults in 10 minutes | `83b482e` | All pass |
| `burn --seeds 60001..60150` | `cf9b49b` | All 150 pass |
| `burn --seeds 50001..50240` | `8fd146a` | All 240 pass |
| `burn --seeds 30001..30240,35001..35240`: 23,054 faults | `7c1cda5` | All 480 pass. 186 needed a forced recovery. |
| `burn` of 950 other seeds, and of the 72 in `lab/failed-seeds.txt` | `ebf19c5` to `5706594` | All pass |
| `burn --seeds 1..10000`: 481,103 faults | `e62942b` | No promise broken. 9,999 seeds pass. Seed 7328, whose cluster is without power for a fifth of the time, averaged 14.3 contacts an hour and so **failed** the last rule above; it passes at `5706594`, under the same rule. 3,852 seeds needed a forced recovery. |
| `trial every-fault`, 5 servers | `7c1cda5` | Passes. Queries fail only when all servers are killed, and answers are whole again 13 s after that. |
| `trial server-loss`, 40 servers | `e62942b` | Passes, with no query failed or incomplete. Storms has the recovery figures. |
| 100 servers on separate machines for 4 minutes: a kill, a pause, a partition, a dead gateway and a wiped disk | `2dc4b94` | Passes; see many machines |
| `trial long-faults`, the first 70 minutes, 5 servers | `12ea448` | Passes, with 302,147 contacts and at most 30 for a sensor in any hour. Of 1,212,926 queries none failed and 56 were incomplete. |
| `replay` of `every-fault`, `long-faults` and `server-loss` | `3ada307`, `e3b3231` | All pass; `server-loss` with a warm-up of 2 minutes |
| 5 servers on separate machines for 7 minutes: two-way and one-way partitions, power loss on one and on three, a slow disk, a lossy link, and a machine destroyed and replaced | `e62942b` | Passes, with none of 121,702 queries failed |
| A separate client and checker, on real processes of one machine: 151 faults in 85 minutes | `cf9b49b` | None of the five promises broken, nor in an upgrade from 0.1.0 at `8fd146a`; see the outside check |

A forced recovery is common in a burn because its faults overlap on purpose: a group whose one server is destroyed while
another restarts must wait for the operator. The journal sorts the cases.

