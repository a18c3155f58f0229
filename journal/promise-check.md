# The promise check

An independent check, by a model that wrote none of the product, holds real processes to a saved list of 78 promises (P1 to P78), taken from the brief and the
documents of aa481e6. Servers with default settings, the field and the Java client each run in a process of their own, on one machine. Python clients
record all that they send and get back while servers are killed, paused, cut off, wiped and lost. The list and the driver are kept outside this repository.
[promise-check.patch](promise-check.patch) has the changes to the driver: apply it to a copy with `patch -p1`.

## The runs

Every run is here. Each had six cores of a 32-core machine, which did other work at a load average of up to 135. "Idle" is the mean share of those six.
The default plan is `each,leases:90,mix:200,recovery,mix:60,shard-loss,mix:200,restore,mix:290`.

| Run | Commit | Seed | Servers | Plan | Minutes | Idle | Faults | Writes | Contacts | Broken |
|--:|---|--:|--:|---|--:|--:|--:|--:|--:|---|
| 0 | aa481e6 | 2701 | 5 | Default | 41 | 30 to 50% | | | | 21 promises, below |
| 1 | e77f0185 | 6101 | 5 | Default | 30 | 35% | 340 | 33,272 | 44,210 | P27 (1), P54 (1). P36 (872) before its check was replaced. |
| 3 | 402abf57 | 6103 | 5 | `recovery,shard-loss,recovery,mix:60,restore,recovery,shard-loss,recovery,mix:60` | 12 | 40% | 53 | 12,939 | 9,306 | None |

Run 0 is of the release. Its record is lost, so only its verdict is known, and it was not traced again. It broke P2 (128), P4 (403), P9 (9), P10 (2), P11 (45),
P13 (23), P15 (37), P17 (4), P20 (1,962), P24 (1), P27 (3), P40 (2), P43 (154), P44 (7), P46 (292), P52 (21), P54 (1), P61 (1), P63 (24), P64 (1) and P69 (2).
P17 was new: `top` was short of rows in a complete answer.

| Run | Not exercised, besides P31, P41, P49, P65 to P68 and P72 |
|--:|---|
| 0 | P3 |
| 1 | P3, P52 |
| 3 | P3, P26, P34, P38, P52 to P54, P57 to P60, P78 |

P52 has cases only if a cluster is not yet healthy 10 s after all its servers listen again.

## What each violation was

| Run | Promise | Seen | Traced to |
|--:|---|---|---|
| 1 | P54 | A server was killed 2 s after another's death. Seven groups had no leader until the first returned. | The known issue: see [the restart gate](restart-gate.md). |
| 1 | P27 | A search with `wait_ms=1000` on a server that was cut off took 11.4 s. Many others there ended 8.4 s past their wait. | **A bug.** The relay and each look at the shards had a time limit of their own, and those added up. |
| 1 | P28 | 28 of 39,353 pages outside faults got a 503, which is within the check's 0.1%. | **A bug.** A cursor from a recovered cluster had a higher epoch than the new cluster that was restored from it. Every server took itself to be lagging, for good. It should get a 410. |
| 1 | P36 | 872 reads went through a gateway that the sensor had left. | A deliberate change: a former gateway cancels its arm, and a cancel is a read. The check was replaced, as below. |

## Changes to the driver

| Change | Why |
|---|---|
| A restore into a new cluster has `--old-cluster-stopped`. | Without it the gateways stay paused. |
| After a recovery that names missing sensors, the operator runs `restore --abandon`. So too after a restore that added all it had, and names sensors newer than its backup. | Answers now stay incomplete until then. P61, P62 and P64 still judge what is gone. |
| P36 lets a read go through a former gateway, if the sensor had `reports` there or its ledger may have been lost. Two new checks hold that to three reads, none of which is ever shown. | The list's "reads go through the registered gateway" cannot hold together with P3: only the old gateway can end its arm. Paused and removed sensors still may not be read. |
| The planted lie for P19 avoids searches with `reject_below=0`. | On run 1 it picked a fresh miss, which such a search rightly calls a predicted match. So it changed nothing, and went unnoticed. |

The new P36 took three tries, each judged on run 1's record: the first forgot cancels within 5 s of the move, and the second those after a restore.
On that record the checker caught 123 of 125 planted lies, those for the new checks among them, and then P19's once it was mended. P54's had no material, since the true record breaks it.

## Promises that the check never exercises

Each test named here was read, not only found by name.

| Promise | Covered by | Not covered by these |
|---|---|---|
| P31, estimates and honest chances | `RegistryTest.shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt`, `LearningTest.anEstimatesIntervalHoldsTheValueAsOftenAsItSays`, `EstimateTest.theEstimateIsWithinAFifthOfTheScore`, `QualityTest.forecastsThatTurnWrongAreNoticedWithinTenMinutesAndReadsCorrectTheEstimate` | That `estimate` contacts nobody: no test was found that asserts it. |
| P41, rations | `RationingTest.aGreedyAppCostsItsRationAndAnotherKeepsAnswersAsGoodAsAPollers`, `AllowanceTest` | Real processes |
| P49, import | `SensorImportTest`: `damageAfterManyBatchesChangesNothing`, `aRerunKeepsALoweredBudgetAndAPause`, `aRerunFinishesAnInterruptedImport` | They use a stand-in for the registry, so not a rerun's effect on real ledgers and models. |
| P65, upgrades | `ReleasedDataTest` and `ReleasedClusterTest`, on folders of both releases | Old gateways and apps; one server at a time |
| P66, clocks | `SuspendTest`: `aSuspendOfEveryServerVoidsFreshnessAndMovesCivilTime`, `suspectedSuspendsRefillNoLedger` | Real clocks |
| P67, full disks and heaps | `StorageTest.fullDisksRefuseWritesAndLoseNothing`, `HeapGuardTest`, `OutageTest`: `shouldAskForSpaceAndNotForRecoveryWhenDisksAreFull`, `shouldWarnAndThenRefuseSensorsBeforeTheHeapRunsOut` | A real full disk |
| P68, overload | `FairQueueTest.aFloodKeepsTheLoopBusyAndItsWaitsShortAndCostsAnotherAppNothing`, `HttpFrontTest.servesTheOperatorAndHealthChecksWhileEveryQueryLoopIsStuck` | A whole server under a real flood, which `lab/overload` measures |
| P72, certificates | `NetworkTest.aFrameGoesOnlyToTheRoleAndNameThatItIsFor`, `RotationTest`: `aCertificateSpeaksOnlyForItsHolder`, `revokingEndsAnOpenConnectionAndANewCertificateMendsIt` | The bound of 3 s |
