# Keeping a bulk load out of the way of queries

## The problem

Once [failures no longer stalled searches](hedging.md#what-apps-saw), a bulk load was the worst event of `peak-faults`. Registering 100,000 sensors in 10 s, beside 20,000 queries a second, took the no-wait p99 to over 200 ms. The target is 20.
We blamed the leases, since any unapplied registration voided its whole shard's. But a single server, which needs no rounds, stalled as badly. Its profile during the load showed three more causes:

- Searches measured up to a sixteenth of each shard one by one, because new sensors joined the index only in such batches. That went from 2% to 9% of the query threads' samples.
- The load's own work raised all samples by 45%.
- Making forecasts went from about 13% to 24% of the query threads' samples, and stayed there while the grown shards were rebuilt. New sensors and rebuilt shards have no cached forecasts.

## What was built

| Change | What it gained |
|---|---|
| A registration, move or removal touches only the sensor's old and new place. A model touches its sensor, and sealing a range touches nothing. | In `LeaderlessReadsTest`, a search away from a registration in doubt takes under 20 ms, where it waited for the election. It was not timed under load. |
| New sensors go into a second, small index at once, so at most 64 are scanned. | The scan went from 9% of the query threads' samples to under 1%. |
| `BulkPacer` begins no slice of 100 rows or more while a query has lately queued for 8 ms. A call waits 10 s at most. | See below. |

Keys by place needed two more rules. An unapplied entry's keys are made again whenever another is applied, since that may have moved its sensor. And a later page of a listing must not use a lease while its replica lacks a change that the first page had seen, or the cursor would seem to have expired.

## Does pacing help?

One server on three cores, with 200,000 sensors and 2,000 queries a second through the Java client, on a busy machine. There was one run each, and both had the first two changes.

| No-wait p99, ms | Without pacing | With |
|---|--:|--:|
| The 10 s after four calls of 10,000 sensors at once, as an import sends them | 1,065 | 184 |
| 50,000 sensors spread over 10 s | 55 | 50 |
| All 50 s | 638 | 132 |
| Searches that failed | 2,177 | 0 |

**It does not help a server that is saturated anyway, by a load that does not wait for its replies.** With 400,000 sensors, 4,000 queries a second and 100,000 registrations in 10 s, the p99 of those 10 s fell from 1,149 to 154 ms with all three changes.
But the held calls then reached their limits together, the stall came 10 s later, and 23,379 searches failed in place of 17,431. So judge a load by the seconds after it as well.

## What is left

- The target of 20 ms is missed by far in these small runs. Three servers at 20,000 queries a second were not timed again after these changes.
- Nor was the time to load two million sensors beside queries, which pacing can only lengthen.
- The pacer sees only its own server's queries, though a slice also costs the other replicas.
- The next things to try are carrying cached forecasts over when a shard is rebuilt, and making a new sensor's first forecast in the background.

## At full size, with warm servers

We registered two million sensors beside 3,000 queries a second, on three warm servers of four cores. Each search noted how long it waited for its replica's proof and for its turn.

We were sure that the proofs were to blame, since nearly every area has an unapplied registration during a load. So we let searches pass new sensors until a second, empty entry confirmed them. That needs no clock: the confirmation
touches the whole shard on a replica that lacks the first entry. It passed 30 burn seeds with every new sensor placed that way. One run each:

| | Searches wait | Searches pass |
|---|--:|--:|
| No-wait searches | 76,955 | 67,233 |
| Of those, waited over 15 ms for a proof | 88 | 45 |
| Waited over 15 ms for their turn | 91 | 30 |
| p99 over the whole load, ms | 37 | 43 |
| Median of the p99s of each 3 s, ms | 30 | 24 |

The second run used plain HTTP and the first the Java client. Either way about one search in a thousand waited long for a proof, so the guess was wrong. The design (7b9737e8) was taken out again, since it let one server list a sensor that the next did not.

The servers' own waits explained under a quarter of the slow searches. The trial wrote each batch's JSON on the loop that also sends its searches, and searches are timed from when they were due. It now writes that in the background.
The first 6 s, with a p99 of 90 to 190 ms, also had almost no long waits on the servers. The load's own process is cold then.

After that change to the trial, and with searches waiting as before, the p99 over the whole load was 12 ms (ecdf31c0, one run). It was 119 ms in the first 3 s, and 5 to 20 ms afterwards.
The load took 59 s, against 36 s with no queries and a target of 45. A server used only 2.3 of its four cores meanwhile, so the next things to try are larger slices, or two under way for each call.

## Beside peak traffic

Two million sensors took 355 s beside 20,000 queries a second, and 1.9% of those failed. We had blamed the load's own work, and expected to have to make a registration cheaper.

A profile showed that registering took about 6% of a server's CPU, or 30 µs a row on each replica. The queries took the rest. A sensor that was just registered has no reading, so every query that may wait wanted to read dozens.
Choosing those was 21% of the query threads, and offering them to a planner that refused nearly all was 58% of the state loops. So the queues always stood, and the pacer held the load back for a calm that holding it could not bring.

These runs have three quarters of the size: 1.5 million sensors, three servers of three cores, and 15,000 queries a second. Each is one run, on a busy host.

| Build | Client | Load, s | Failed | No-wait p99, ms |
|---|---|--:|--:|--:|
| 08fe3f7d | Java | 66% done at 127 | Not seen | Not seen |
| With a least pace, and skipping optional waits | Java | 152 | 5.1% | 1,948 |
| With a least pace, and cheaper offers (44c45662). **Kept.** | Plain | 118 | 0.41% | 403 |
| The same, skipping optional waits, in slices of 5,100 rows and not 2,100 | Plain | 74 | None | 348 |
| The large slices without the skipping (eb3bcbd7) | Plain | 71 | 2.3% | 369 |

- **A least pace.** While queries queue, `BulkPacer` still lets 1,500 rows a second through for each core. It is not enough alone: at full size, on the old offers, three quarters of the city were in after 132 s with it, and about as many with no pacer at all.
- **Skipping optional waits.** Once an app's queue has stood for 0.1 s, its searches wait for no sensor for the next second, unless they have `confidence=1` or a `max_age_s`. The share of those that may wait and did fell from 46% to 25%.
  The cost is that more rows are unchecked or only predicted in such seconds, where the searches would have been late or refused. We did not score those answers. It would apply to any overload of the CPU, and to a cold server, and we timed only this case.
  So it was taken out (60310f49) until its answers had been [scored](#scoring-the-skipped-waits).
- **Larger slices.** Each of a slice's five steps waits for its slowest group, so the rate follows the size of a slice until the CPU runs out.

So the larger slices gave the speed, and the skipping is what kept queries from failing. **Without it, large slices failed more queries than small ones.** The host's load average was 136 just after that last run, which may account for some of them.
A failed query matters more than a slow load, so the slices were made small again, and returned only together with the skipping.
The runs with the Java client were probably limited by the load's own three cores: their slowest answers took 3 s, which is the client's limit for holding a search back, and the servers used 2.5 cores of three.
We lost two runs before we noticed that.

Beside 2,250 queries a second, the same city took 48 s in the small slices, with none failed and a no-wait p99 of 30 ms. In the large slices it took 36 s, with none failed and a p99 of 28 ms. That build could skip waits.

**The p99 is far from its target of 20 ms.** In the run with no failure it was 15 to 270 ms in each 3 s after the first, rising with the city. The full size has not been run with these changes.

## Scoring the skipped waits

**Both changes are now in.** We first repeated the gain, at a quarter of the size: 500,000 sensors on three servers of one core, with their compilers on the load's cores. The plain load sent 6,000 queries a second, which is 1.2 times the peak's share.
Each figure is one run, beside a busy machine.

| Build | Load, s | Failed | No-wait p99, ms | Of those that may wait, did |
|---|--:|--:|--:|--:|
| adb4a9b2 | 88 | 8.5% | 913 | 45% |
| Large slices alone | 71 | 4.6% | 772 | 49% |
| Skipping alone | 49 | 1 of 294,366 | 663 | 29% |
| Both | 49; 46 | None; none | 372; 390 | 31%; 32% |

The last three rows also have [the changes for floods](hidden-queues.md#the-second-attempt). One core is soon full, so the size of a slice matters less here than it did on three. The p99 still misses its 20 ms by far.

To score the answers, a throw-away build skipped waits by the clock, in replays of one server with 30 minutes of warm-up and quickly fitted models. One seed each: 7301 for an hour of `harborline-day`, and 7302 for `storm-uneven`.
A cell is missed / false, in percent.

| Waits are skipped | Bays | Docks | Air | Rivers | Contacts a sensor-hour |
|---|--:|--:|--:|--:|--:|
| A day: never | 0.31 / 0.31 | 0.34 / 0.13 | 0.27 / 0.52 | 0.08 / 0.09 | 1.77 |
| For 100 s of every 300 | 0.38 / 0.37 | 0.33 / 0.10 | 0.27 / 0.51 | 0.08 / 0.08 | 1.79 |
| Always | 0.48 / 0.42 | 0.32 / 0.10 | 0.29 / 0.51 | 0.12 / 0.12 | 1.99 |
| A storm: never | 2.21 / 1.31 | 2.18 / 1.75 | 1.69 / 1.91 | 0.79 / 0.81 | 5.54 |
| Always | 2.93 / 1.51 | 2.36 / 1.67 | 1.58 / 1.91 | 0.99 / 0.84 | 7.57 |

Calibration and verification passed in all five. After so short a warm-up, the runs that never skip fail other gates too, so we compare the figures. With waits always skipped, bays just fail `quality`, which they otherwise pass.

A failed query misses all its matches. So skipping pays once it saves 0.2% of the queries from failing on an ordinary day, or 0.7% in a storm, and in the load it saved 8.5%.
It is a loss for a line that stands but would have drained, as in a herd on a small server. We had not expected the contacts to rise: with nobody waiting, the planner reads more bays ahead.
**A server that is always short of CPU thus makes 12% to 37% more contacts.** The budget still holds.

Replays never skip by themselves, since computing takes no time on their clock. The answers given during a real load were not scored, and their new sensors have no models yet.
