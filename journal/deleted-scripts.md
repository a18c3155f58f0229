# The scripts of fixed bugs that were deleted

Before release 0.5.0, 149 of the 300 scripts in `lab/bugs` were deleted. We first deleted 210, and [put 61 back](#put-back). [The page on structure](structure-before-0.5.0.md#the-scripts-of-bugs) says why, and how they were chosen.
This page gives the test that holds each one's bug now.

Commit adb4a9b2 has them all. Where the journal writes a path as `adb4a9b2:lab/bugs/writes/earlier_push_replaces_read.py`, `git show` takes it as it stands. To run one, check out that commit's `lab/bugs`.

## budget

| Script | Test |
|---|---|
| `joining_a_device_forgets_the_hour` | `PastHourOfADeviceTest.followsASensorThatJoinsTheDevice` |

## clients

| Script | Test |
|---|---|
| `java_sensor_keeps_device` | `JavaWritesTest.aSensorReplacesEveryField` |
| `js_search_reads_query_late` | "a query counts as it was at the call" in `client.test.js` |
| `js_sensor_reading_goes_back` | "a call of sensor that one of search has overtaken" in `client.test.js` |
| `watch_misses_move_in_failover` | `WatchFailoverTest.aMoveBetweenTwoServersShowsInTheDistanceAlone` |
| `watch_repeats_every_alert` | `WatchFailoverTest.aServerThatSeesAgainRepeatsNoAlert` |
| `watch_says_left_while_blind` | `WatchTest.aBlindWatchSaysThatASensorLeftOnlyOnceItSeesAgain` |

## connectors

| Script | Test |
|---|---|
| `as_of_far_ahead_loses_correction` | `RestatedReadingsTest.anAsOfThatIsFarAheadSavesNothing` |
| `backlog_with_fresh_end_left_unchecked` | `MessageReaderTest.aTimelyUplinkBehindABacklogHoldsAsOfALaterTimeThanThatBacklog` |
| `bridge_backlog_lost_before_restore` | `PushQueueTest.aClusterThatAwaitsItsRestoreConfirmsNothing`, `MqttRestartsTest.onlyAnEmptyClusterTellsTheBridgeToKeepItsReadings` |
| `bridge_blocked_without_gateways` | `MqttRestartsTest.onlyAnEmptyClusterTellsTheBridgeToKeepItsReadings` |
| `bridge_drops_fault_after_backlog` | `MessageReaderTest.aFaultThatIsBarelyLateHoldsAsOfItsArrival` |
| `bridge_held_fault_lets_old_value_win` | `RestatementsTest.aBacklogWithAFaultDoesNotUndoALaterClosure` |
| `bridge_held_uplink_ends_fault` | `RestatedReadingsTest.anEarlierValueThatDoesNotReopenOnlyPutsAClosureInDoubt` |
| `bridge_held_uplink_undoes_later` | `MessageReaderTest.anUplinkThatWasSurelyHeldBackClaimsNoLaterTime` |
| `bridge_refuses_unset_clock_without_offset` | `MessageReaderTest.onlyAnUnsetClockGivesWayToTheNetworksTime` |
| `bridge_subtracts_age_from_time` | `MessageReaderTest.anAgeIsNotTakenOffTheTimeOfMeasurement` |
| `correction_lost_behind_bare_reopening` | `RestatementOrdersTest.inNoOrderDoesAReopeningHideACorrection` |
| `feed_takes_back_push_of_same_second` | `RestatementOrdersTest.aFeedDoesNotTakeBackAFaultFromTheSecondOfItsReport` |
| `gateway_dates_cached_reply_as_new` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_exceeds_registered_rate` | `RegisteredRateTest.shouldNeverTransmitFasterThanItIsRegisteredFor` |
| `gateway_refuses_whole_chunked_number` | `DeviceRadioTest.aChunkedNumberMayEndTwice` |
| `gateway_takes_uncached_reply_for_hit` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_verifies_cache_hit` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_verifies_more_hits` | `HeaderAgeTest.whateverIsNoKnownMissCountsAsAHit` |
| `gbfs_correction_counts_as_jump` | `RestatedReadingsTest.aCorrectionIsNoJump` |
| `gbfs_flawed_entry_stops_counts` | `GbfsFeedTest.aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription`, `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount` |
| `gbfs_incomplete_copy_keeps_wrong_count` | `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` |
| `gbfs_older_count_replaces_newer` | `StationReadingsTest.anOlderReportInANewerCopyReplacesNothingAndLeavesADoubtIfItDiffers` |
| `gbfs_restart_keeps_wrong_count` | `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` |
| `gbfs_two_feeds_share_ids` | `GbfsFeedTest.anIdThatAnotherFeedTakesAfterItWasLookedUpIsLeftAlone` |
| `gbfs_two_wrong_clocks_stop_feed` | `StationReadingsTest.twoWrongClocksDoNotStopAQuietFeed`, `StationReadingsTest.aReportThatWasFarAheadDoesNotTurnFresh` |
| `history_mixes_numbered_quantities` | `HistoryMeaningTest.numbersTellQuantitiesApartUnderAKnownName`, `HistoryMeaningTest.numbersThatNameNoQuantityStopNothing` |
| `ogc_time_filter_reads_sensors` | `DoubtedReadingsTest.aSearchForEveryValueReadsNoSensorThoughItMayWait` |
| `push_undoes_later_out_of_service` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue` |
| `reopening_takes_back_plain_push` | `RestatedReadingsTest.aReopeningDoesNotTakeBackAPlainPushThatArrivedAfterTheClosure` |
| `reopening_that_overtakes_closure_is_lost` | `RestatementOrdersTest.aReopeningWithNoValueMayOvertakeItsClosure` |
| `repeat_undoes_correction` | `RestatedReadingsTest.aRepeatUndoesNoCorrectionFromAClockThatIsAhead` |
| `rounded_copy_blinds_sensor` | `ReadingOrderTest.aStoredSampleAgreesWithAPushOfWhichItIsARoundedCopy` |
| `sibling_dated_by_wrong_server_clock` | `PushDateTest.theReplyToAPushHasTheClustersTimeAndNotTheMachines` |
| `sibling_fault_dated_late` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_ignores_fault` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_old_fault_undoes_push` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |

## inputs

| Script | Test |
|---|---|
| `csv-invisible-mark-in-id` | `MarkedIdsTest.anInvisibleMarkMakesNoSecondSensor` |
| `gbfs-gap-in-information` | `GbfsFeedTest.aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription`, `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount` |
| `gbfs-reopened-station` | `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` |
| `gbfs-reports-in-wrong-zone` | `StationReadingsTest.reportsInAnEasternZoneDoNotMakeASilentStationFresh`, `StationReadingsTest.twoWrongClocksDoNotStopAQuietFeed` |
| `gbfs-retry-after-date` | `GbfsFeedTest.aNewStationDoesNotCutShortARetryAfterThatIsADate` |
| `gbfs-stuck-last-updated` | `StationReadingsTest.reportsThatKeepComingStandInForALastUpdatedThatStandsStill`, `StationReadingsTest.aReportWhoseTimeComesInAFrozenFeedProvesNothing` |
| `gbfs-valet-station` | `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount` |
| `history-mixed-quantities` | `HistoryMeaningTest.twoQuantitiesAreToldApartWhateverTheirColumnIsCalled`, `HistoryMeaningTest.otherWordsBesideOneQuantityStopNothing` |
| `mqtt-offset-without-colon` | `MessageReaderTest.aTimeThatCannotBeReadIsNotNow`, `MessageReaderTest.readsEachSpellingOfAnOffset` |
| `mqtt-path-from-top` | `MessageReaderTest.aPathFromTheTopMayLeadOutsideThePayload` |
| `mqtt-unset-clock` | `MessageReaderTest.anUnsetClockGivesWayToTheNetworkServers` |
| `route-cut-at-antimeridian` | `SearchBodyTest.legsMeetAtTheAntimeridian` |
| `shape-with-empty-feature` | `SearchBodyTest.anEmptyGeometryIsSkipped` |

## labels

| Script | Test |
|---|---|
| `backlog_erases_flood` | `PushingFleetsTest.lateReadingsEraseNoFlood` |
| `corrected_history_keeps_wrong_value` | `ReadingOrderTest.aHistoryGivesWayToItsCorrectionButALaterPushDoesNot` |
| `ended_rise_goes_on` | `PushingFleetsTest.aRiseThatHasEndedIsNotCarriedOn` |
| `exact_push_frees_gauge_stuck_in_rounded_history` | `StuckSensorsTest.whenItsReadingsHaveMoreDecimalsThanItsHistory`, `StuckSensorsTest.whenItsHistoryHasWholeNumbers` |
| `flood_spreads_to_far_city` | `FarCitiesTest.aFloodInOneLeavesTheOtherDry` |
| `partial_flood_expects_wild_levels` | `PushingFleetsTest.aFloodThatHalfShowAtOneMomentIsNotCarriedOnAsASteepRise` |
| `second_import_frees_stuck_gauge` | `StuckSensorsTest.whenAHistoryOfOneValueIsUploaded` |
| `split_turns_doubt_into_certainty` | `PushingFleetsTest.aCopyGivesTheSameChancesAtAnyMomentOfAFlood` |
| `stuck_gauge_trusted_after_gap` | `StuckSensorsTest.afterAPause` |
| `stuck_gauge_trusted_in_flood` | `StuckSensorsTest.whenItsNeighboursFlood` |
| `stuck_history_ignored` | `StuckSensorsTest.whenItsHistoryComesAfterItsFirstPushes` |
| `wide_flood_rejects_sparse_gauges` | `FarCitiesTest.gaugesThatAreScatteredOverACountryShareItsFlood` |

## limits

| Script | Test |
|---|---|
| `gateway_lists_pass_limit_together` | `GatewayLimitTest.ofListsThatReachSeveralServersAtOnceJustThoseThatFitAreSaved` |
| `other_apps_blind_watches` | `WatchTest.whenOtherAppsWatchesLeaveTooLittleMemorySomeWatchesEndAndTheRestSee` |

## operating

| Script | Test |
|---|---|
| `drain_gives_one_zone_half` | `ZonesDuringDrainsTest.noZoneEverHoldsHalfOfAGroup` |
| `export_with_marked_id_does_not_import` | `MarkedIdsTest.anExportOfMarkedIdsImportsBack` |
| `former_place_matches_after_restore` | `RegisteredBeforeRestoreTest.anIdThatTheBackupLacksTakesNoSampleFromBeforeItWasRegistered` |
| `healthy_while_copies_are_missing` | `TrueStatusTest.shouldNotBeHealthyUntilAServerThatWasDeadHasItsCopies` |
| `loss_blocks_pushes_elsewhere` | `MissingSensorsTest.aLossHoldsUpNoPushElsewhere` |
| `loss_refuses_silent_and_stuck` | `ListsDuringRestoreTest.theSensorsThatAreThereAreListedWithAWarning` |
| `old_out_of_service_wins_after_recovery` | `ReadingOrderTest.aRecoveryLetsNoOlderOutOfServiceUndoARead` |
| `own_restore_pauses_sensor_registered_again` | `RegisteredBeforeRestoreTest.aClustersOwnBackupDoesNotPassOnWhatAnEarlierRestoreFilledIn` |
| `removed_sensor_stays_missing` | `BackupCoverageTest.shouldNotWaitForSensorsThatMovedIntoTheLostShardAndWereRemoved` |
| `restore_claims_to_cover_later_sensor` | `BackupCoverageTest.shouldNotTrustTheMarkInMetadataThatWasForced` |
| `restore_forgets_held_shares` | `PastHourOfADeviceTest.outlastsARestoreThatKnowsNothingOfTheSensorsThatSpentIt`, `PastHourOfADeviceTest.isInDoubtForASensorThatWasRegisteredBeforeTheRestore` |
| `restore_wipes_reading_after_small_moves` | `RestoreBesideSensorsTest.shouldKeepTheReadingOfASensorWhosePlaceOnlyWobbled` |
| `restored_sensor_takes_other_kinds_push` | `PushesAcrossLivesTest.shouldTakeNoPushFromWhereARestoredIdWasBeforeItsRemoval` |
| `seq_falls_after_second_restore` | `SuccessiveClustersTest.seqRisesThoughGatewaysWereResumedInManyRequests` |
| `shared_certificate_takes_anothers_name` | `RotationTest.aServerOnTheSharedCertificateTakesItsOwnAndNotAnothers` |
| `spare_reads_after_second_restore` | `SpareClusterTest.aRestorePausesThatGatewayUntilTheOldClusterHasStopped` |
| `tested_spare_lowers_versions` | `SuccessiveClustersTest.aSpareThatTestedTheBackupTakesOverAboveALaterCluster` |

## record

| Script | Test |
|---|---|
| `older_push_returns_after_reregistering` | `PushesAcrossLivesTest.shouldNotTakeAnOlderPushAfterARemoval` |

## recovery

| Script | Test |
|---|---|
| `bad_command_lines_exit_1` | `ExitCodesTest.aCommandLineThatCannotBeUnderstoodExitsWithTwo` |
| `history_cannot_reopen_station` | `ReadingOrderTest.onlyALaterHistoryReopensAStation` |
| `incomplete_count_has_sensors_twice` | `StaleCopyTest.everySortOfAnswerHasTheSensorOnceAtItsNewPlace` |
| `listing_hides_missing_sensors` | `PartialBackupTest.aListingAndALookUpSayThatTheyAreIncomplete`, `MissingSensorsTest.requestsForAMissingSensorSaySoUntilItIsGivenUp` |
| `pushes_too_young_after_step_back` | `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime` |
| `recovery_drops_push_after_out_of_service` | `ReadingOrderTest.aLateValueFollowsAnOutOfServiceAcrossARestoreOrRecovery` |
| `renewed_secret_returns_from_older_backup` | `ReplacementTest.aSecretThatWasRenewedUnderANameWhichTheBackupLacksStaysEnded` |
| `replaced_token_forces_recovery` | `TokenReplacedInRecoveryTest.shouldForceNothingOnceTheCallersTokenIsReplaced` |
| `replaced_token_returns_with_restore` | `ReplacementTest.noTokenOrPushKeyOfTheOldClusterIsEverTakenAgain` |
| `replaced_token_saves_late` | `IntentOfReplacedTokenTest.aRemovalThatWasHalfDoneChangesNothingAfterItsTokensReplacement`, `ReplacedTokenTest.aReplacementIsNotAcknowledgedWhileAPartitionOfTheDirectoryCouldStillSaveAnOldWrite` |
| `replaced_token_saves_models` | `ModelOnItsWayTest.nothingIsSavedAfterTheReplacementIsAcknowledged` |
| `replaced_token_takes_cluster` | `RivalHistoriesTest.shouldKeepItsDataWhenAServerIsRecoveredWithATokenThatWasReplaced` |
| `restore_keeps_older_kind_model` | `LearntKindBackupTest.aRestoreSaysThatItLeftOutAKindsModel` |
| `retire_cuts_off_shared_certificates` | `ExitCodesTest.retiringAnAuthorityFailsWhileARoleHasOnlyItsSharedCertificate` |
| `slow_clocks_win_beside_dead_servers` | `MinorityOfWrongClocksTest.shouldKeepTheTimeOfFourOfSevenLongAfterTwoOfThemHaveDied` |
| `slow_disk_blocks_drain` | `SlowDiskTest.anotherVoterIsDrained`, `SlowDiskTest.theLeaderIsDrained` |
| `slow_server_drops_push_after_move` | `MoveUnderSmallErrorTest.shouldTakeExactlyThePushesFromAfterTheMoveThroughAnyServers` |
| `stale_founder_gains_server` | `LoneStartTest.shouldPassNothingOfItsOwnHistoryToANewServer`, `LoneStartTest.shouldCallNothingCompleteOnceItHasGrownAgainAndMeetsTheOthers` |
| `status_revives_finished_restore` | `TrueStatusTest.shouldNotCallARestoreUnfinishedThatEndedJustBeforeAPowerCut` |
| `step_back_missed_between_leaders` | `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime`, `ClocksPutRightTest.shouldDropTheDatesOfOneStepOnlyOnce` |

## replication

| Script | Test |
|---|---|
| `damaged_last_block_loses_write` | `DamagedLogEndTest.twoOfFiveWaitForTheOnlySoundCopyOfAWrite` |
| `damaged_server_file_lowers_version` | `RollingUpgradeTest.shouldKeepALoneServersVersionThoughItsFileIsLostAtOnce` |
| `deleted_kind_leaves_split` | `DeletedKindTest.shouldLeaveNoHalfOfASplitThatBeginsAtAnyStepOfItsDeletion`, `DeletedKindTest.shouldClearAwayTheHalfOfASplitThatAnOlderReleaseLeft` |
| `minority_of_clocks_wins` | `ClocksPutRightTest.shouldGoByTheTimeOfMostServersThoughThreeShareAWrongOne` |
| `old_copy_ignores_readded_seeds` | `RivalHistoriesTest.shouldNotGoOnFromASurvivorsCopyWhoseSeedsWereRemovedAndAddedAgain` |
| `old_founder_trusts_empty_seed` | `FoundersOldDiskTest.shouldNotTakeAnEmptySeedsAnswerAsLeaveToGoOn` |
| `old_founder_without_map_cache` | `FoundersOldDiskTest.shouldGiveNoneFromACopyThatLacksTheCachedMetadata` |
| `one_fast_clock_undates_shards` | `ClocksPutRightTest.shouldKeepAllEvidenceWhenOneOfThreeBootsAheadAfterAPowerCut` |
| `slow_disk_blocks_repairs` | `RepairBesideSlowDiskTest.shouldReplaceADeadCopyOfAShardThatTakesPushes` |

## searches

| Script | Test |
|---|---|
| `fresh_cursor_expires` | `SlowListingTest.eachLinkLastsFiveMinutesEvenInShardsAndReplicasThatHaveServedNoPage` |
| `interval_misses_value` | `IntervalTest.forACountOfEightDigits`, `IntervalTest.forASteadyValueOfSevenDigits` |
| `route_incomplete_beside_moves` | `QuickMovesTest.aSensorThatLeavesALongRouteIsMissedOnlyIfItJoinsItElsewhere` |
| `route_second_pass_counts` | `DrawnShapesTest.theFirstPassCountsThoughTheWayBackHasOtherPoints` |
| `top_in_box_out_of_order` | `WritesDuringTopTest.aMatchThatBecomesLessLikelyLosesItsRank` |
| `top_prefers_farther_unchecked` | `LateMatchesTest.aLateMatchDoesNotGiveWayToOneThatIsNotVerifiedEither` |

## writes

| Script | Test |
|---|---|
| `clock_step_disorders_pushes` | `ReadingOrderTest.aStepOfTheClockLetsNoOlderPushReplaceARead`, `ReadingOrderTest.aStepOfTheClockLosesNoWaitingPush` |
| `dry_run_misses_refusals` | `RefusedWritesTest.aDryRunAddsUpTheSharesOfRowsThatAreFarApart` |
| `earlier_push_replaces_read` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue` |
| `estimate_keeps_old_max_age` | `RegistryTest.shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt` |
| `fast_gateway_blinds_steady_pusher` | `GatewayAsWitnessTest.shouldTakeSteadyPushesThoughAllGatewaysAreAhead` |
| `fast_leader_drops_later_push` | `ReadingOrderTest.aLeaderThatIsAheadDropsNoPushFromJustAfterASample`, `TrueOrderTest.theOrderHoldsUnderALeaderWhoseClockIsOff` |
| `fast_peer_drops_push_after_move` | `MoveUnderSmallErrorTest.shouldTakeExactlyThePushesFromAfterTheMoveThroughAnyServers` |
| `kind_change_loses_next_push` | `ReadingOrderTest.aFaultCodeLeavesALaterOutOfServiceItsTime` |
| `mended_clocks_drop_push_after_read` | `PushesUnderSmallErrorsTest.shouldDoubtAReadAgainstAPushThatIsSavedDuringItAfterTheClocksAreMended`, `PushesUnderSmallErrorsTest.shouldDoubtAReadAgainstAPushWhileServersKeepTheTimeThatTheirClocksHaveLeft` |
| `mended_small_errors_verify_against_push` | `MendedSmallErrorsTest.shouldNotVerifyAgainstAPushFromDuringTheRead`, `MendedSmallErrorsTest.shouldRefuseAPushFromJustAfterAMoveAndTakeTheNext` |
| `move_dated_while_in_doubt` | `MoveUnderSmallErrorTest.shouldNotDateAMoveByAClockThatHasJustLeapt` |
| `old_push_wins_after_fault_code` | `ReadingOrderTest.aReadingWhoseModelIsClearedIsNotReplacedByAnOlderPush` |
| `older_out_of_service_undoes_push` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue` |
| `out_of_service_follows_move` | `ReadingOrderTest.anOutOfServiceFromBeforeAMoveIsNoEvidence` |
| `push_held_by_stuck_group` | `PushWithoutMajorityTest.shouldBeRefusedWithinTwoSecondsAndNameTheMissingServers` |
| `refused_upload_overtakes_write` | `RefusedWritesTest.aModelThatIsRefusedOvertakesNoWrite` |
| `refused_write_changes_etag` | `RefusedWritesTest.aShareThatIsRefusedUsesUpNoVersion` |
| `repeat_in_same_second_blinds_sensor` | `ReadingOrderTest.aRepeatInWholeSecondsDoesNotDisputeWhatFollowedIt` |
| `second_value_not_refused` | `ReadingOrderTest.aSecondValueForOneTimeIsRefusedThoughItsClockIsAhead` |
| `slow_gateway_blinds_stored_samples` | `GatewayAsWitnessTest.shouldTakeAStoredSampleAfterAPushThoughAllGatewaysAreBehind` |
| `slow_server_dates_move_ahead_after_pause` | `MoveUnderSmallErrorTest.shouldNotDateAMoveAheadByTheDelayOfOthersAnswers` |
| `small_step_blinds_pushed_sensors` | `PushesUnderSmallErrorsTest.shouldKeepAPushThroughOnlyASmallStepBack`, `ReadingOrderTest.aRepeatGivesAPushItsDateBackUnlessThatWasInTheFutureAfterTheStep` |
| `small_step_keeps_outdated_push` | `PushesUnderSmallErrorsTest.shouldDoubtAPushAgainstOneThatASmallStepBackMayHaveDatedEarlier` |
| `smaller_dock_loses_waiting_push` | `ReadingOrderTest.aWaitingPushOutlastsAReadingThatTurnsImpossible` |
| `stored_sample_read_twice` | `RestAfterAnAnswerTest.thatBroughtAStoredSample` |
| `verified_against_later_push` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`, `PushesTest.oneFromAfterTheAnswerWasHeardKeepsThatFromVerifyingAndIsShownAtOnce` |

## Put back

We had judged most tests by their names. In [a sample of 15](checking-the-structure-of-0.5.0.md#the-deleted-scripts), three covered less than their scripts, and one of those scripts came back.
So an independent check read every other script beside its test's body. A script came back if the test does not assert the same value on the faulty path, or if there was any doubt. That was 60 of 209. **A test's name is no evidence of what it covers.**
Each line is a gap in the suite, by that reading. We then ran all 61 on 90cea708, and 60 held. `write_during_recovery_passes_missing` could not set itself up, since no shard of its six servers could be lost without the metadata. With nine servers and the same checks, it holds too.

| Script | What its test lacks |
|---|---|
| `budget/read_again_after_move` | Test lacks the third case: an attribute written after a stored sample |
| `clients/client_verifies_pushed_reading` | Test lacks the emptied dock, whose pushed value is out of the range (in doubt) |
| `clients/cut_off_server_ends_clients` | Test stubs isCutOff and checks one status; no real cut, and neither client's search, push or watch |
| `clients/java_pushes_wait_on_cut_off_server` | Test checks only the node's refusal in simulation; no Java client or real cut, so not the time of a push |
| `connectors/bridge_drops_dated_after_will` | Test calls ArrivalTimes and makes the later push itself; MqttBridge's call and a real last will are not used |
| `connectors/bridge_repeat_undoes_undated` | Test calls ArrivalTimes itself; MqttBridge.takeUndated and the resulting label are not checked |
| `connectors/bridge_slow_radio_gateway` | Script's uplinks have no fCnt; the test has only uplinks with frame counts, and does not check that the value is saved |
| `connectors/gateway_verifies_hit_after_miss` | No Java test has two of its five headers: 'MISS : HIT' and X-Cache-Result |
| `connectors/gbfs_passing_refusal_drops_all_stations` | Test has one never-registered station and checks only its registration; not that followed stations' counts resume after a restore |
| `connectors/gbfs_reopened_with_refused_count` | Tests give the shard a ready-made reopening with -1; no StationReadings or PushWriter, and no two-year-old count |
| `connectors/history_mixes_channel_that_equals_value` | In no test row does a quantity's value equal its number, which is the bug |
| `connectors/history_mixes_under_known_names` | Test lacks both two-state (parking-bay) cases and the _field 3v3 |
| `connectors/history_still_mixes_quantities` | Test lacks the two-state (parking-bay) case |
| `connectors/reopening_takes_back_own_fault` | Test has only the pushed fault, not the fault given in answer to a read |
| `connectors/sibling_bays_learn_nothing` | Test pushes a boolean straight to the registry; the bug was in DeviceRadio.share |
| `connectors/sibling_dated_by_gateway_clock` | Test builds ClusterDates itself; not that the gateway sends siblings' values through it |
| `connectors/sibling_fault_in_whole_seconds` | Test checks only the two lines sent, not that the cluster then gives no match (in doubt) |
| `connectors/sibling_takes_false_for_zero` | Test checks only that the boolean flag is kept; not that it reaches the server and no 0 is saved (in doubt) |
| `connectors/siblings_dispute_each_other` | Test calls reading() and read() itself; the gateway's calls and the labels are not checked |
| `inputs/ogc-time-filter-drops-read-sensors` | Tests stub the search; none asserts a whole layer during the race |
| `labels/batched_pushes_erase_flood` | Doubt: cause untraced; test imitates batches on a bare forecaster, with no request path |
| `labels/change_log_inverts_forecast` | Test checks the import's refusal and summary, not the forecasts after --rows changes |
| `labels/flapping_bay_inverts_neighbours` | Test checks one sensor's sampling rate, not the neighbours' forecasts |
| `labels/heartbeat_log_inverts_forecast` | Doubt: test checks how rows are classed, not the forecasts |
| `labels/lossy_pushes_make_bays_too_sure` | Test checks the share of repeats sampled, not stated against true probability |
| `labels/resent_log_inverts_forecast` | Test classes counts only; script checks forecasts of two-state bays |
| `labels/silent_sensor_never_retried` | Test calls inheritPauses itself; no real compaction is shown to do so |
| `labels/slow_gateway_starves_others` | Test checks one list of wants, with no gateway-busy refusals or reads |
| `labels/slower_night_polls_pass_for_log` | Doubt: test checks how rows are classed, not the stated probability |
| `labels/spike_after_flood_moves_all` | Named test has a 1 m spike; script bounds the probability after a 50 m one |
| `limits/grown_watches_stay_blind` | Test forces the budget under one watch; no scope grows and no other watch is shown to see |
| `operating/backup_loses_waiting_push` | Test waits on a same-value verification, not a read in flight; no backup file (SensorState is in the cause) |
| `operating/earlier_push_wins_after_restore` | Doubt: no backup file in the test, and SensorState is in the cause |
| `operating/import_dry_run_misses_refusals` | Test checks batching on a fake registry; no dry run refuses a row |
| `operating/old_pushes_win_after_import_and_restore` | Doubt: test checks the flag, not label or probability, and uses no backup file |
| `operating/repeated_removal_refused_during_loss` | Test repeats with no ticket; the same-ticket retry's 200 is not asserted |
| `operating/restore_drops_push_after_out_of_service` | Test checks the flag only, not that the reading is saved; no backup file |
| `operating/restore_resets_versions` | Cause is in RestoreRoutes.backedUp, which the simulated restore does not pass through |
| `record/gateway_over_registered_rate` | Doubt: test has one server and three kinds unsplit; script has 16 shards on three servers |
| `record/push_blinds_whole_car_park` | Unit test of the doubt set; script checks answers with a server under SIGSTOP |
| `record/sample_survives_steps_out_and_back` | Doubt: test takes every step through another shard; script steps within one |
| `recovery/advised_recovery_wipes_real_cluster` | Script checks a rescued cluster under SIGSTOP; test checks an earlier release's recovery |
| `recovery/deleted_kind_keeps_replicas` | Test deletes once; it checks neither readyz nor that room for kinds comes back |
| `recovery/empty_server_joins_void_history` | Script checks the refusal and rejoining beside the refused server; test forces the recovery |
| `recovery/import_before_restore_resets_budgets` | Script goes through a rescue into a new cluster; test through a recovery in place |
| `recovery/lost_servers_stop_advised_recovery` | Script checks that old servers wait after a rescue; test that they join a forced recovery |
| `recovery/new_server_stops_recovered_cluster` | Test starts no empty new server with a lost server among its seeds |
| `recovery/removed_history_blocks_corrected_one` | The tests cover a corrected history, but not a push older than the removed history's end |
| `recovery/restart_takes_outvoted_clock` | In doubt: the test draws random restarts, does not pin a true clock restarting beside a dead server, and checks no push |
| `recovery/revoked_secret_returns_under_other_name` | The test lacks case 2: restore one name, renew its secret, then restore its alias with --all |
| `recovery/wiped_server_joins_earlier_cluster` | In doubt: the bug needs no seeds; the test always passes some (at least the server itself) |
| `recovery/write_during_recovery_passes_missing` | The test only removes; the PUT that resets out_of_service during the recovery is not checked |
| `replication/old_copy_over_folder_halts` | The test has a lone replica that stays stuck; the script wants one of three to start and be repaired after an election |
| `replication/slow_disk_beside_dead_server` | The script wants all leaders and complete answers within 40 s; the test allows 90 s and makes no search |
| `searches/estimate_goes_by_old_max_age` | The test covers a change of max_age_s, but not estimates after a split |
| `searches/later_page_forgets_changed_sensor` | The test has no out-of-service sensor and no OGC layer |
| `searches/top_skips_nearest_when_allowance_spent` | In doubt: only a random property test, which does not assert that an allowance was spent |
| `searches/top_skips_verified_after_split` | In doubt: only a random property test; nothing pins a split of the home shard during the wait with two late matches |
| `writes/restart_after_small_step_blinds_sensors` | The test checks only a push made after the step, not the one before it, through the restart |
| `writes/step_while_down_keeps_outdated_push` | The tests inject the step into one shard's state; no server finds it at a restart |
