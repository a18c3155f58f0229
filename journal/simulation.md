# Finding faults by simulation

The promises must hold through crashes, pauses, cuts and bad disks, in any overlap. Real processes give one schedule in
real time, and never the same one twice; the budget alone needs an hour. So the whole server runs behind `Host`, and one
thread with one seed plays every machine. Times below are from a shared AMD EPYC machine with more work than cores.

## Design

**Tasks take no time, and run whole.** That is fast, and hides data races and CPU stalls. Random lag on a machine's loops
stands in for the stalls.

**A pause between a check and its send** cannot split a task, so it holds the task's frames back until the process wakes,
which is what a frozen process with unflushed sockets does. For a gateway it holds back the radio instead. A woken process
serves its queued work before or after its timers by a coin toss, since a leader that answers first is the dangerous one.

**Apps reach a server that is cut off.** Otherwise a stale replica is never asked.

**The scheduler** is a four-way heap with the times in their own array, and a plain queue for what is due now. Alone it ran
5.1 million events a second with 10,000 timers pending. A burn runs about 0.75 million, and the heap's own code was under
4% of its profile, so nothing cleverer was tried.

## Where the time goes

| Run | Events | CPU | Largest part |
|---|---|---|---|
| One burn seed | 3.6 million | 4.8 s | No one part: Raft steps 28%, queries 6%, the checker 4% |
| `harborline-day` | 263 million | 20 min | Labelling 21%, Raft steps 21%, the judge 16%, the planner's study of demand 15% |
| `long-faults`, every answer checked | 127 million | 30 min | The checker and scorer, 74% |
| `server-loss` after 2 min of warm-up | 175 million | 27 min | Raft steps 24%, labelling 20% |

Those are from release 0.1.0. We hoped for `harborline-day` in a few minutes, tried again, and still miss it.

| Change | Share of the simulation's thread before, or gain |
|---|---|
| The judge works on a second thread, in batches and in order, so reports do not change | 7 to 16% |
| The parallel collector, huge pages and compact headers | 44.8 s to 40.1 s, for 40 minutes at noon |
| A follower studies fewer of the large samples of demand | Its study went from 10% to 6% at noon, with a faster scan too |
| [Fewer log entries](contact-path.md), and one directory group for a small city with no faults | 8.5 to 6.9 million events |
| A snapshot's rows are made as they are written | 3%; not timed alone |
| Log files of 4 MB, since the disks are on the heap. With 32 MB the day ran out of a 1 GB heap. | Memory alone |

Run side by side on 90 minutes at noon, 0.1.0 took 119 s and eab2652 took 92 s, although its planner made a quarter more contacts there. CPU time, the judge's
included, fell only from 145 s to 134 s. The whole day took 21 minutes at 8ddf0ff, with a profiler attached and a load of 50 to 100 on 21 cores; we had no quiet
machine to time it on.

Our guess had been idle ticks, encoding and copies. Ticks were 2.5 to 4%, and encoding and parsing frames about 5%. The rest is the product deciding things:
of that day's thread, answering took 28%, studying demand 24%, applying entries 13% and the planner's rounds 6%, and no method took over 6%.
So only more threads could bring it to a few minutes, and we found no exact way to use them.

- **A thread for each machine.** Machines may run apart only for as long as a frame takes, 0.1 ms. The day has 2,600 events a second, so most such windows hold none.
- **A simulation for each kind.** Kinds share their gateways, and at noon a gateway runs at the 32 reads a second that the servers allow themselves.
  Apart, each kind would have it all, and the published figure would be flattered. The harness already runs kinds apart, for searching.
- **Fewer samples on the leader** would save perhaps a tenth, but they also steer the price.

The first load of 2 million sensors took no virtual time at all, so each kind filled one shard before the first split, and
it was still halving them after 8 minutes. The simulated client now paces a bulk load at 20,000 rows a second.

## Can the burn see a bug?

We ran the planted bugs under random seeds as well as in their drills.

| Planted bug | Seeds that failed |
|---|---|
| Age counted from the reply | 10 of 10 |
| Skipped shard | 10 of 10 |
| Stale read | 3 of 3 |
| Ledger left behind in a move | 5 of 10 |
| No restart gate | 11 of 30, mostly as halts and stuck groups |
| The log does not wait for its fsync | **0 of 30** |
| The same, once some blackouts begin with 3 s of slow disks | 10 of 30 |

We had assumed that power loss aimed at writes would be enough. With a 1 ms fsync almost nothing is ever unsynced.

## What it found in the product

| Seeds | What happened | Fix |
|---|---|---|
| 6, 23 | **Lost data.** A paused server held a `DELETE`. The client gave up, repeated it elsewhere and registered the sensor again. The server woke 100 s later and removed it. | A write is dropped, after its read, if its caller has gone or its deadline has passed |
| 193 and ten more in 10,000 | **Lost data.** A forced recovery took a shard that had split off after its survey for one with no replica left, and replaced it with an empty one. | It acts only on what two surveys agree on |
| 3, 15 and many more | A sensor that was changing shards was counted twice. | Totals are corrected for movers |
| 18, 20 and many more | A replica that was cut off listed a sensor that had since moved, and so did its new shard. | An incomplete listing looks at every row for repeats |
| 757, 9613 | A sensor was listed twice when the look for repeats went unanswered. | Every suspect is then watched for on later pages |
| 35, 52 | A listing that counted first and then fitted on one page had totals that disagreed with its rows. | One page counts its own rows |
| 50, 124 | A move kept a dead server in its goal for ever. | It is planned again |
| 242, 243 | A leader with one sound copy never stepped down, so nothing was repaired and nobody was told. | It counts its majority itself |
| 161, 195 | After a full restart, groups waited for a server that had been removed long before. | A committed change of members is stored |
| 4999, 5695, 8059 | After a full restart, a group waited for a dead learner. | The gate needs a learner only beside fewer than three voters |

None was in the ledger or in the vouching for readings. Most need a move, a server that never returns, or the operator.

The first 10,000 seeds, at `37feb17`, had 17 failures, after 250 had passed cleanly: the loss of a shard showed in about one
seed in 900. All 10,000 passed at `3ada307`. The burn was then made stricter, and docs/testing.md has its result.

A seed names a schedule only on one commit: a fix changes the frames, and so everything after. Old seeds are kept and rerun,
but what guards a cause is its directed test.

## What it found in itself

- We first required 100 sensors at 25 contacts an hour of every seed. Seeds with many outages reached 73 to 86 with their
  ledgers empty, because shard time stands still without a leader. A seed now needs an average of 15, and the totals count
  the sensors that reach 25: 144 a seed over 250 seeds.
- The operator's own 50 s of patience was counted against the cluster's 90 s to recover. That time now starts again at the step.
- A listing of several pages was taken to end with its slowest page, so one that ran into a fault counted as outside it.
- A server paused for 20 minutes kept every call made to it, and with each its answer from another server. 1,024 now wait at most.

The operator had to force a recovery in 92 of those 250 seeds. That is the price of the restart gate, under faults that
destroy a server several times an hour: one replica gone and another restarted leaves nobody to vouch.

## Faults that similar systems have had

| Fault | Tests |
|---|---|
| Latitude and longitude swapped | `RoundTripTest`, `AnswerCodecTest.geoJsonPutsLongitudeFirst`, `SensorImportTest.aSwappedRow…` |
| Ids that arrive as numbers | `SensorImportTest.numericIdsKeepTheirDigits`, `BodiesTest.idsThatArriveAsNumbers…` |
| Rows that share an id; a rerun that resets budgets | `SensorImportTest.aSharedId…`, `.aRerunKeeps…`, `RegistryTest.shouldKeepBudgetAndSequence…` |
| Data dropped after a reboot; a late reply taken as new | `SensorFaultsTest.shouldNumberReadingsUpwards…`, `ShardStateTest.aLateOrInvalidReply…` |
| -999 taken as a value | `SensorFaultsTest.shouldNotMatchAFaultCode`, `HistoryImportTest.faultCodesAndBadTimes…` |
| Old data that looks fresh | `SensorFaultsTest.shouldNeverVerifyAnOldValue…`, `PayloadsTest.anOldValueIsNeverFresh…` |
| Null, negative and 13-digit times | `HistoryImportTest.faultCodesAndBadTimes…` |
| Summer time | `SensorFaultsTest.shouldNeitherRefillABudget…`, `ForecasterTest.aReadingFromTheFuture…` |
| An expired request that blocks new ones | `SensorFaultsTest.shouldDropAProbeThatExpired…`, `.shouldReadAgainAfter…` |
| Slow replies that cause retransmission | `SensorFaultsTest.shouldKeepTheBudget…`, `DeviceRadioTest` |
| An unknown place sent as 0,0 | `SensorImportTest.anUnknownPlaceNeverBecomesZero` |
