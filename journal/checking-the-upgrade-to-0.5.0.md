# Checking the upgrade to 0.5.0

An independent check of the upgrade from 0.4.0 (3c08a826), of [read caps](retiring-arms.md), and of the tests that went with arms. The real processes ran a build of f1c9d554,
which is from before the fix below. The machine was shared and overloaded, so no latency is reported.

## What broke

**A forced recovery dropped a removed sensor's read cap. Fixed.** A removal keeps the cap in the sensor's tombstone. If a shard then went on from a replica that had missed the removal,
the recovery wrote the tombstone anew and left the cap out. Registered again, the sensor had its whole budget. Beside an arm that an old gateway keeps alive, that allows 45 contacts in an hour.
Release 0.4.0 dropped the record of arms at the same place, but it presumed an arm for every lost ledger, and this release does not.

It was found by listing every place that builds a `Carried`. `Handover` added the cap to what `LocationEpochs.leftBy` returns, and the two callers in `Corrections` did not.
We could have added it in both. Instead `leftBy` now keeps the cap and any older record of arms, so that no caller can forget. It changes what a recovery proposes, and not how an entry is applied.
It costs nothing. `StaleShardTest.shouldKeepTheReadCapOfASensorWhoseRemovalItMissed` failed without it, with no cap.
With the fix, that test first counted only 9 reads. Its sensor was a parking bay that answered 7, so it was backed off. It now answers 1, and the bounds are unchanged.

**A backup has no removed sensors, so it loses their caps. Open.** A sensor that is removed, and registered again in a cluster that was restored meanwhile, has no cap.
`ReadCapTest` has the expected failure. A fix needs tombstones in the backup's format. By reading, the same happens to a sensor of which a recovery finds no copy, unless a backup brings it back.
The manual now says to restart such devices.

**The steps for going back could fail.** They said to start the old release with the same command line, and 0.4.0 exits on `--plain-http`. By reading, it also ignores that a recovery has turned keys off. The manual now says both.

**Three scripts ended with no verdict.** None of their checks was changed.

| Script | Cause | Then |
|---|---|---|
| `armed_devices_through_upgrade` | It asked for a sensor just after skipping the clocks, under heavy load, and got the 503 of a server that is held up. 0.4.0 has the same 503. It now waits for health first. | Holds. The worst hour had 30 contacts, and no `seq` fell. |
| `move_under_old_release_keeps_samples` | A push from before a move is now listed as refused. The script accepts that refusal and no other. | Holds |
| `upgrade_leaves_replicas_apart` | It gave `--measures-on-request` to the gateway of 0.1.0. | Holds, with no gap between replicas |

## What held

- `lab/upgrade` from the real 0.4.0, forward, back, forward and finalized, on 20,000 sensors: 72,129 queries, none failed or incomplete, and no broken promise. That run cannot exercise the budget, and had too few cases for the gate on tails.
- `failed_finalize_takes_effect`, `finalize_drops_readings_of_edited_sensors` and `restore_wipes_readings_after_upgrade`. With the last two rows above, four scripts used `--all-stopped` on real folders.
- One real server with a sensor that has `reports`. Before finalizing, 0.4.0's export imports unchanged, 0.4.0 starts again on the folder, and it restores a backup that this release made.
  After finalizing, that row is refused with its cause, in CSV and JSON Lines. 0.4.0's backup gives a new cluster caps of 10 and 25. Restoring it into its own cluster does not undo `uncap`.
- A cap through splits, a rescue, and a budget that is lowered and raised again (`ReadCapTest`).
- By reading only: each new rule for pushes, readings and their order is behind version 10. A watch now sends 0.4.0 other negative values of `since_entry`, which it takes for a whole watch, as it should.
  A quiet shard is converted by its leader's entry, which `RulesVersionTest` covers.

The changes to forecasts and to the recovery were not read here. A forced recovery beside a server of 0.4.0 was not tried.

## The deleted tests

The budget's classes were judged by the names of their cases, except those marked as read.

| Test | Did it cover something that still exists? |
|---|---|
| `LongGatewayOutageTest` (read) | **Yes, all of it.** It was in the package of arms, but never armed a sensor. It is back, with the same workload and limit. |
| `LoweredBudgetTest` (read), `LoweredBudgetOnALossyRadioTest` | **Yes.** We found no other test of a budget that is lowered on a busy sensor with no `device`. `ChangedBudgetTest` lowers it with a probe under way, also through a removal. |
| `GatewayChangeBudgetTest` (read), `FormerGatewayTest`, `WanderingArmTest` | **Yes.** `RegistryTest` changes gateways only with a move, and for two minutes. `ChangedBudgetTest` changes them twelve times in 80 minutes, with and without restarts. |
| `ArmReserveTest`, `UnseenArmTest`, `UnseenArmOfADeviceTest`, `ForgottenArmTest` | Their subject is now the cap, in `RetiredArmsTest`, `ReleasedArmsTest` and the tests above. **One gap is left:** no test shows that a removed sensor with a cap keeps its share of a device. |
| `RestoredNumbersTest` (read) | Only the numbers of reports. `RecoveryTest` and `RandomRestoresTest` cover those of reads. |
| `RestoreBeforeFinalizingTest` (read) | No. It needs a server at version 8. |
| The single cases in `GatewayFaultsTest`, `RogueGatewayTest`, `SensorProblemsTest`, `SecondClusterTest` and `StoredOutOfServiceTest`, and `OldDemandTest` (all read) | No. Each needs an arm or a report. |
| `StockBudgetTest`, `GatewayEndpointTest` (both read later) | **In part.** Their cluster cases need a leader that arms. But the first also had a property test of `SharedBudget`'s arithmetic, which old entries still use. The second restarted a gateway behind a new endpoint, beside a live arm. Both are back, in `SharedBudgetTest` and a new `GatewayEndpointTest`, which applies the entries of a 0.4.0 leader. |
| The other tests of arms, and `CusumDetectorTest` | No, by their names. |

The deleted scripts, and the changes to the burn and the promise check, were not read.

## The changed tests

- **`StaleShardTest`'s bounds are right.** The taker's 18 to 20 and the giver's 1 were what was left after room for an unseen arm. The new bounds end at the shares, 25 and 5, and are no wider than before for the taker.
  The giver's went from exactly 1 to 4 or 5. The case that moved to `RetiredArmsTest` now checks a rate and no longer counts contacts, which is weaker.
- Where `withReports(true)` stood for any change, a name or a budget does as well. `Traffic` is stricter. `TrueOrderTest` runs twice as much. `FairSamplesTest` is only about arms, so version 9 suits it.
- `UnusableReadingsTest.aFeedsCountMayBeFarOverTheCapacity` is stricter: it gained a refusal, and the stored 40 implies the fate that it used to check.
  `StatementsThroughBackupTest.anOverfullStationStillMatches` has the same check, on the line that a real feed sends.
