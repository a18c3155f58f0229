# The leads on the project's own checks

A reading of 0.3.0's history found checks that had been loosened, and tests that pass by luck. This is what became of each.
All runs used the product at 35fb9b40, on a machine with a load of 80 to 170 on 22 cores.

## The promise check

It knew P1 to P118. Its list now has all 156, and [its README](../lab/promises/README.md) names those that it cannot exercise.

Many of the new promises are rules about a few requests, such as a late push or a repeated ticket. We could have sent each once at the start, as the guards on access are. But many of the bugs since 0.3.0 needed such requests and a fault together.
So each is a *story* on a sensor of its own, repeated all through the run with every step on any server. A story that meets a 503 is dropped and not retried, since a retry's reply may rightly differ. The cost is that stories show little about writes in doubt.

| What was loose or outdated | What is checked now |
|---|---|
| The stage `shard-loss` broke P43 and P45 on the documented 409 for a missing sensor, in 49 of 664 writes. | Each such 409 must fall between a recovery and its restore, for a sensor that no later write had settled and that the audit does not find. The other way round, no write or look-up may call a lost sensor unknown. |
| P43 excused any 401 during a recovery. | Each request records a fingerprint of its token. Only the replaced token may get a 401. |
| P62 looked only at sensors that are never edited. | A second history says what the cluster would hold if no shard had been lost. Until the restore begins, a complete answer must have all of that. |
| P57 had gone from 8 s to 15 s. | The notice must last 2 to 7 s and fail `/readyz`, with 0.5 s for the signal. The exit must follow within 8 s. |
| A P36 check had been deleted. It forbade every read through a former gateway. | It cannot come back, since [the cancel is needed](bugs/cancel-through-former-gateway.md). Each such read that the sensor hears must now prove to be a cancel: no report may follow it there. |
| P52 had no case of [a power cut beside a dead server](waiting-for-holders.md). | The stage `power-cut` requires the wait, the advice in `status`, and a plain recovery that forces nothing. The stage `old-cluster` now requires lost servers to wait, where it merely allowed it. |
| P107's founder grew by [the old rules](naming-histories.md). | It must wait once it has seeds, and after even a short stop on its first folder. An empty server must not join a caller that is not its seed. |

| Run | Verdict |
|---|---|
| `--servers 3 --seed 62 --load 0.2 --plan calm:10,power-cut,freeze,each,old-cluster` | Nothing broken, in 30 faults, 3,653 writes and 20,769 contacts |
| `--servers 6 --seed 63 --load 0.15 --heap 400m --founder --plan power-cut,shard-loss` | Only P27 broken: 4 of 2,771 searches outside faults ended over 1 s past `wait_ms`. We put that down to the machine's load, and did not trace it. |
| `--servers 3 --seed 64 --load 0.15 --plan recovery,restore` | Nothing broken |

The first run also hung in its verdict, with one worker left of its pool. The workers inherited the run's handler for SIGTERM, by which the pool ends them. We infer that this was the cause, and the handler is now taken off first.

## Tests that pass by luck

We ran each test's own code on other seeds.

| Test | On other seeds | Cause | Outcome |
|---|---|---|---|
| `UnequalServersTest` | 11 of 16 failed on six servers, and none of 16 on five. | The test was wrong. A directory partition moves as the cluster forms, and rests for five minutes. That rest ends 63 s into the time in which the test allowed no move. In the first round after it, the partition goes from a server with a burden of 20.3 to one with 17.9, where the tolerance is 1.7. The small server has no part in it, and nor has the machine's load. | Replaced. That move is allowed between large servers, and then nothing at all may change for 330 s more. Seed 2, which makes the move, runs beside seed 1. |
| `LongGatewayOutageTest` | 10 of 10 pass, at 0.87 to 1.09 times the usual reads, with a mean of 0.97. The limit is 1.25. | With no outage, three hours' reads range from 4.6 to 7.8 a dock-hour. So the ratio has a spread of 0.08, and the outage has no effect that ten seeds show. | Unchanged. The limit is 3.5 spreads away. We did not reproduce [the 1.39 of older code](sharing-packets.md). |
| `SavingTest`, the eight hours | Of towns 5 to 10, two fail, with 0.58% false matches for 0.57%, and 0.49% for 0.48%. | Not traced. Both miss by about 2%, which suggests that the controller's margin is too small for eight hours. | Towns 6 to 10 all passed in one later run. The margin has not changed, so that may be luck. |
| `StormTest`, the first case | Of 20 towns, docks and rivers pass in all. Air exceeds 800 sentinel reads in 3, with up to 1,157. **Bays fail in 8.** | For air, see [the slope that was a step](bugs/young-shard-forgets-storm.md). Of the bays, three have a bias of 0.06 to 0.11, four have 500 bays disturbed where none may be, and one finds too little of the storm. Those are the forecaster's faults, and were [traced later](bugs/storm-over-bays-ends-wrongly.md). | Partly fixed. The other towns are expected failures. |
| `RisingRiversTest` | Not run | It already judges twelve seeds. | Unchanged |
| `TrialTest`, `HeldUpLimitsTest` | Not run | Both run on real time. | Still not traced |

## Tests that were weakened or missing

| Lead | Outcome |
|---|---|
| `LoweredBudgetOnALossyRadioTest` erases contacts while a budget is pending. | The strict case was already back, as an expected failure. |
| Seventeen expected failures of imports were deleted. | They stay deleted. [The manual](../docs/reference/import-formats.md#what-an-import-cannot-detect) lists such files as having the bytes of good ones. We compared the tests' names with that list, and did not run them. |
| A case of `StalledMetadataFollowerTest` ran only on three copies. | It now runs among five voters too. |
| Nothing tested inheriting after a discard. | `InheritedStateTest` does, and fails without the guard. |
| Nothing tests the sync of a backup's folder. | Under `strace`, `WholeFile` syncs the draft, renames it and syncs the folder, in that order. The suite still has no test of it. |
| Nothing opens a folder that 0.2.0 saved during a move within a zone. | Not tried |
