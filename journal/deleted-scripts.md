# The scripts of fixed bugs that were deleted

Before release 0.5.0, 210 of the 300 scripts in `lab/bugs` were deleted. One has been [put back](checking-the-structure-of-0.5.0.md#the-deleted-scripts). [The page on structure](structure-before-0.5.0.md#the-scripts-of-bugs) says why, and how they were chosen.
This page gives the test that holds each one's bug now.

Commit adb4a9b2 has them all. Where the journal writes a path as `adb4a9b2:lab/bugs/writes/earlier_push_replaces_read.py`, `git show` takes it as it stands. To run one, check out that commit's `lab/bugs`, since some of the helpers went with them.

## budget

| Script | Test |
|---|---|
| `joining_a_device_forgets_the_hour` | `PastHourOfADeviceTest.followsASensorThatJoinsTheDevice` |
| `read_again_after_move` | `RestAfterAnAnswerTest.throughAWrite` |

## clients

| Script | Test |
|---|---|
| `client_verifies_pushed_reading` | "a later reading that may be a push does not verify" in `delivery.test.js` |
| `cut_off_server_ends_clients` | `RevocationTest.shouldSendAnAppElsewhereWithASecretThatACutOffServerDoesNotKnow` |
| `java_pushes_wait_on_cut_off_server` | `PushWithoutMajorityTest.shouldBeRefusedWithinTwoSecondsAndNameTheMissingServers` |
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
| `bridge_drops_dated_after_will` | `MessageReaderTest.aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond`, `RestatedReadingsTest.aLaterPushSettlesADisputeBetweenAWillAndAWholeSecond` |
| `bridge_drops_fault_after_backlog` | `MessageReaderTest.aFaultThatIsBarelyLateHoldsAsOfItsArrival` |
| `bridge_held_fault_lets_old_value_win` | `RestatementsTest.aBacklogWithAFaultDoesNotUndoALaterClosure` |
| `bridge_held_uplink_ends_fault` | `RestatedReadingsTest.anEarlierValueThatDoesNotReopenOnlyPutsAClosureInDoubt` |
| `bridge_held_uplink_undoes_later` | `MessageReaderTest.anUplinkThatWasSurelyHeldBackClaimsNoLaterTime` |
| `bridge_refuses_unset_clock_without_offset` | `MessageReaderTest.onlyAnUnsetClockGivesWayToTheNetworksTime` |
| `bridge_repeat_undoes_undated` | `MessageReaderTest.aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond` |
| `bridge_slow_radio_gateway` | `MessageReaderTest.anUplinkThroughASlowClockIsNoOlderThanTheFrameBeforeIt` |
| `bridge_subtracts_age_from_time` | `MessageReaderTest.anAgeIsNotTakenOffTheTimeOfMeasurement` |
| `correction_lost_behind_bare_reopening` | `RestatementOrdersTest.inNoOrderDoesAReopeningHideACorrection` |
| `feed_takes_back_push_of_same_second` | `RestatementOrdersTest.aFeedDoesNotTakeBackAFaultFromTheSecondOfItsReport` |
| `gateway_dates_cached_reply_as_new` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_exceeds_registered_rate` | `RegisteredRateTest.shouldNeverTransmitFasterThanItIsRegisteredFor` |
| `gateway_refuses_whole_chunked_number` | `DeviceRadioTest.aChunkedNumberMayEndTwice` |
| `gateway_takes_uncached_reply_for_hit` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_verifies_cache_hit` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_verifies_hit_after_miss` | `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing` |
| `gateway_verifies_more_hits` | `HeaderAgeTest.whateverIsNoKnownMissCountsAsAHit` |
| `gbfs_correction_counts_as_jump` | `RestatedReadingsTest.aCorrectionIsNoJump` |
| `gbfs_flawed_entry_stops_counts` | `GbfsFeedTest.aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription`, `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount` |
| `gbfs_incomplete_copy_keeps_wrong_count` | `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` |
| `gbfs_older_count_replaces_newer` | `StationReadingsTest.anOlderReportInANewerCopyReplacesNothingAndLeavesADoubtIfItDiffers` |
| `gbfs_passing_refusal_drops_all_stations` | `GbfsFeedTest.aRefusedStationIsTriedAgainBeforeItsInformationRunsOut` |
| `gbfs_reopened_with_refused_count` | `RestatementOrdersTest.aRefusedCountMayOvertakeTheClosureThatItEnds`, `RestatementOrdersTest.aRefusedCountEndsAClosure` |
| `gbfs_restart_keeps_wrong_count` | `GbfsFeedTest.aCorrectionAndAReopeningKeepTheirDatesAfter` |
| `gbfs_two_feeds_share_ids` | `GbfsFeedTest.anIdThatAnotherFeedTakesAfterItWasLookedUpIsLeftAlone` |
| `gbfs_two_wrong_clocks_stop_feed` | `StationReadingsTest.twoWrongClocksDoNotStopAQuietFeed`, `StationReadingsTest.aReportThatWasFarAheadDoesNotTurnFresh` |
| `history_mixes_channel_that_equals_value` | `HistoryMeaningTest.numbersTellQuantitiesApartUnderAKnownName`, `HistoryMeaningTest.numbersThatNameNoQuantityStopNothing` |
| `history_mixes_numbered_quantities` | `HistoryMeaningTest.numbersTellQuantitiesApartUnderAKnownName`, `HistoryMeaningTest.numbersThatNameNoQuantityStopNothing` |
| `history_mixes_under_known_names` | `HistoryMeaningTest.keysTellQuantitiesApartInSingleRowsAndAfterADigit` |
| `history_still_mixes_quantities` | `HistoryMeaningTest.theLastRowsOfTwoFieldsAndTopicsWithASlashAreTwoQuantities` |
| `ogc_time_filter_reads_sensors` | `DoubtedReadingsTest.aSearchForEveryValueReadsNoSensorThoughItMayWait` |
| `push_undoes_later_out_of_service` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue` |
| `reopening_takes_back_own_fault` | `RestatedReadingsTest.aReopeningDoesNotTakeBackTheSensorsOwnFault` |
| `reopening_takes_back_plain_push` | `RestatedReadingsTest.aReopeningDoesNotTakeBackAPlainPushThatArrivedAfterTheClosure` |
| `reopening_that_overtakes_closure_is_lost` | `RestatementOrdersTest.aReopeningWithNoValueMayOvertakeItsClosure` |
| `repeat_undoes_correction` | `RestatedReadingsTest.aRepeatUndoesNoCorrectionFromAClockThatIsAhead` |
| `rounded_copy_blinds_sensor` | `ReadingOrderTest.aStoredSampleAgreesWithAPushOfWhichItIsARoundedCopy` |
| `sibling_bays_learn_nothing` | `PushedReadingsTest.onlyAKindWithTwoStatesTakesABoolean` |
| `sibling_dated_by_gateway_clock` | `PushQueueTest.aClockThatIsAheadOfTheClustersMakesNoReadingFresher` |
| `sibling_dated_by_wrong_server_clock` | `PushDateTest.theReplyToAPushHasTheClustersTimeAndNotTheMachines` |
| `sibling_fault_dated_late` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_fault_in_whole_seconds` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_ignores_fault` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_old_fault_undoes_push` | `SharedReplyTest.aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer` |
| `sibling_takes_false_for_zero` | `SharedReplyTest.onlyAValueThatAReadWouldGiveIsPushed` |
| `siblings_dispute_each_other` | `OwnReadsFirstTest.aValueWaitsForItsSensorsOwnReadAndGoesOnlyIfThatFails` |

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
| `ogc-time-filter-drops-read-sensors` | `FeatureSearchTest.aSearchThatSelectsWaitsForReadingsThatAreBeingSaved`, `FeatureSearchTest.aSelectionIsRefusedIfAReadingIsStillBeingSaved` |
| `route-cut-at-antimeridian` | `SearchBodyTest.legsMeetAtTheAntimeridian` |
| `shape-with-empty-feature` | `SearchBodyTest.anEmptyGeometryIsSkipped` |

## labels

| Script | Test |
|---|---|
| `backlog_erases_flood` | `PushingFleetsTest.lateReadingsEraseNoFlood` |
| `batched_pushes_erase_flood` | `PushingFleetsTest.pushesInBatchesEraseNoFlood` |
| `change_log_inverts_forecast` | `HistoryImportTest.statesThatCouldBeSamplesOrChangesSaveNothingUntilTheOperatorSaysWhich` |
| `corrected_history_keeps_wrong_value` | `ReadingOrderTest.aHistoryGivesWayToItsCorrectionButALaterPushDoesNot` |
| `ended_rise_goes_on` | `PushingFleetsTest.aRiseThatHasEndedIsNotCarriedOn` |
| `exact_push_frees_gauge_stuck_in_rounded_history` | `StuckSensorsTest.whenItsReadingsHaveMoreDecimalsThanItsHistory`, `StuckSensorsTest.whenItsHistoryHasWholeNumbers` |
| `flapping_bay_inverts_neighbours` | `UplinkSchedulesTest.aStateThatFlipsAtASteadyPaceIsNoSampleUnlessItOftenRepeats` |
| `flood_spreads_to_far_city` | `FarCitiesTest.aFloodInOneLeavesTheOtherDry` |
| `heartbeat_log_inverts_forecast` | `RandomLogsTest.theRowsAreReadAsTheyWereRecorded` |
| `lossy_pushes_make_bays_too_sure` | `UplinkSchedulesTest.samplesRepeatAsOftenAsPushesDo` |
| `partial_flood_expects_wild_levels` | `PushingFleetsTest.aFloodThatHalfShowAtOneMomentIsNotCarriedOnAsASteepRise` |
| `resent_log_inverts_forecast` | `RandomLogsTest.aLogThatIsSentAgainAMinuteLaterIsALog` |
| `second_import_frees_stuck_gauge` | `StuckSensorsTest.whenAHistoryOfOneValueIsUploaded` |
| `silent_sensor_never_retried` | `FairTriesTest.aSilentSensorsPauseEndsDespiteRebuildsIfItIsInherited` |
| `slow_gateway_starves_others` | `FairTriesTest.gatewaysShareAFullListOfWantedReads` |
| `slower_night_polls_pass_for_log` | `RandomLogsTest.pollsThatSlowDownInQuietHoursAreSamplesIfPunctualAndNeverALog` |
| `spike_after_flood_moves_all` | `SpikeAfterAFloodTest.aSpikeAsLargeAsTheFloodSwaysNobody` |
| `split_turns_doubt_into_certainty` | `PushingFleetsTest.aCopyGivesTheSameChancesAtAnyMomentOfAFlood` |
| `stuck_gauge_trusted_after_gap` | `StuckSensorsTest.afterAPause` |
| `stuck_gauge_trusted_in_flood` | `StuckSensorsTest.whenItsNeighboursFlood` |
| `stuck_history_ignored` | `StuckSensorsTest.whenItsHistoryComesAfterItsFirstPushes` |
| `wide_flood_rejects_sparse_gauges` | `FarCitiesTest.gaugesThatAreScatteredOverACountryShareItsFlood` |

## limits

| Script | Test |
|---|---|
| `gateway_lists_pass_limit_together` | `GatewayLimitTest.ofListsThatReachSeveralServersAtOnceJustThoseThatFitAreSaved` |
| `grown_watches_stay_blind` | `WatchTest.aWatchWhoseSearchesAreRefusedForLongIsEnded` |
| `other_apps_blind_watches` | `WatchTest.whenOtherAppsWatchesLeaveTooLittleMemorySomeWatchesEndAndTheRestSee` |

## operating

| Script | Test |
|---|---|
| `backup_loses_waiting_push` | `PushesAcrossLivesTest.shouldRestoreAPushThatWasWaitingForARead` |
| `drain_gives_one_zone_half` | `ZonesDuringDrainsTest.noZoneEverHoldsHalfOfAGroup` |
| `earlier_push_wins_after_restore` | `PushesAcrossLivesTest.shouldKnowARepeatFromAClockThatIsAheadAfterARestore` |
| `export_with_marked_id_does_not_import` | `MarkedIdsTest.anExportOfMarkedIdsImportsBack` |
| `former_place_matches_after_restore` | `RegisteredBeforeRestoreTest.anIdThatTheBackupLacksTakesNoSampleFromBeforeItWasRegistered` |
| `healthy_while_copies_are_missing` | `TrueStatusTest.shouldNotBeHealthyUntilAServerThatWasDeadHasItsCopies` |
| `import_dry_run_misses_refusals` | `DryRunOfDevicesTest.theRowsOfADeviceGoInOneRequestHoweverFarApartTheyAre` |
| `loss_blocks_pushes_elsewhere` | `MissingSensorsTest.aLossHoldsUpNoPushElsewhere` |
| `loss_refuses_silent_and_stuck` | `ListsDuringRestoreTest.theSensorsThatAreThereAreListedWithAWarning` |
| `old_out_of_service_wins_after_recovery` | `ReadingOrderTest.aRecoveryLetsNoOlderOutOfServiceUndoARead` |
| `old_pushes_win_after_import_and_restore` | `PushesAcrossLivesTest.shouldKeepTheOrderOfASensorThatWasImportedBeforeTheRestore` |
| `own_restore_pauses_sensor_registered_again` | `RegisteredBeforeRestoreTest.aClustersOwnBackupDoesNotPassOnWhatAnEarlierRestoreFilledIn` |
| `removed_sensor_stays_missing` | `BackupCoverageTest.shouldNotWaitForSensorsThatMovedIntoTheLostShardAndWereRemoved` |
| `repeated_removal_refused_during_loss` | `MissingSensorsTest.aRemovalElsewhereCanBeRepeated` |
| `restore_claims_to_cover_later_sensor` | `BackupCoverageTest.shouldNotTrustTheMarkInMetadataThatWasForced` |
| `restore_drops_push_after_out_of_service` | `PushesAcrossLivesTest.shouldTakeALateValueThatFollowsAnOutOfServiceFromBeforeARestore` |
| `restore_forgets_held_shares` | `PastHourOfADeviceTest.outlastsARestoreThatKnowsNothingOfTheSensorsThatSpentIt`, `PastHourOfADeviceTest.isInDoubtForASensorThatWasRegisteredBeforeTheRestore` |
| `restore_resets_versions` | `SuccessiveClustersTest.noVersionIsGivenOutTwice`, `SuccessiveClustersTest.sensorsThatWereRegisteredBeforeTheRestoreLeapOnce` |
| `restore_wipes_reading_after_small_moves` | `RestoreBesideSensorsTest.shouldKeepTheReadingOfASensorWhosePlaceOnlyWobbled` |
| `restored_sensor_takes_other_kinds_push` | `PushesAcrossLivesTest.shouldTakeNoPushFromWhereARestoredIdWasBeforeItsRemoval` |
| `seq_falls_after_second_restore` | `SuccessiveClustersTest.seqRisesThoughGatewaysWereResumedInManyRequests` |
| `shared_certificate_takes_anothers_name` | `RotationTest.aServerOnTheSharedCertificateTakesItsOwnAndNotAnothers` |
| `spare_reads_after_second_restore` | `SpareClusterTest.aRestorePausesThatGatewayUntilTheOldClusterHasStopped` |
| `tested_spare_lowers_versions` | `SuccessiveClustersTest.aSpareThatTestedTheBackupTakesOverAboveALaterCluster` |

## record

| Script | Test |
|---|---|
| `gateway_over_registered_rate` | `RegisteredRateTest.shouldNeverTransmitFasterThanItIsRegisteredFor` |
| `older_push_returns_after_reregistering` | `PushesAcrossLivesTest.shouldNotTakeAnOlderPushAfterARemoval` |
| `push_blinds_whole_car_park` | `TouchedPlacesTest.aPushPutsNoOtherSensorAtItsPlaceInDoubt` |
| `sample_survives_steps_out_and_back` | `ReadingOrderTest.nothingFollowsASensorThatStepsOutAndBackPastItsStart` |

## recovery

| Script | Test |
|---|---|
| `advised_recovery_wipes_real_cluster` | `RivalHistoriesTest.shouldKeepItsDataWhenTheServersThatItWroteOffAreRecoveredToo` |
| `bad_command_lines_exit_1` | `ExitCodesTest.aCommandLineThatCannotBeUnderstoodExitsWithTwo` |
| `deleted_kind_keeps_replicas` | `DeletedKindTest.shouldDeleteItsReplicasOnServersThatStartedApart` |
| `empty_server_joins_void_history` | `RivalHistoriesTest.shouldKeepAnEmptyServerFromAVoidRecoveryAmongItsSeeds` |
| `history_cannot_reopen_station` | `ReadingOrderTest.onlyALaterHistoryReopensAStation` |
| `import_before_restore_resets_budgets` | `MissingSensorsTest.anImportBeforeTheRestoreErasesNothing` |
| `incomplete_count_has_sensors_twice` | `StaleCopyTest.everySortOfAnswerHasTheSensorOnceAtItsNewPlace` |
| `listing_hides_missing_sensors` | `PartialBackupTest.aListingAndALookUpSayThatTheyAreIncomplete`, `MissingSensorsTest.requestsForAMissingSensorSaySoUntilItIsGivenUp` |
| `lost_servers_stop_advised_recovery` | `RivalHistoriesTest.shouldGiveWayToARecoveryByCredentialsThoughItsSurvivorHadMissedANewToken` |
| `new_server_stops_recovered_cluster` | `RivalHistoriesTest.shouldGiveWayToARecoveryByCredentialsThoughItsSurvivorHadMissedANewToken` |
| `pushes_too_young_after_step_back` | `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime` |
| `recovery_drops_push_after_out_of_service` | `ReadingOrderTest.aLateValueFollowsAnOutOfServiceAcrossARestoreOrRecovery` |
| `removed_history_blocks_corrected_one` | `ReadingOrderTest.aHistoryThatWasRemovedWithItsSensorGivesWayToACorrectedOne`, `ReadingOrderTest.aHistoryGivesWayToItsCorrectionButALaterPushDoesNot` |
| `renewed_secret_returns_from_older_backup` | `ReplacementTest.aSecretThatWasRenewedUnderANameWhichTheBackupLacksStaysEnded` |
| `replaced_token_forces_recovery` | `TokenReplacedInRecoveryTest.shouldForceNothingOnceTheCallersTokenIsReplaced` |
| `replaced_token_returns_with_restore` | `ReplacementTest.noTokenOrPushKeyOfTheOldClusterIsEverTakenAgain` |
| `replaced_token_saves_late` | `IntentOfReplacedTokenTest.aRemovalThatWasHalfDoneChangesNothingAfterItsTokensReplacement`, `ReplacedTokenTest.aReplacementIsNotAcknowledgedWhileAPartitionOfTheDirectoryCouldStillSaveAnOldWrite` |
| `replaced_token_saves_models` | `ModelOnItsWayTest.nothingIsSavedAfterTheReplacementIsAcknowledged` |
| `replaced_token_takes_cluster` | `RivalHistoriesTest.shouldKeepItsDataWhenAServerIsRecoveredWithATokenThatWasReplaced` |
| `restart_takes_outvoted_clock` | `MinorityOfWrongClocksTest.shouldNeverGoByAnOutvotedClockWhicheverServersDieOrRestart` |
| `restore_keeps_older_kind_model` | `LearntKindBackupTest.aRestoreSaysThatItLeftOutAKindsModel` |
| `retire_cuts_off_shared_certificates` | `ExitCodesTest.retiringAnAuthorityFailsWhileARoleHasOnlyItsSharedCertificate` |
| `revoked_secret_returns_under_other_name` | `RestoreAccessTest.aKeyThatWasRevokedBeforeItsRestoreStaysRevokedUnderEveryName` |
| `slow_clocks_win_beside_dead_servers` | `MinorityOfWrongClocksTest.shouldKeepTheTimeOfFourOfSevenLongAfterTwoOfThemHaveDied` |
| `slow_disk_blocks_drain` | `SlowDiskTest.anotherVoterIsDrained`, `SlowDiskTest.theLeaderIsDrained` |
| `slow_server_drops_push_after_move` | `MoveUnderSmallErrorTest.shouldTakeExactlyThePushesFromAfterTheMoveThroughAnyServers` |
| `stale_founder_gains_server` | `LoneStartTest.shouldPassNothingOfItsOwnHistoryToANewServer`, `LoneStartTest.shouldCallNothingCompleteOnceItHasGrownAgainAndMeetsTheOthers` |
| `status_revives_finished_restore` | `TrueStatusTest.shouldNotCallARestoreUnfinishedThatEndedJustBeforeAPowerCut` |
| `step_back_missed_between_leaders` | `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime`, `ClocksPutRightTest.shouldDropTheDatesOfOneStepOnlyOnce` |
| `wiped_server_joins_earlier_cluster` | `EarlierClusterTest.shouldNotLetAWipedServerJoinTheEarlierClusterWhileNoSeedHasData`, `EarlierClusterTest.shouldGoWithMostOfItsSeedsIfOneIsBackOnAFolderOfTheEarlierCluster` |
| `write_during_recovery_passes_missing` | `WriteIntoReplacedShardTest.shouldRefuseToRemoveALostSensorAtEveryMomentOfTheRecovery` |

## replication

| Script | Test |
|---|---|
| `damaged_last_block_loses_write` | `DamagedLogEndTest.twoOfFiveWaitForTheOnlySoundCopyOfAWrite` |
| `damaged_server_file_lowers_version` | `RollingUpgradeTest.shouldKeepALoneServersVersionThoughItsFileIsLostAtOnce` |
| `deleted_kind_leaves_split` | `DeletedKindTest.shouldLeaveNoHalfOfASplitThatBeginsAtAnyStepOfItsDeletion`, `DeletedKindTest.shouldClearAwayTheHalfOfASplitThatAnOlderReleaseLeft` |
| `minority_of_clocks_wins` | `ClocksPutRightTest.shouldGoByTheTimeOfMostServersThoughThreeShareAWrongOne` |
| `old_copy_ignores_readded_seeds` | `RivalHistoriesTest.shouldNotGoOnFromASurvivorsCopyWhoseSeedsWereRemovedAndAddedAgain` |
| `old_copy_over_folder_halts` | `DamagedLogEndTest.anOldCopyOfASegmentBeforeANewerOneIsDamage` |
| `old_founder_trusts_empty_seed` | `FoundersOldDiskTest.shouldNotTakeAnEmptySeedsAnswerAsLeaveToGoOn` |
| `old_founder_without_map_cache` | `FoundersOldDiskTest.shouldGiveNoneFromACopyThatLacksTheCachedMetadata` |
| `one_fast_clock_undates_shards` | `ClocksPutRightTest.shouldKeepAllEvidenceWhenOneOfThreeBootsAheadAfterAPowerCut` |
| `slow_disk_beside_dead_server` | `SlowDiskLeadersTest.shouldMoveNoLeadWhoseElectionNeedsASlowDisk`, `SlowDiskLeadersTest.shouldKeepEachLeaderWhileTheDeadServerIsDropped` |
| `slow_disk_blocks_repairs` | `RepairBesideSlowDiskTest.shouldReplaceADeadCopyOfAShardThatTakesPushes` |

## searches

| Script | Test |
|---|---|
| `estimate_goes_by_old_max_age` | `RegistryTest.shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt` |
| `fresh_cursor_expires` | `SlowListingTest.eachLinkLastsFiveMinutesEvenInShardsAndReplicasThatHaveServedNoPage` |
| `interval_misses_value` | `IntervalTest.forACountOfEightDigits`, `IntervalTest.forASteadyValueOfSevenDigits` |
| `later_page_forgets_changed_sensor` | `LaterPageLabelsTest.sensorsThatChangedButStayedInPlaceHaveTheirCurrentLabels` |
| `route_incomplete_beside_moves` | `QuickMovesTest.aSensorThatLeavesALongRouteIsMissedOnlyIfItJoinsItElsewhere` |
| `route_second_pass_counts` | `DrawnShapesTest.theFirstPassCountsThoughTheWayBackHasOtherPoints` |
| `top_in_box_out_of_order` | `WritesDuringTopTest.aMatchThatBecomesLessLikelyLosesItsRank` |
| `top_prefers_farther_unchecked` | `LateMatchesTest.aLateMatchDoesNotGiveWayToOneThatIsNotVerifiedEither` |
| `top_skips_nearest_when_allowance_spent` | `BruteForceTest.soDoesTopBesidePushesSplitsSlowRepliesAndSpentAllowances` |
| `top_skips_verified_after_split` | `BruteForceTest.soDoesTopBesidePushesSplitsSlowRepliesAndSpentAllowances` |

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
| `restart_after_small_step_blinds_sensors` | `PushesUnderSmallErrorsTest.shouldKeepAPushThroughARestartAfterOnlyASmallStepBack` |
| `second_value_not_refused` | `ReadingOrderTest.aSecondValueForOneTimeIsRefusedThoughItsClockIsAhead` |
| `slow_gateway_blinds_stored_samples` | `GatewayAsWitnessTest.shouldTakeAStoredSampleAfterAPushThoughAllGatewaysAreBehind` |
| `slow_server_dates_move_ahead_after_pause` | `MoveUnderSmallErrorTest.shouldNotDateAMoveAheadByTheDelayOfOthersAnswers` |
| `small_step_blinds_pushed_sensors` | `PushesUnderSmallErrorsTest.shouldKeepAPushThroughOnlyASmallStepBack`, `ReadingOrderTest.aRepeatGivesAPushItsDateBackUnlessThatWasInTheFutureAfterTheStep` |
| `small_step_keeps_outdated_push` | `PushesUnderSmallErrorsTest.shouldDoubtAPushAgainstOneThatASmallStepBackMayHaveDatedEarlier` |
| `smaller_dock_loses_waiting_push` | `ReadingOrderTest.aWaitingPushOutlastsAReadingThatTurnsImpossible` |
| `step_while_down_keeps_outdated_push` | `ReadingOrderTest.aPushFromAroundASmallStepCastsDoubtOnlyUntilSomethingLaterIsKnown`, `ReadingOrderTest.aSmallStepThatIsFoundLongAfterItStillCastsDoubtOnAPushFromAroundIt` |
| `stored_sample_read_twice` | `RestAfterAnAnswerTest.thatBroughtAStoredSample` |
| `verified_against_later_push` | `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`, `PushesTest.oneFromAfterTheAnswerWasHeardKeepsThatFromVerifyingAndIsShownAtOnce` |
