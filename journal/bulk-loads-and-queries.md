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
  **So it was taken out again** until its answers have been scored. Reverting the commit "Take the skipping of optional waits out again" brings it back, with its tests.
- **Larger slices.** Each of a slice's five steps waits for its slowest group, so the rate follows the size of a slice until the CPU runs out.

So the larger slices gave the speed, and the skipping is what kept queries from failing. **Without it, large slices failed more queries than small ones.** The host's load average was 136 just after that last run, which may account for some of them.
A failed query matters more than a slow load, so the slices are small again. The large ones should return together with the skipping.
The runs with the Java client were probably limited by the load's own three cores: their slowest answers took 3 s, which is the client's limit for holding a search back, and the servers used 2.5 cores of three.
We lost two runs before we noticed that.

Beside 2,250 queries a second, the same city took 48 s in the small slices, with none failed and a no-wait p99 of 30 ms. In the large slices it took 36 s, with none failed and a p99 of 28 ms. That build could skip waits.

**The p99 is far from its target of 20 ms.** In the run with no failure it was 15 to 270 ms in each 3 s after the first, rising with the city. The full size has not been run with these changes.
