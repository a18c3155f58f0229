# Baselines

Our headline is a ratio, so a weak baseline would fake a gain. An earlier offline prototype had measured five of them on
`harborline-day`. We aimed to come within 15% of it, and to make them stronger wherever that was cheap.

## Result

`compare scenarios/harborline-day.yaml` on the recorded traces: all source sensors, seed 12, a tenth of the clients scored.
One run, of commit a03f0f2 with the tuner's last change. Contacts a sensor-hour, with the prototype's in brackets.

| Policy | Bays | Docks | Air | Rivers | City |
|---|---|---|---|---|---|
| `poll` | 29.75 | 29.75 | 29.75 | 29.75 | 29.75 |
| `poll-tuned` | 24.38 (24.5) | 20.20 (20.9) | 15.68 (16.1) | 7.67 (7.7) | 21.82 (22.0) |
| `cache` | 8.85 (8.7) | 19.41 (19.6) | 13.82 (14.6) | 7.03 (7.4) | 10.55 (10.6) |
| `demand-poll` | 5.97 (5.1) | 12.06 (11.6) | 8.16 (8.6) | 6.33 (6.4) | 6.92 (6.4) |
| `demand-cache` | 3.25 (3.1) | 10.06 (9.8) | 8.03 (8.5) | 6.50 (5.9) | 4.80 (4.7) |
| Best of those | 3.25 | 10.06 | 8.03 | 6.33 | 4.79 |
| `band` | 7.56 | 8.71 | 6.95 | 1.89 | 7.30 |
| `rank` | 10.11 | 27.12 | 25.87 | 16.47 | 14.48 |
| `naive`, which fails the gate | 14.27 | 29.98 | 30.00 | 29.59 | 18.95 |
| `oracle` | 0.17 | 1.05 | 0.86 | 0.06 | 0.36 |
| `poll`'s missed / false, % | 1.96 / 1.11 | 0.65 / 0.45 | 0.36 / 0.37 | 0.06 / 0.07 | |
| The prototype's | 2.0 / 1.2 | 0.74 / 0.47 | 0.40 / 0.40 | 0.06 / 0.07 | |

The product's first planner, in the same run, needed 4.47, 4.55, 7.82 and 2.22, or 4.87 for the city. That was no better than
the best baseline, and it failed the calibration gate on rivers (0.054). `band` uses the product's forecasts, so its row
changes when they do.

The whole command took 26 minutes and 113 CPU-minutes on a machine with more work than cores. Scoring a twentieth of the
clients instead moved the tuned figures of the first three baselines by up to 5%.

## Running them less often

Only the product changes from one `compare` of a case to the next, so the runs of the baselines that use no forecast are kept. The cache holds single runs
and not their tuning, so a changed tuner still does its own search. A stale entry would fake a ratio, so the key is made of results and not of a version number:
a fresh run of `poll`, and ten minutes of the baseline itself. A change to a rule that shows only after those minutes would be missed; empty the folder then.

Tuning `demand-cache` on three hours of the day took 148 s of CPU with an empty cache and 35 s with a full one, and gave 3.945 contacts both times, as it had before.

Scoring was 43% of a baseline's run, and half of that was the brute-force scope. Chords between stored points replaced the haversine there, and its share went from
23% to 13%. On a busy machine the gain was lost in the noise: the same tuning had taken 134 s before, without the cache's short runs.

## The one weak figure

`demand-poll` on bays is 17% above the prototype, and we did not find out why. Four changes made almost no difference. Each
figure is interpolated to the gate from two runs, with a twentieth of the clients scored.

| `demand-poll` on bays | Contacts |
|---|---|
| Demand averaged over an hour | 6.11 |
| Over 15 minutes (kept); over 8 hours | 6.09; 6.37 |
| Retry a lost read at once | 6.07 |
| Trust a sensor's own rate of change after 4 hours of history, not 24 | 6.10 |
| Over 15 minutes, and subtract the rate of change from the polling rate, as Azar's formula does | 6.01 |

Our guess is that the prototype knew each bay's long-run chance of deciding a nearest-k answer, where ours estimates it from
the walks that it has seen. No ratio to the best baseline depends on it, because `demand-cache` needs about half as much.

## Making `demand-cache` stronger than its formula

As defined, it reads when `w d age + m d age^2 / 2` passes a price. That left docks 12% to 14% above the prototype. By the
same method as above:

| Variant | Bays | Docks |
|---|---|---|
| As defined, demand over an hour | 3.24 | 11.13 |
| Demand over 5 minutes | 3.28 | 10.85 |
| Over 15 minutes | 3.17 | 10.96 |
| Over 8 hours | 3.34 | 11.13 |
| Over an hour, own rate of change trusted after 4 hours | 3.29 | 11.19 |
| Over 15 minutes, `w` counted twice | 3.12 | 10.40 |
| **Over 15 minutes, `w` counted 4 times** | 3.13 | 9.91 |
| Over 15 minutes, `w` counted 8 times | 3.08 | 9.73 |

We had expected a longer memory to help, since the traffic is steady. It does not, probably because the bays that decide an
answer change through the day. We kept a factor of 4. It departs from the definition and lowers our own ratio: the whole
tuned city went from 5.01, as defined, to 4.80. A factor of 8 was 2% better again, which is within the noise between samples.

## Where they are favoured

- They are tuned on the scored run, and need only pass `quality`.
- They use an exact log of the last 30 contacts. Only `demand-cache` is held to our bucket as well.
- All but the pollers get a gateway's whole capacity for each kind, stop claiming a sensor after three misses, and back off
  from it.
- `rank` as published reads on every query and stops at any k matches. Here a read serves for 121 s and `top` keeps to the
  order of distance. We did not measure the published form; `naive` shows what reading on every query does.

## Tuning

Bisection would need about nine runs to come within 2% over a knob's range. Error is close to a power of each knob, so the
tuner uses the secant method on logarithms, and took three to seven runs for the model-free baselines. On a small city, a run
can fail by chance right beside one that passes with 13% to spare, and the first tuner stopped there. It now strides on.

## The armed baselines were too weak twice

On `day-armed`, seed 12, in contacts a sensor-hour:

| | `report-all` | Its rivers | `report-demand` |
|---|--:|--:|--:|
| First version | 1.15 | 1.87 | 0.88 |
| A high price also slows the retries of silent sensors | 1.04 | 1.85 | |
| Every read carries the arm; levels from 0.00001 to 0.004 | 0.95 | 1.08 | 0.72 |

An arm on a river lasts an hour, so 1.87 was suspect. We guessed at gauges in gaps being retried, and changed that without looking. It helped the
air, but the river traces have almost no gaps. Counting reports apart showed 1.78 *reads* an hour: when an arm ran out, a query usually had the sensor
read for its age before the sweep armed it again. Either flaw would have handed the product a win over these baselines.

Bays still use only half of their allowed error at the best level, and the next level costs more. A level that knew each sensor's rate of change might
do better, but that is no longer the stated baseline.

## `band` held to the same gates

`band-gated` must pass `quality`, `abstaining` and `slices`, each hour with a tenth to spare as the hourly rule gives us. It is spared `calibration` and
`tails`, which its setting cannot mend, and `verification`. Its error is not monotonic in the setting (0.94 at 0.0084, 1.15 at 0.0090), so the tuned figure
is good to a few percent. Both `band` rows in the results were measured with the forecasts of 377a048, the first with the shared model.

The plot in the manual joins the separate runs above to one replay of 743e5d7 on one server, with the same seed and queries (3.50 contacts).

## The plot

`harbinger compare` draws error against contacts. In this one, of `harborline-day`, Harbinger is the planner of a399916, which made 3.50.

![Error against contacts for each kind and policy](contacts.svg)
