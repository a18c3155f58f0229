# The baseline

Commit `959aaaa` is the first on which the whole peak scenario ran to its end. Later measurements compare with it.

```sh
bin/harbinger trial scenarios/harborline-peak.yaml --traces TRACES --out runs/peak
```

Two million sensors on the recorded traces, 400 gateways, 3,000 queries a second for ten minutes, in the binary form. Three
servers, the field and the load shared one 32-core machine with other work, at a load average of about 60. The servers were
not pinned, sized their threads for four cores, and ran G1 with a 4.8 GB heap. Budgets started full, history ended an hour
before the start, and the warm-up was 30 s. One run.

## Promises

| Promise | Cases | Violations |
|---|---|---|
| Freshness | 427,230 | 0 |
| Completeness | 73,830 | 0 |
| Budget (ten minutes cannot exercise it) | 1,785,055 | 0 |
| Durability | 4,000,000 | 0 |
| Monotonic | 4,647,355 | 0 |

Of 1,801,035 queries none failed and 191 were incomplete: 99.989% were answered whole.

## Contacts and errors

| Kind | Contacts a sensor-hour | Missed | False | Unchecked | Calibration error |
|---|---|---|---|---|---|
| Parking bays | 4.21 | 1.44% | 1.08% | 2.33% | 0.026 |
| Bike docks | 9.00 | 1.40% | 1.24% | 3.78% | 0.027 |
| Air monitors | 5.51 | 0.48% | 1.24% | 3.40% | 0.085 |
| River gauges | 1.03 | 0.08% | 0.15% | 0.20% | 0.076 |

The city took 4.73 contacts a sensor-hour: 8.1 in the first minute, when every reading was an hour old, and 3.4 in the last.
The `abstaining` and `verification` gates passed. **`calibration` failed** for air and rivers. No `poll` run was made, so
`quality` and `slices` were not judged.

## Speed and size

| Latency, ms | p50 | p99 | p99.9 | max |
|---|---|---|---|---|
| No wait, up to 5,000 in scope | 4.8 | 79.2 | 172.4 | 344.8 |
| No wait, larger | 2.3 | 91.9 | 196.6 | 302.6 |
| May wait a second (32% took over 25 ms) | 10.3 | 1,005.1 | 1,049.6 | 1,276.9 |

These miss the bounds of 10 and 50 ms. They include waiting for a core on the busy machine, and the load's own
collector pauses of 20 to 27 ms (see [lab.md](lab.md)), so time this commit again beside any later one.

| | Measured | Target |
|---|---|---|
| CPU, all servers | 3.64 cores, or 824 queries a core-second | 2,500 |
| Answers sent | 53 MB a second | |
| Heap for each replica of a sensor | 543 bytes; about 50 of them were the collector's filler, which later commits leave out | 400 |
| Registering 2 million sensors, with no queries | 63 s | 60 s under load |
| Training the kinds' models; fitting and uploading the sensors' | 16 s; 42 s | |

An earlier 60 s cut on `6b8f8e5`, with quickly trained models, also kept every promise. It registered the city in 50 s, and had
a no-wait p99 of 106 ms and 713 queries a core-second.
