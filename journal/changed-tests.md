# Tests that changed since 0.2.0

A fault test that is wrong may only be replaced by one as strict, and someone who did not write the change must check that.
This is that check, for a22198db to 9549e6ad. It was done by reading the changes beside the manual. Nothing was built or run,
so the mends below were untried. The last section says which have been made since. No change was seen to hide lost data or a wrong answer, but some tests now ask less.

## Weaker than before

| Test | Why it is weaker | Mend |
|---|---|---|
| `RebuiltDirectoryTest` (88053536) | A limit was raised to fit a failure. The cap of 10,000 tries ran out within a forced map's wait of 35 s. The new bound of 60 s suits a forced map, but also applies when the map keeps its majority. | In `findAPartitionToLose`, take only a partition whose loss leaves the map a majority, and put the cap back. Keep the forced map as a second case, with 60 s. |
| `StalledMapFollowerTest` (f20118a1) | Two tests were moved to three copies, because a read among five voters can stall in the simulation. The reason is true: `RealHost` keeps connections off the state loops. But the default for five servers now has no such test, and the reason does not apply to the test of revocation. | Run `shouldNotLetTheMapsConfirmationHideARevocation` on `new TestCluster(2, 5)` too. Keep simulated connections off the stalled loop, and run the other test on five voters again. |
| Outside check, P43 (9549e6ad) | It excuses a 401 during any recovery. Only a recovery of the map replaces the token. | Save `new_token` in the `recovered` event when `_run_recovery` took one, and require it in `old_token`. |
| `RandomDisastersTest` (c584b280) | A restore may now leave answers incomplete, as the manual says. But the test asks the cluster's own `coveringMark` whether it may, so a cluster that drops a good mark passes. `BackupCoverageTest` covers that only in fixed cases. With five voters, a group can also be lost whole beside a surviving map only on six or seven servers. | In that branch, also assert from `Traffic`'s own record that a write which could add an id was under way after `beginBackup`, or that a forced map could have lost the mark. Run each seed on `withThreeCopies` too. |
| `WrongClockAtStartTest.shouldGoOnLearningFromADeviceThatAnswersWithAStoredSample` | Its text is unchanged, but its `restart` only kills the process. The server now carries its time over that, so it no longer starts with its time a year back. | Run it with `crash()` and with `losePower()`. |
| The burn's old seeds | They keep their plans, but their five or six servers now give five voters. So the seeds that once failed no longer meet groups of three. No test in the suite burns a seed from 20,000,000. | Have `seedsThatOnceFailedPass` also run with `withReplicas(3, 3)`, and add one large seed. |
| `SlowClientTest.aServerIsNotBlamedForTheTimeInWhichTheThreadWasNotListening` (d139f45a) | The new case is exact, with one search sent once. It replaced a different one, in which reading 900 answers makes the thread late. | Keep both. |

## Weaker because the promise is

| Test | Verdict |
|---|---|
| Outside check, P36 (9549e6ad) | A check that failed was deleted, and the product still makes those reads. The guarantee states them, and the checks that bound them are unchanged: three tries, and none after an answer. This is an accepted limit, and no fix. `promises.md` should still say "Weaker since 0.1.0". |
| Outside check, P57 (c6b2b7ea) | 8 s became 15 s, which is the manual's 7 s of notice and 8 s to stop. The changelog needs that as an upgrade step. The two parts are not timed apart, so a server that gave the short notice could take almost 13 s to stop. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| Outside check, the new token | Stricter. It sends the old token to every running server after a recovery, and looks for every token in the files. A recovery loses a majority of a group of any size. |
| Outside check, P18 and P19 | Stricter. The exceptions for `reject_below=0` are gone. |
| `RecoveryStateTest` | As strict. It takes a real backup mark in place of `true`, and three cases ask for the three copies that they were written for. No expected result changed. |
| `StalledMapFollowerTest`, revocation within a second | Stricter. An expected failure now passes, and looks every millisecond for 5 s. It takes a 503 as a refusal, as the changelog does, and requires the stall to end. |
| `MisdatedEvidenceTest`, `SuspendWithWrongClockTest`, `AuditTest`, and the changed line of `WrongClockAtStartTest` | As strict. A power cut replaces a kill, which keeps the wrong clock in force and loses unsynced writes too. No assertion changed. One expected failure now passes for a stop, and remains for a reboot. `ClockAcrossRestartTest` has the kills. |
| `GatekeeperTest` | As strict. The stalled server is also cut off, since a stall alone no longer gives a 503. Its assertions are unchanged. |
| `OlderCommandTest` | As strict. The refusal moved from the listing of sensors to `GET /v1/keys?hashes=true`, which the backups of 47b4fe5 and aa481e6 send too. It tries more versions. |
| The burn's faults and oracles | Stricter. There are five new kinds of fault, held writes, and mixed versions. Every write is now checked against the map. Beside a bad disk a group needs at least as many copies as before. Half of the starts with a wrong clock now follow a reboot. |
| The burn's count of the operator's steps | It follows the benchmark. Steps after planned disasters are counted apart, and small steps now count too. |
| The drills and planted bugs | Stricter. There are three more bugs and one more drill. The drill of edits gains small budgets at its end, and loses nothing. |
| The checker, without uplinks | Stricter. The exception for `reject_below=0` is gone. |
| The checker, with uplinks | This is new, and looser than the benchmark's rule that each number and value agrees with the contact log. A number that no contact had passes if an earlier reading or one of the last 1,000 uplinks had its value, which says little for a bay. `SavedPushes` bounds the age, with 16 s of slack. |
| The scorer and the gates | As strict. They only gain figures for storms. An absent true match counts as rejected. That figure covers listings, and not `top`. |
| The storm's targets | They follow the benchmark: 30,000 contacts above the twin, 1% rejected, 20% unchecked, and calibration as it leaves. A figure that was not measured fails. Minutes are the clock's, and a front that begins within one is no longer charged both; `storm-front` begins on the minute. |
| The target for repair | Stricter. It waits for up to five copies, though its name still says three. |
| `CalibratorTest`, `StormTest`, `Town`, `FairQueueTest`, `ScorerTest` | They only gain cases. |
| `OnsetTest`, `SecondReadingsTest` | Stricter. Two expected failures now pass, with the same bounds. |
| `FillingTest` | As strict. The checksum is the same, and the bytes that version 5 appends must be as new. |
| `SpoiltAdviceTest`, `GeometryTest`, `SensorTableTest`, `GatesTest`, `RepeatedRefusalsTest`, `RevocationTest` | As strict. They follow changed names and signatures. |
| `StressCommandTest` | Stricter. It also checks the contacts above the twin's. |
| `StopNoticeTest` | As strict. It follows the manual's short notice, and checks that `/readyz` fails during it. |
| `GivenUpWriteTest` | As strict under the rule of tickets. A repeat is now sent, and must carry its first ticket. The burn's `TicketIgnored` shows that a server which saves it is caught. |
| `DeliveryTest`, `ApiTest` | Stricter. They gain cases. `ApiTest` leaves out `where.KEY`, which OpenAPI no longer lists. |
| Tests in `lab/replay` | None was changed. |

## Mends made, and mends left

Five mends were made afterwards, in test code alone. Every stricter test passed as first written.

| Test | What it asks now |
|---|---|
| `RebuiltDirectoryTest` | Every case runs twice. When the map keeps its majority, the cap of 10,000 tries is back. When the map is forced, the bound is 60 s. |
| `StalledMapFollowerTest` | The test of revocation also runs on five voters. |
| `WrongClockAtStartTest` | The test of a stored sample runs after a kill and after a power cut. |
| `SlowClientTest` | The case of 900 answers is back, unchanged, beside the exact one. |
| `RandomDisastersTest` | A restore may stay incomplete only if `Traffic` could have added an id between the backup's start and the recovery's end, or the map lost its majority. |

The last mend adds little so far. None of the suite's six seeds reaches that branch. Seeds 6 to 13 reached it once, and both excuses
held there. The traffic deletes and adds ids all the time, so the first excuse will nearly always hold. The map's majority is judged
by its members just before the disaster.

These are left:

- `RandomDisastersTest` needs rounds in which no id is added, and a run of each seed on `withThreeCopies`.
- `shouldGoOnTakingKeysThroughAStallInWhichTheMapDoesNotChange` still runs on three copies. The simulation must first keep
  connections off the stalled loop.
- The burn's old seeds need a run with `withReplicas(3, 3)`, and one large seed.
- The mends for the outside check (P43, and the notes on P36 and P57) were not part of this change.

## Later changes, up to 76c36b5f

A second independent check read these. It ran the three Java tests, but neither the lab nor the outside check.

| Test | Verdict |
|---|---|
| `OutcomesTest` (594e3dad) | As strict, for a product that is 15 ms slower. The bound went from 230 to 245 ms as the beat went from 25 to 40 ms, so it still allows a planning period, a beat and 5 ms. The bound for a reply that a query awaits is unchanged. |
| `ParkingTest` (dcc5cb55) | As strict. Its waits grew to one beat, and no assertion changed. It no longer shows that a first ask leaves within 1 ms, since by design that now waits for the beat. Two new cases pin when asks leave, and that a hasty query is woken at once. |
| The lab's `waited` (5643ac47) | No gate or target uses it. The old 25 ms would now count queries that only waited for the beat. But by calculation 60 ms misses about 8% of single waits for the usual radio, where 25 ms missed 1%. So the share cannot be compared with that of 0.2.0, and the latency of `waited` is a little high. |
| Outside check, P43 (3a930c33) | It is the mend that was asked for above. It still excuses any 401 during such a recovery, even one for the new token in its last moments. To close that, each write must record which token it carried. |
| `RecoverCommandTest` (6d205c63) | It was slightly weaker, since the mock gave a 200 to every path outside `/v1/`. It now does so only for `/healthz`, and passes. |

## A move without a ticket, beside a power cut

`PushedReadingsTest.whatIsAcknowledgedOutlastsSplitsMovesAndPowerCuts` failed on seed 3 after other changes shifted its timing. Its move had no ticket, the map's leader lost power, and the move got the 503 that the guarantees allow for that case.
So the test asked for more than is promised. The move now carries a ticket, as one from our clients does, and must still succeed. The seeds and assertions are the same.

## Control seats and local recoveries

These changes follow [a promise that changed](control-seats.md#what-was-given-up). The next section has an independent check of them.

| Test | Change | Strictness |
|---|---|---|
| `RandomDisastersTest` | Seed 4 failed: four lost servers booted while their one survivor was away, and answered from their old data. On over three servers, the operator now withholds `--old-cluster-stopped` until they are back. Meanwhile writers use the new token, and the old cluster's answers are judged by what had been acknowledged at the loss. | Weaker after a recovery from a minority. The same on three servers, and after a recovery in place. |
| `ReturningLostServerTest` | Two cases with a replaced survivor now write with the new token. | Weaker: a write with the old token can be set aside. |
| `WipedSurvivorTest` | Three cases about the mark beside the credentials went with it, and so did `RecoveryMarkFileTest`. One case no longer needs the operator. | Weaker in the same way |
| `PowerCutTest` | The cases about the operator's word went from five servers to three, since five no longer ask for it. | The same, and `ControlSeatsTest` requires five to heal. |
| `IdleWitnessesTest` | A case that needed the word, and an expected failure, now pass without it. | Stricter |
| Outside check, P62 | It required every answer to be incomplete after the loss of a shard. It now requires that of each answer whose scope had a lost sensor that never changes. | Follows [the local loss](local-recovery.md). It has not been run yet. |

Of `RandomDisastersTest`'s first 24 seeds, seed 10 fails with "no replica of the map is left". Its survivor was being drained, so the test appears to have lost every true copy, [as it once did before](recovery-as-a-state.md#seeds). That was not traced further.

## Changes since 76c36b5f

A third independent check read these changes beside the manual. Its verdicts rest on reading. It did not run the outside check.

### Weaker than before

| Test | Why it is weaker | What would make it strict again |
|---|---|---|
| `RandomDisastersTest` | Seed 4 failed, and then its workload and its judge were changed. The test was not wrong. Lost servers gave answers from old data and called them complete, where they used to wait. The new token protects only writers: an app with an unchanged key can miss a sensor, or see its `seq` fall. So the promise is weaker, and guarantees 2 and 5 do not say so. The test also no longer compares the old cluster's numbers with each other. | Only a product that waits. Until then, keep the old form of seed 4 as an expected failure, and keep a second highest `seq` for the old cluster. Seed 10's failure still needs tracing. |
| `ReturningLostServerTest`, two cases; `WipedSurvivorTest`, the survivor on an old copy | They required that no write at all be acknowledged and then lost. They now write only with the new token, which the old cluster cannot know. | Keep each with the old token, as an expected failure. |
| Outside check, P61 | The driver now always gives `--old-cluster-stopped`. So nothing there checks the new default, that no sensor is read without it. `SuccessionTest` checks it in simulation. | Recover without the flag, require no contact for a minute, and then give it. |
| Outside check, P62 | It rightly allows complete answers elsewhere. But it judges only lost sensors that never change, and it has no check of the promise's new half: that answers elsewhere stay complete, and writes there go on. | Count every sensor with no write since the loss. Require `complete` of answers that touch no recovered shard. |
| `PlacementTest.shouldAnswerEveryQueryWholeWhileServersAreAdded` | It requires six times as many whole answers, which is stricter. But the same loop is the time in which new servers must get three replicas, and that rose from about 10 s to 61 s. It follows a slower start that was chosen. | Also require a first replica on a new server after the first 600 queries. |
| `ClockAcrossRestartTest` | It is stricter for three servers. A lone server used to keep true ages when its clock was set back, and now must give none, as the manual says. The former expected failure asks only for an age under 60 s, which `NO_AGE` (-1) meets. | In that case, assert `NO_AGE` or the true age by name. |
| `ArchitectureTest` | The gateway may now use `api`, `wire` and `client`. That is a change of design. | Nothing |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `PushedReadingsTest` | As strict about pushes, with the same seeds and assertions. The test was wrong: the guarantees allow that 503 to a move without a ticket. Fetching the ticket shifts the timing, so seed 3 is no longer the same run. |
| `PowerCutTest` | As strict. Five servers moved to `ControlSeatsTest`, which asks more of them. |
| `IdleWitnessesTest` | Stricter. Two cases need no operator and check the data, and recent copies must now wait at every age. |
| `WipedSurvivorTest`, the other cases; `RecoveryMarkFileTest` | One is stricter, with no operator. The rest tested only the deleted mark. |
| `RecoveryTokenTest`, `GatekeeperTest` | As strict. They give the new flag. |
| `CreateLeftOnTest`, `NewAddressTest`, `LoneStartTest` | Stricter. They gain cases. |
| Outside check, P50 and P54 | Only their words changed, to excuse less. No check changed. |
| `FailoverTest`, `CallTest`, `LossyNetworkTest` | Stricter. Every answer must be whole within 20 ms, on three sizes of cluster. A bound fell from 60 to 16 ms. An expected failure passes unchanged. |
| `UnconfirmedReadsTest` | As strict. Its stand-in stalls the new kind of read too. |
| `BalancerTest`, `ModelCity` | As strict, with the same bounds and one more case. They skip the balancer's rest, so they do not test its length. |
| `HeapGuardTest` | Unchanged. It failed for a while, and the product was fixed (d53f6d4e). |
| `ShardSearchTest` and the other tests of `ForecastTime` | As strict. They follow a signature. |
| `CachedRangesTest` | As strict. The case that went tested the inside of a deleted cache. The bound on reversals is the same, and has one more case. |
| `RoundTripTest` | As strict. It now loads the older header, which also shows that older exports still load, and expects the new column exactly. |
| `PayloadsTest` | As strict. The same refusal now comes when the device is made. |
| `RecoverCommandTest` | Stricter. It is the mend named above. |
| `BruteForceTest` | As strict. Its plain scan follows a new rule of `top`, and must still agree exactly. |
| `TouchedPlacesTest`, `SpareRowsTest`, `SensorTableTest`, `RowsTest`, the planted `AgeHalved` | As strict. They ask the same of new structures. |
| `ApiTest` | As strict. Only the new `POST` of a search is excused from the operator's token. |

## The last changes

An independent reading found the first two as strict as before, and the third stricter. It did not cover the two new ones.

| Test | Change |
|---|---|
| `ShardSearchTest`, a late reply gives way | It failed once a lone late match of 0.99 or more [kept its place](other-cities.md), since its late match had exactly 0.99. That is now 0.98, and `LateMatchesTest` covers the new rule. |
| `BruteForceTest` | Its oracle has that rule too. |
| `AreaCodecTest` | It failed for lack of the new shapes, and now has them. |
| `AnyThresholdTest` (new) | It failed by up to 0.15 for times between the sketch's own, and was narrowed to those times. |
| Burn seed 18000001 (new) | It failed because the mix with shapes lacked the whole-town queries that one check assumes. They were put back. |

**`BlankLearnerTest` is weaker.** It failed once four servers healed by themselves, because it expected the map to wait for the operator. It keeps its faults and seed, and now expects no claim of loss while the cluster heals.
The same reading found that it no longer calls `servers recover`, and may never see the map leaderless while the replica is blank. The mend is to test `Diagnosis` with fixed reports, and to see that test fail without the fix.

`OperatorCommandsTest` starts some forty processes, and ran into its guard of 180 s on a crowded machine. It passed in 224 s, and the guard is now 600 s.

## The mends of the weaker tests

Their author wrote this table, and nobody else has checked it yet.

| Test | Mend |
|---|---|
| `RandomDisastersTest` | Its operator, writers and judge are those of 0.2.0 again, behind the [fence](generations.md) that our clients have. It also spares one holder of the metadata where it would have destroyed them all, as in seed 10. Seeds 0 to 5 and 8 to 12 pass. |
| `ReturningLostServerTest`, `WipedSurvivorTest` | The three cases with the old token are back, as expected failures. Those with the new token also check that a client refuses the old generation. |
| `BlankLearnerTest` | `DiagnosisTest` has the fixed reports that were asked for. |
| `PlacementTest` | Each new server must have a replica after the first 600 queries. |

## Changes since b4e76da3

These were read by a model that had not written them. Renames, moves and tags are left out.

| Test | Verdict |
|---|---|
| `Traffic` (3a0d2c7b) | **Weaker in one way; mended.** It discarded every reply of a lower generation, also a survivor's that was under way during a recovery. It now discards only those of lost servers that have returned, and its six seeds pass. The reviewer wrote that mend. It is stricter in that writes no longer have the new token to protect them. |
| `RandomDisastersTest` (3a0d2c7b) | **Weaker in two ways; not mended.** The old cluster's answers were judged by what had been acknowledged at the loss, and are now not judged. And every recovery now says at once that the old cluster has stopped, so paused gateways meet no random faults. `SuccessionTest` and the promise check's `minority` cover them in fixed cases. Sparing the last copy of the metadata is right, since no promise covers its loss. |
| `AnyThresholdTest` (37a5e306) | **Weaker; mended in f96ef8a1.** An exact size of the cache had become a range. |
| `LeaderlessReadsTest`, `TouchedPlacesTest` (cea32b05) | Two cases rightly went with a feature. **A third held a promise that stands:** every replica has a bulk load once it is acknowledged. It is back. |
| `PlantedBugTest`, `TileRaces` (6009f3fe) | As strict for what is left. Tiles are gone, and two planted races in searches replace theirs. `SensorTableTest` still looks for torn rows. |
| `WatchCheck` (f2eb2f10) | Slightly weaker, and rightly: a forced recovery can drop a reading. But any fault since the reading was shown now excuses a row without one. An old reading is never excused. |
| `ReturningLostServerTest`, `WipedSurvivorTest`, `FoundersOldDiskTest` | Stricter. They gain assertions on the fence, and three expected failures state a limit that had no test. |
| `SavingTest`, `RisingRiversTest`, `ArmPolicyTest`, `OnsetTest` | Stricter. Expected failures must now pass, with the same limits. |
| `PlacementTest`, `CachedChanceErrorTest`, `page.test.js` | Stricter. They only gain cases and assertions. |
| `HeldUpLimitsTest` (4a70fc78) | As strict. It repeats only its set-up, and asserts once. |
| `PlacementPlannerTest` (6938a039) | As strict. Its swings last 120 s and not 60, which is still under the rest of 300 s, and it still requires some group to move twice. It gains a case. |
| `BalancerTest` (6938a039) | As strict. Cheap groups cost a twentieth of dear ones, and not nothing, which is harder to tell apart. |
| `CatchingUpTest`, `StormBudgetTest`, `ErrorsTest` | As strict. The first keeps its assertions, the second follows a lower budget with the same tolerance, and the third went with its feature. |
| `HttpFrontTest`, `RowsTest`, `SpareRowsTest`, `ApiTest`, `OpenApi`, `ProbeCoalescerTest` | As strict. They follow the new design, and ask the same. |

`RecoveredSharesTest`'s first case stopped a server before it had saved the gateways, and the recovery from that server then rightly lacked them. It now waits a second first, as the other case does. Its assertions are unchanged. Nobody else has reviewed that.
