# The state of every reported bug

The bug round began at 0.4.0 (d043e59c) with 138 known bugs (K), 64 weakened promises (W) and the finds of outside checks.
Each is **mended**, **open**, **not reproduced** or **no bug**. One that is mended in part is open. "Not yet tried" means that nobody has tried to mend it in this round, though an earlier fix may have fallen short.
States come from the menders' reports and the entries in `bugs/`. The [README](../../README.md#known-issues) has a line for each open one, but many have no expected failure yet.

Of 518 items: 284 mended, 28 no bug, 3 not reproduced, 126 open, 77 open (not yet tried).

## Finds of the outside checks

Each is named by its check and its script. Those of `page` and `unscripted` have no script. The checks `record`, `connectors`, `tools`, `ledger`, `upgrades`, `runtimes`, `tally`, `manual`, `blind`, `books`, `newcomer`, `figures`, `outlets`, `keeper` and `fix-*` ran during the round.

| Find | State | Test, or what is left |
|---|---|---|
| `collector/java_lock_is_a_wait` | mended | `Kinds.AMonitorIsALockThoughItsWaitersWordWasOnceAnothers`. [Entry](../bugs/slicer/java-word-of-an-ended-thread.md) |
| `collector/kernel_only_sends_generated_names` | mended | `Gate.*`. [Entry](../bugs/collector/data-in-service-names.md) |
| `collector/lock_keeps_a_dead_locks_name` | mended | `LockNamer.*`. [Entry](../bugs/collector/lock-keeps-freed-locks-name.md) |
| `collector/refused_collector_stops_the_seal` | mended | `Losses.ARefusedCollectorFinishesTheStreamsThatItFound`. [Entry](../bugs/shipping/refused-collector-leaves-a-stream-open.md) |
| `collector/reloaded_library_keeps_old_names` | mended | `test_a_library_that_is_loaded_again_after_a_deploy_has_its_new_names`. [Entry](../bugs/collector/names-of-other-code.md) |
| `collector/second_code_segment` | mended | `test_each_segment_of_code_has_its_own_functions`. [Entry](../bugs/collector/names-of-other-code.md) |
| `collector/service_names_leak` | mended | `Gate.*`. [Entry](../bugs/collector/data-in-service-names.md) |
| `collector/services_share_a_tier` | mended | `Units.WithOrdinaryNamesKeepThem`. [Entry](../bugs/collector/unlike-services-one-tier.md) |
| `collector/signal_is_swallowed` | mended | `SignalRelay.PassesOnWhatTheCommandGotOnlyFromAnotherSender`. [Entry](../bugs/collector/workers-signal-swallows-ours.md) |
| `collector/task_after_its_reply` | open | No proof is wrong, and its script passes. The next request still gets the call, now as `ambiguous`: 0, 0 and 1 of 150 were `complete`. `LeftOnALoop.ACallBetweenTwoTimersMayBeAnEarlierRequests`. The rest has no expected failure |
| `collector/task_limit_ends_the_collector` | mended | `test_a_collector_that_can_start_no_thread_still_names_functions`. [Entry](../bugs/collector/task-limit-ends-collector.md) |
| `collector/terminated_replay_counts_twice` | mended | `test_a_stopped_replay_goes_on_and_counts_once`. [Entry](../bugs/shipping/stopped-replay-counts-twice.md) |
| `collector/unmount_fails_after_a_stop` | open | Its script passes. A probe holds its file's mount until it is removed, and no further fix was tried: `test_a_volume_is_free_once_its_probed_process_has_ended`. [Entry](../bugs/collector/unmount-is-busy.md) |
| `core/deleted_not_thinned` | mended | `Thinning.ComesBeforeDeletingWhateverTheSizeOfGraphs`. [Entry](../bugs/cluster/deleted-not-thinned.md) |
| `core/failed_deletes_leak_disk` | mended | `Retention.AFolderThatRefusesChangesForAWhileCostsNoResultAndNoRoom`. [Entry](../bugs/cluster/failed-deletes-leak-disk.md) |
| `core/repair_lacks_linkers` | mended | `Progress.ARepairKeepsTheLinkersThatLateHostsNeed`. [Entry](../bugs/join/repair-lacks-linkers.md) |
| `core/seal_stops_for_good` | mended | `Progress.HostsThatAFullDiskHoldsBackAreNotWaitedFor`. [Entry](../bugs/cluster/seal-waits-for-hosts-that-wait-for-it.md) |
| `core/slow_disk_holds_all` | mended | `BadDisks.OneThatKeepsStallingHoldsUpNoResults`. [Entry](../bugs/cluster/slow-disk-holds-all.md) |
| `core/zone_said_safe` | mended | `Safety.WhatIsCalledSafeCanBeDestroyedAtThatMoment`. [Entry](../bugs/cluster/zone-said-safe.md) |
| `graphs/asyncio_descriptor_reused` | mended | `test_only_the_task_that_serves_an_open_connection_is_proof`. [Entry](../bugs/collector/asyncio-names-a-later-request.md) |
| `graphs/file_lock_holder` | mended | `Holders.AThreadThatFoundAFileLockFreeIsNotBlamedForTheTimeBefore`. [Entry](../bugs/slicer/file-lock-before-its-holder.md) |
| `graphs/go_queue_complete` | mended | By a doubt, which 70 to 80% of its requests now have. `Tasks.ARequestWhoseJobMayHaveBeenQueuedIsInDoubt`. [Entry](../bugs/slicer/left-over-work.md) |
| `graphs/jaeger_header` | mended | `Http1.NotesEveryKindOfTraceId`. [Entry](../bugs/collector/jaeger-header.md) |
| `graphs/long_reply_head` | mended | `test_a_reply_with_a_long_head_keeps_its_frames`. [Entry](../bugs/collector/long-reply-head.md) |
| `graphs/mariadb_conflict` | mended | `Mysql.AConflictWithAnotherTransactionIsAFailure`. [Entry](../bugs/collector/mariadb-conflict-is-no-failure.md) |
| `graphs/mongo_compressed` | mended | `Mongo.ACompressedMessageIsReadLikeAnother`. [Entry](../bugs/collector/mongo-compressed.md) |
| `graphs/mysql_load_data` | mended | `Mysql.EveryReplyEndsWithItsLastByteHoweverItIsCutOrPacked`. [Entry](../bugs/collector/mysql-reply-ends-at-a-pause.md) |
| `graphs/mysql_reply_pauses` | open | Inside unread TLS, a pause no longer ends the reply, in a unit test only: `Lifetime.OrAfterAWaitOfAThreadThatStaysWithItsClient`. A login there still counts; no expected failure. [Entry](../bugs/collector/mysql-reply-ends-at-a-pause.md) |
| `graphs/mysql_value_leaks` | mended | `Shape.HasNoValueOfAValidStatementWhateverTheSetting`. [Entry](../bugs/collector/value-in-a-valid-statement.md) |
| `graphs/php_page_pauses` | mended | `Lifetime.AReplyWithNoFramesGoesOnAfterALongCall`. [Entry](../bugs/slicer/page-pauses-for-a-query.md) |
| `graphs/pings_count` | mended | `Postgres.AnEmptyQueryIsAPing`. [Entry](../bugs/collector/pings-count.md) |
| `graphs/postgres_error_in_pipeline` | mended | `Postgres.WhatIsSkippedAfterAnErrorIsOwedNoReply`. [Entry](../bugs/collector/postgres-skips-to-sync.md) |
| `graphs/redis_resp3_unsubscribe` | mended | `Redis.AnUnsubscribeIsOwedNoReply`. [Entry](../bugs/collector/redis-unsubscribe-owes-a-reply.md) |
| `graphs/set_statement` | mended | `Shape.AStatementWithLimitsIsThatStatement`. [Entry](../bugs/collector/statement-ids-used-up.md) |
| `graphs/task_outlives_its_wait` | mended | None wrong in the last two runs; 35 to 40% have a doubt. Its control had 2 of 1,192, which is K24. `LeftOnAThread.AFurtherCallMayBeAnybodys`. [Entry](../bugs/slicer/left-over-work.md) |
| `graphs/thread_after_reply` | mended | None wrong in three runs. `LeftOnAThread.AllCallsOfAThreadThatEndsWithItsJobAreItsStarters`. [Entry](../bugs/slicer/left-over-work.md) |
| `graphs/timed_out_callee_lost` | mended | `Callee.ThatIsSlowIsToldOfInEachWindowUntilItIsFiled`. [Entry](../bugs/slicer/timed-out-callee-lost.md) |
| `graphs/uuid_lists` | mended | `Shape.AListOfCastsOrCallsIsTheSameAtAnyLength`. [Entry](../bugs/collector/statement-ids-used-up.md) |
| `history/late_callee_turns_external` | mended | `Origins.AHostThatIsAwayForLongerThanTheHorizonIsStillTraced`. [Entry](../bugs/join/absent-callee-turns-external.md) |
| `history/short_list_has_no_note` | mended | `Notes.EveryAnswerAboutATimeThatHasEndedSaysIfItLacksAHost`. [Entry](../bugs/answers/short-list-had-no-note.md) |
| `operator/deep_audit_false_alarm` | mended | `DeepAuditTest.SaysThatBatchesWentWithADiskThoughTheirHostHasOthers`. [Entry](../bugs/cluster/deep-audit-false-alarm.md) |
| `operator/lost_events_stay_open` | mended | `Audit.CountsAsLostWithTheDisksAllThatIsInNoResult`. [Entry](../bugs/cluster/lost-events-stay-open.md) |
| `operator/newer_collector_drops` | mended | `Shipping.WhatAStitcherCannotReadWaitsForItsUpgrade`. [Entry](../bugs/shipping/refused-batches-deleted.md) |
| `operator/newer_collector_is_late` | open | Its script passes, since answers name the host. The events are still `late`: stitchers of 0.2.0 sealed them out, and only code for those programs could stop that. No expected failure |
| `operator/old_enrol_outlives_rotation` | mended | `test_a_host_goes_from_the_shared_certificate_to_its_own_and_on_to_a_new_set`. [Entry](../bugs/product/old-enrol-outlives-rotation.md) |
| `operator/own_hosts_authority` | mended | `Certificates.TheHostsAuthorityMayHaveAnyKindOfKeyAndItsFileOnlyThat`. [Entry](../bugs/product/certificates-as-people-keep-them.md) |
| `operator/restore_listed_for_good` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/restore_of_old_copy_unreported` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/restore_unreported` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/revoke_forgotten` | mended | `Gate.RefusesOneThatAnotherClusterSigned`. [Entry](../bugs/product/revocation-forgotten.md) |
| `operator/rotation_breaks_on_last_line` | mended | `Certificates.EachStepOfAReplacementWorksWithFilesAsPeopleKeepThem`. [Entry](../bugs/product/certificates-as-people-keep-them.md) |
| `readers/dead_callee_counts_no_failures` | mended | `Services.CallsToADeadServerStayWithItsTier`. [Entry](../bugs/answers/dead-callee-lost-its-tier.md) |
| `readers/failed_share_is_inflated` | mended | `Services.ASharePrintedIsOfAllCalls`. [Entry](../bugs/answers/failed-share-of-seen-calls.md) |
| `readers/many_endpoints_lose_counts` | mended | `Services.CountEachOfThousandsOfEndpointsExactly`. [Entry](../bugs/answers/many-endpoints-lost-counts.md) |
| `readers/otlp_cuts_its_range` | mended | `Export.WaitsForTheRestOfItsRangeAfterTheLastStreamHasEnded`. [Entry](../bugs/answers/export-cut-while-draining.md) |
| `readers/otlp_gives_up_early` | mended | `test_a_receiver_that_fails_is_tried_until_patience_ends`. [Entry](../bugs/answers/export-gave-up-early.md) |
| `readers/otlp_restart_loses_spans` | mended | `Export.FollowersThatAreStoppedAtRandomSendEveryWindowBetweenThem`. [Entry](../bugs/answers/follower-forgot-its-place.md) |
| `readers/past_outage_unlisted` | mended | `Outages.*`. [Entry](../bugs/answers/outages-were-no-periods.md) |
| `readers/peers_hide_expiry` | mended | `Notes.AComparisonWithPeersIsOfTheTimeThatStillHasGraphs`. [Entry](../bugs/answers/peers-hid-expiry.md) |
| `readers/peers_refuse_endpoint` | mended | `Joined.PeersAreComparedByTheirOwnEndpointOrThatOfTheirRequests`. [Entry](../bugs/answers/peers-refused-both-endpoints.md) |
| `readers/saved_other_incident` | mended | `Incidents.EachThatIsListedOpensAsItself`. [Entry](../bugs/answers/incident-opened-as-another.md) |
| `readers/time_of_day_after_relative` | mended | `TypedRange.SoIsOneThatEndsARelativeRange`. [Entry](../bugs/answers/time-of-day-after-a-relative-start.md) |
| `readers/timeouts_do_not_fail` | mended | `Services.ARequestWhoseClientGaveUpHasFailedInEverySum`. [Entry](../bugs/answers/time-outs-did-not-fail.md) |
| `stress/late_hosts_starve_finals` | mended | `Progress.ARepairKeepsTheLinkersThatLateHostsNeed`. [Entry](../bugs/join/repair-lacks-linkers.md) |
| `stress/overflow_deletes_history` | mended | `Retention.AHeapThatOverflowsCostsNoResult`. [Entry](../bugs/cluster/overflow-deletes-history.md) |
| `verdicts/cancelled_siblings` | mended | `Culprit.IsNoSiblingThatWasCancelled`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `verdicts/cancelled_siblings_go` | mended | `Culprit.IsNoSiblingThatWasCancelled`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `verdicts/error_tracker_blamed` | mended | `Culprit.IsNotWhomFailuresAreReportedTo`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `verdicts/hang_hides_rise` | mended | `Overlaps.OrBesideAHang`. [Entry](../bugs/answers/second-rise-was-dropped.md) |
| `verdicts/later_tier_dies` | mended | `Outages.ComeBeforeARiseAtAnotherTier`. [Entry](../bugs/answers/lesser-news-led.md) |
| `verdicts/log_queue_full` | mended | `MoreCalls.AreNoneIfAsManyWereOnlyLinkedToNoRequest`. [Entry](../bugs/answers/more-calls-that-were-not.md) |
| `verdicts/mended_culprit` | mended | `Overlaps.ACulpritThatIsMendedGivesWayToTheNext`. [Entry](../bugs/answers/mended-culprit-was-named.md) |
| `verdicts/outage_hides_outage` | mended | `Overlaps.FailuresAreToldBesideOthersWithAnotherCulprit`. [Entry](../bugs/answers/failures-hid-failures.md) |
| `verdicts/outage_is_forgotten` | mended | `Outages.*`. [Entry](../bugs/answers/outages-were-no-periods.md) |
| `verdicts/quick_call_blamed` | mended | `MoreCalls.AreNoCauseIfTheyAreQuickAndTheUsualOneGotSlow`. [Entry](../bugs/answers/more-calls-that-were-not.md) |
| `verdicts/quick_traffic_falls` | mended | `Mix.AnEndpointThatFellIsNamed`. [Entry](../bugs/answers/less-traffic-was-an-incident.md) |
| `verdicts/recovery_from_refusals` | mended | `Outages.OfRefusalsAreNoBaseline`. [Entry](../bugs/answers/recovery-from-refusals.md) |
| `verdicts/refusals_hide_outage` | mended | `Overlaps.FailuresAreToldBesideOthersWithAnotherCulprit`. [Entry](../bugs/answers/failures-hid-failures.md) |
| `verdicts/retries_weigh_failures` | mended | `Culprit.HasItsShareOfRequestsHoweverOftenEachIsTried`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `verdicts/route_removed` | mended | `Culprit.MayAnswerNotFoundIfThatIsNew`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `verdicts/scanner_at_night` | mended | `Mix.LessGoodTrafficMakesNoFailures`. [Entry](../bugs/answers/less-traffic-was-an-incident.md) |
| `verdicts/second_outage` | mended | `Outages.*`. [Entry](../bugs/answers/outages-were-no-periods.md) |
| `verdicts/sixth_endpoint` | mended | `Overlaps.ARiseIsToldBesideAnyNumberOfSlowEndpoints`. [Entry](../bugs/answers/second-rise-was-dropped.md) |
| `verdicts/slower_by_half` | mended | `Mix.NoEndpointIsSlowerIsSaidOnlyIfSo`. [Entry](../bugs/answers/two-false-clauses.md) |
| `verdicts/small_entry_triples` | mended | `Overlaps.OrAtAnEntryTierWithFewOfTheRequests`. [Entry](../bugs/answers/small-entry-was-calm.md) |
| `verdicts/timeout_shortened` | mended | `Culprit.OfTimeOutsIsTheCalleeOnlyIfItGotSlower`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `verdicts/wrong_refusal_code` | mended | `Failures.HaveTheCodeThatIsNew`. [Entry](../bugs/answers/two-false-clauses.md) |
| `record/first_request_after_a_gap` | mended | `Layer.TheFirstExchangeAfterAHoleHasItsFrames`. [Entry](../bugs/collector/first-request-after-a-gap.md) |
| `record/gaps_move_calls` | mended | By the earlier fix. The unchanged script passed once with its trigger (0 of 3,379) and once without. It pairs by wall time, and has failed on a busier machine. [Entry](../bugs/slicer/unseen-request-gives-calls-away.md) |
| `record/namesake_hides_absence` | mended | `Absences.AreNotEndedByAnotherCollectorOfTheSameName`. [Entry](../bugs/cluster/namesake-hides-an-absence.md) |
| `record/older_request_gives_calls_away` | mended | `Echo.ATargetNamesNoRequestOfAnotherTrace`. [Entry](../bugs/slicer/unseen-request-gives-calls-away.md) |
| `record/overflow_drops_earlier_statuses` | mended | `Holes.CostNothingOfWhatCameBefore`. [Entry](../bugs/collector/overflow-drops-earlier-statuses.md) |
| `record/reply_in_a_gap_hangs` | open | The 45 s request was not reproduced in two runs before a fix and three after. A likely cause is fixed: `Gaps.NorDoesItGoOnBecauseAnotherUsesTheConnectionOfItsCall`. [Entry](../bugs/slicer/reply-in-a-gap-hangs.md). `verdicts/reply_in_a_gap_hangs` |
| `connectors/dead_database_behind_pooler` | mended | `Pooler.ThatFailsRequestsBetweenItsTriesNamesTheServerUntilItConnects`, while the graphs are kept. [Entry](../bugs/slicer/behind-a-pooler.md) |
| `connectors/escaped_tier_silences_alerts` | mended | `Filters.TakeANameAsItIsShown`. [Entry](../bugs/answers/escaped-name-was-unknown.md) |
| `connectors/other_tiers_failures_alert` | mended | `Overlaps.AnotherTiersFailuresAreNoPartOfARise`. [Entry](../bugs/answers/another-tiers-failures-fired-an-alert.md) |
| `connectors/otlp_redirects` | mended | `test_a_relative_redirect_leads_where_it_would_in_a_browser`. [Entry](../bugs/answers/relative-redirects.md) |
| `connectors/otlp_tls_reply_resent` | mended | `test_only_a_receivers_own_reply_counts_as_delivery[a long head]`. [Entry](../bugs/answers/export-resent-what-was-taken.md) |
| `connectors/pool_timeout_is_a_sleep` | mended | `Pooler.ThatGivesUpOnAFullPoolHasNotSlept`. [Entry](../bugs/slicer/behind-a-pooler.md) |
| `connectors/pooler_pause_blames_database` | mended | `Pool.ThatHadNoConnectionWasNotFull`. [Entry](../bugs/slicer/behind-a-pooler.md) |
| `connectors/restart_counts_old_requests` | mended | `Counters.LeaveOutWhatEndedBeforeTheirStart`. [Entry](../bugs/answers/restart-counts-old-requests.md) |
| `connectors/retired_loss_has_no_alert` | mended | tests/alerts_test.yml. [Entry](../bugs/answers/retired-loss-has-no-alert.md) |
| `connectors/slow_again_is_calm` | mended | `Stalls.OfAFewClientsLastThoughTheirFirstRequestsFinish`. [Entry](../bugs/answers/slow-again-was-calm.md) |
| `connectors/time_of_day_after_clock_change` | mended | `TypedRange.ATimeWithNoZoneIsTheTypists`. [Entry](../bugs/answers/time-of-day-after-a-change-of-clocks.md) |
| `connectors/trace_arrow_has_no_slice` | mended | `test_every_arrow_of_a_trace_starts_in_a_slice`. [Entry](../bugs/answers/arrow-with-no-slice.md) |
| `tools/collector_keeps_a_wrong_pod` | mended | `Network.FollowsANameWhoseOldAddressStillAnswers`. [Entry](../bugs/cluster/connection-outlives-its-name.md) |
| `tools/drained_unit_joins_again` | mended | tests/guest/test_units.py. [Entry](../bugs/product/drained-unit-joins-again.md) |
| `tools/full_spool_loses_silently` | mended | `Spool.CountsWhatIsLostOnADiskThatCanMakeNoFile`. [Entry](../bugs/shipping/no-file-for-the-count.md) |
| `tools/hung_spool_at_start` | mended | `Losses.NoneComesOfASpoolThatHangsFromTheStart`. [Entry](../bugs/shipping/hung-spool-stops-tracing.md) |
| `tools/hung_spool_stops_tracing` | mended | `Book.DoesNotWaitForADiskThatHangs`. [Entry](../bugs/shipping/hung-spool-stops-tracing.md) |
| `tools/or_keep_keeps_a_useless_certificate` | mended | `test_only_a_certificate_of_this_host_and_set_is_kept`. [Entry](../bugs/product/or-keep-keeps-a-useless-certificate.md) |
| `tools/pod_takes_anothers_ip` | mended | `Network.FollowsANameWhoseOldAddressStillAnswers`. [Entry](../bugs/cluster/connection-outlives-its-name.md) |
| `tools/restore_without_birth_times` | mended | `Identity.ACopyIsToldWithNoBirthTimesToo`. [Entry](../bugs/cluster/restore-without-birth-times.md) |
| `tools/zones_roll_together` | open (not yet tried) | Kubernetes orders no updates across StatefulSets, so a fix needs a hook with rights or a controller. Collectors spool meanwhile. `clusters/zones_roll_together` |
| `page/incidents_view_frozen` | mended | `test_every_view_refreshes`. [Entry](../bugs/page/views-that-never-refreshed.md) |
| `page/link_keeps_settings` | mended | `test_an_incident_opens_with_none_of_the_last_views_settings`. [Entry](../bugs/page/settings-leaked-between-views.md) |
| `page/ended_incident_loses_end` | mended | `Incidents.EachThatIsListedOpensAsItself`. [Entry](../bugs/answers/incident-opened-as-another.md) |
| `page/report_has_other_times` | mended | `Incidents.EachThatIsListedOpensAsItself`. [Entry](../bugs/answers/incident-opened-as-another.md) |
| `page/refused_differs` | mended | `test_services_have_the_commands_shares`. [Entry](../bugs/answers/failed-share-of-seen-calls.md) |
| `page/hidden_percentile` | mended | `test_the_list_of_incidents_shows_its_filters`. [Entry](../bugs/page/settings-leaked-between-views.md) |
| `page/hang_worse_in_incidents` | mended | `test_a_hang_is_listed_with_the_cause_that_why_gives`. [Entry](../bugs/answers/incident-opened-as-another.md) |
| `page/unknown_entry` | mended | `test_the_list_of_incidents_shows_its_filters`. [Entry](../bugs/page/settings-leaked-between-views.md) |
| `page/profile_drops_tier` | mended | `test_a_profile_of_a_tier_has_no_baseline`. [Entry](../bugs/page/settings-leaked-between-views.md) |
| `page/flame_graph_without_baseline` | mended | `test_a_profile_of_a_tier_has_no_baseline`. [Entry](../bugs/page/settings-leaked-between-views.md) |
| `page/announced_twice` | mended | No test is named for it |
| `page/baseline_drops_end` | mended | `test_an_ended_incident_keeps_its_times_with_another_baseline`, `Why.DatesNoRiseByWhereItsSearchBegan`. Under a filter by tier or host, the range stays but has no times. [Entry](../bugs/page/baseline-drops-end.md) |
| `unscripted/parallel_callee_share` | not reproduced | Nine made-up shapes give the callee over 90%: `Branches.AlsoIfItIsSlowedByItsOwnCallee`. No real servers were run |
| `unscripted/writer_preferring_lock` | open (not yet tried) | |
| `unscripted/asyncio_executor_full` | open (not yet tried) | |
| `unscripted/ports_run_out` | mended | `Shortages.OfPortsShowInAFailedConnect`. It has no script, and was not run on a real server |
| `unscripted/node_to_jetty` | open (not yet tried) | |
| `fix-collector/site_services_merge` | mended | `Units.OfATemplateForSitesStayApart`. [Entry](../bugs/collector/unlike-services-one-tier.md) |
| `fix-collector/pg_cursor_merges` | mended | `Postgres.RowsThatComeBeforeTheirFlushEndWithTheirLast`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/mysql_older_connection` | mended | `Mysql.OrByAStatementWhoseHeaderWasReadApart`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/mysql_rows_then_update` | mended | `Mysql.FindsTheEndOfRowsThatWereNotCopiedOrSaysThatItMissedIt`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/ping_pong_hides_requests` | mended | `Redis.APlainPingMayBeAllThatAConnectionHas`. [Entry](../bugs/collector/pings-count.md) |
| `fix-collector/asyncio_task_has_the_reader` | mended | `test_only_the_task_that_serves_an_open_connection_is_proof`, `LeftOnALoop.ATaskGoesOnForTheRequestThatStartedIt`. About 70% of its requests now have a doubt. [Entry](../bugs/collector/task-with-the-reader-is-proven.md) |
| `fix-collector/asyncio_timed_out_task` | mended | `LeftOnALoop.WithAnInputForEachRequestItMayBeEithers`. [Entry](../bugs/slicer/left-over-work.md) |
| `fix-collector/thread_outlives_with_calls` | mended | `LeftOnAThread.AllCallsOfAThreadThatEndsWithItsJobAreItsStarters`. [Entry](../bugs/slicer/left-over-work.md) |
| `fix-cluster/reenrol_is_late` | mended | `Newcomers.ThatMustEnrolAgainAreAwaitedForAsLongAsThereIsRoom`. [Entry](../bugs/cluster/enrolled-again-and-late.md) |
| `fix-cluster/replay_leave_forgotten` | mended | `Roster.AReplayThatHasLeftIsRetiredThoughTheStitchersRestart`. [Entry](../bugs/shipping/stopped-replay-counts-twice.md) |
| `fix-cluster/replay_resume_retired` | mended | Its script passes, and it has a unit test of the roster. Only the script covers the call in `replay.cc` |
| `fix-cluster/revoke_after_rebuild` | mended | Its script passes. `revoke` still exits with 1. [Entry](../bugs/product/revocation-forgotten.md) |
| `fix-cluster/snapshot_restore` | open | A new era on a collector's word would let one host shut out all others. `Losses.ARestoreOfWholeDisksBeginsAnEraToo` |
| `fix-cluster/duplicate` | mended | `Losses.EvenWhatSharesABatchWithTheLaterOnesFirstEvents`. [Entry](../bugs/shipping/ousted-collector-drops-requests.md) |
| `simulation/lasting_seeds_28_34_94` | mended | Seeds 28, 34 and 94. `Progress.ALostCallHoldsUpNoStepUntilItsDeadline`. [Entry](../bugs/join/lost-call-stops-the-seal.md) |
| `simulation/seed_21174` | mended | `RandomFaults.ADrainInMidStepTakesNoLastCopyAway`. [Entry](../bugs/cluster/drain-in-mid-step-loses-results.md) |
| `fix-cluster/second_stranger` | mended | `Losses.WhatWaitedIsAlsoThereAfterAnEarlierClusterThatNeverReturned`. [Entry](../bugs/shipping/second-stranger.md) |
| `fix-answers/two_step_callee` | mended | `Culprit.MayAnswerAnyNumberOfCallsBeforeTheOneThatFails`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/unchanged_404_blamed` | mended | `Culprit.IsNoCacheThatMissesAsOftenAsEver`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/cache_miss_blamed` | mended | `Culprit.IsNoCacheThatMissesAsOftenAsEver`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/quick_call_hangs` | mended | `Culprit.OfTimeOutsIsJudgedByTheSameOperation`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `fix-answers/quiet_deploy` | mended | `Outages.AreToldByTheListenerAndNotByARestart`. [Entry](../bugs/answers/outage-or-pause.md) |
| `fix-answers/half_close` | mended | `Ends.OnlyAResetShowsThatItWasNotRead`. [Entry](../bugs/answers/time-outs-did-not-fail.md) |
| `fix-answers/followers` | mended | `Export.FollowersThatAreStoppedAtRandomSendEveryWindowBetweenThem`. With `--range`, a restart still sends all of it again. [Entry](../bugs/answers/follower-forgot-its-place.md) |
| `fix-answers/listener_closed` | mended | `Outages.AreToldByTheListenerAndNotByARestart`, `Listeners.*`. [Entry](../bugs/answers/outage-or-pause.md) |
| `fix-answers/h2_timeouts` | mended | `Services.ACancelledStreamCountsAlikeInEverySum`. [Entry](../bugs/answers/time-outs-did-not-fail.md) |
| `ledger/brief_full_disk_drops_late_host` | mended | `Silence.ButNotForAShortageThatPassesOrThatOtherDisksCanMakeUpFor`. [Entry](../bugs/cluster/brief-full-disk-gives-a-host-up.md) |
| `ledger/returned_host_lacks_names` | mended | Such requests are marked `gap`; they still lack the name or callee (K6). `Foresight.DoubtsARequestThatCallsOnAConnectionWhichItDoesNotKnow`. [Entry](../bugs/slicer/undefined-ids-raise-no-doubt.md) |
| `operator/restart_of_all_but_one` | mended | A stream whose collector is dead too still waits. `Progress.AllStitchersButOneRestart`. [Entry](../bugs/cluster/restart-of-all-but-one.md) |
| `review/lead_5` | mended | In the simulation only. `Progress.ALinkerThatIsShortOfMemoryGetsTimeThoughTheCoordinatorIsNot`. [Entry](../bugs/join/lost-call-stops-the-seal.md) |
| `review/lead_7` | open | The limit of 1 GiB on unpacking a slicer is gone, with no test. A checkpoint or residue over 256 MiB still fits no message |
| `stress/one_question_takes_a_gigabyte` | mended | `Joined.ALargeRequestIsNotShownWhileAnotherHasTheMemory`. Checked on 501 hops; the lead had no script, and its 16,001 hops were not made again. [Entry](../bugs/answers/one-trace-takes-a-gigabyte.md) |
| `disks/records_fill_the_disk` | mended | Its script is now in the gate. [Entry](../bugs/cluster/records-fill-the-disk.md) |
| `ledger/same_path_steals_calls` | mended | `Named.ContentTakesNoCallFromAThreadsOnlyRequest`. [Entry](../bugs/slicer/same-path-steals-calls.md) |
| `runtimes/httpclient_loses_calls` | mended | `LeftOnAThread.AClientsOwnLoopIsNotForgotten`. [Entry](../bugs/slicer/shared-and-dealt-calls-lost.md) |
| `runtimes/kafka_batch_is_complete` | open | Its script passes. Loops and Go were not tried: `LeftOnALoop.ARequestThatSharesAnothersCallHasItOrADoubt` |
| `suite/plan_go_goes_on` | mended | New: 619 wrong proofs. `Tasks.AHandlerThatGoesOnAfterItsReplyIsNotAtTheNextRequest`. [Entry](../bugs/slicer/go-handler-goes-on.md) |
| `suite/plan_go_retries` | mended | New: callees that were cancelled within 10 ms were lost. `LeftOnALoop.ACalleeIsKeptHoweverSoonItsCallerGivesUp`. [Entry](../bugs/slicer/short-cancelled-callee.md) |
| `runtimes/grpc_deadline_blames_caller` | mended | `CalledOff.ItsCallersCancellationIsNotWhatItWaitedFor`, `Tasks.ACallThatIsGivenUpWasAwaitedThoughItLeftBeforeItsCallerSlept`. [Entry](../bugs/slicer/deadline-blamed-the-caller.md) |
| `runtimes/python_grpc_blames_its_timer` | mended | `CalledOff.ItsTimeIsThatOfTheWorkerThatStillHasIt`. [Entry](../bugs/slicer/deadline-blamed-the-caller.md) |
| `runtimes/dead_grpc_server_is_not_named` | mended | By the fix for a dead database behind a pooler. Its script is in `tests/live`. [Entry](../bugs/slicer/behind-a-pooler.md) |
| `runtimes/kafka_errors_blame_the_producer` | open | Reproduced, and nothing more was tried. `verdicts/kafka_retries_are_a_lock` |
| `runtimes/virtual_sleep_is_a_limiter` | open | `sleep` is now the first cause, but its first script gives it 46% and wants 50. The simpler script passes (63 and 82%), and is in tests/live and the corpus. The rest has no expected failure. [Entry](../bugs/slicer/virtual-sleep-was-a-limiter.md) |
| `runtimes/virtual_hang_blames_a_pool` | open | No event shows the lock. A change against blaming the compiler's thread has no test. Its script is an expected failure |
| `runtimes/slow_consumer_blames_rabbit` | mended | `FollowTest.ABrokersWriteLeadsPastItsIdleSchedulerToAMessageInPieces`. [Entry](../bugs/slicer/idle-erlang-scheduler-was-a-lock.md) |
| `runtimes/zgc_stall_is_a_lock` | mended | `FrameNames.ConcurrentCollectorsAreKnownByWhatTheirOwnThreadsRun`. Its control was void in three runs, as G1 made no incident. [Entry](../bugs/collector/zgc-stall-was-a-lock.md) |
| `runtimes/stalls_invent_load` | mended | `Why.GivesTheClientsOwnRateWhereverARangeCutsRepeatedStalls`. [Entry](../bugs/answers/repeated-stalls-were-load.md) |
| `upgrades/mapped_copy_is_corrupt` | open | Mended for its case: no other process's copy gets breakpoints (`test_idle_and_new_servers_are_read_inside_tls_and_a_copy_of_their_library_is_sound`). A probed process that maps its own file still sees them: `test_a_probed_process_can_copy_its_own_library`. [Entry](../bugs/collector/breakpoints-in-copies.md) |
| `upgrades/node_large_pages_crash` | mended | `test_a_program_that_moves_its_code_as_it_starts_has_no_probes_yet`. [Entry](../bugs/collector/breakpoints-in-copies.md) |
| `upgrades/unknown_host_is_not_revoked` | mended | `Gate.NorOneOfARevokedNameWhoseRecordWasLost`. [Entry](../bugs/cluster/revoked-without-a-record.md) |
| `upgrades/resumed_replay_loses_requests` | mended | `test_a_replay_that_keeps_its_times_goes_on_with_whole_requests`. [Entry](../bugs/shipping/resumed-replay-loses-requests.md) |
| `ledger/long_gap_turns_external` | mended | `Origins.AHostThatIsAwayForLongerThanTheHorizonIsStillTraced`. [Entry](../bugs/join/absent-callee-turns-external.md) |
| `ledger/steadily_late_is_external` | mended | `Origins.SoIsOneThatFreshWindowsHaveNeverRead`. [Entry](../bugs/join/absent-callee-turns-external.md) |
| `ledger/sketch_lists_are_short` | mended | `Requests.SaySoOfASketchHoweverFewItLacks`. [Entry](../bugs/answers/sketch-lists-are-short.md) |
| `ledger/dead_host_hides_late_one` | open | Answers now have the note. Its script still fails, since it wants the name in a final window's `sealed_without`, which must not change. [Entry](../bugs/cluster/late-events-unnamed.md) |
| `ledger/early_run_unnamed` | open | Likewise |
| `upgrades/restart_to_enrol_is_late` | mended | `Newcomers.ThatMustEnrolAgainAreAwaitedWhileTheyRestart`. [Entry](../bugs/cluster/enrolled-again-and-late.md) |
| `fix-shipping/refused_host_brief_full_disk` | mended | `Newcomers.ThatMustEnrolAgainAreAwaitedForAsLongAsThereIsRoom`. [Entry](../bugs/cluster/brief-full-disk-gives-a-host-up.md) |
| `fix-shipping/hung_used_spool` | mended | `Spool.IsReadWhileAWriteHangs`. [Entry](../bugs/shipping/reads-behind-a-hung-write.md) |
| `fix-shipping/late_host_chip` | open | The page now marks such a host, by `absent_hosts`. Its script looks only at `sealed_without`, and was not run again |
| `fix-overload/freed_name_is_not_awaited` | mended | It still failed after a restore. `Newcomers.SoAreThoseWhoseCertificateIsKnownToBeRevoked`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| `fix-overload/restart_forgets_refused_host` | mended | `Newcomers.ThatRestartToEnrolAreAwaitedThoughTheStitchersRestartToo`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| `fix-overload/gone_refused_host_stops_seal` | mended | `Newcomers.ThatWereRefusedAreNamedAndAwaitedUntilTheyAreRetired`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| `fix-overload/restarted_then_dead_is_external` | mended | `Heirs.ThatDieBeforeTheirFirstHopLeaveTheirServersTraced`. [Entry](../bugs/join/restarted-then-dead.md) |
| `fix-overload/closed_host_is_blamed` | mended | `Status.BlamesNoStoppedHostForItsStitchers`. [Entry](../bugs/cluster/closed-host-is-blamed.md) |
| `tests/mysql_framer_in_pieces` | mended | `MysqlOperations.AFirstHeaderMayComeByteByByte`. [Entry](../bugs/collector/mysql-framer-in-pieces.md) |
| `tests/holder_passes_for_a_helper` | mended | `Holders.AlsoIfItsWaiterHasJustWokenTheHolder`. [Entry](../bugs/slicer/holder-passes-for-a-helper.md) |
| `tests/upgrade_round` | mended | `Carry.AWordIsNotSharedWithAThreadThatHasEnded`. The round passed once, but only with a changed check of the seam, which an outsider must read. [Entry](../bugs/slicer/upgrade-changes-waits-for-helpers.md) |
| `runtimes/shenandoah` | open | Listing the pacer's functions showed no effect in three runs, and was left out. [Entry](../bugs/collector/zgc-stall-was-a-lock.md) |
| `fix-causes/timeouts_blame_bystander` | mended | `Culprit.OfTimeOutsIsNoCalleeThatIsOnlyALittleSlower`. [Entry](../bugs/answers/time-outs-blamed-a-bystander.md) |
| `fix-causes/timeout_beside_404` | mended | `Culprit.OfTimeOutsIsNotExcusedByAUsualNotFound`. [Entry](../bugs/answers/time-outs-blamed-a-bystander.md) |
| `fix-causes/new_endpoint_hangs` | mended | By undoing the fix of K53. `Why.DoesNotKnowWhetherTheFirstLongPollsHang` |
| `fix-causes/new_callee_403` | mended | `Culprit.MayBeANewCalleeThatRefuses`. [Entry](../bugs/answers/new-callee-passed-for-a-tracker.md) |
| `fix-causes/drained_replica_is_outage` | mended | `Outages.AreNoneWhileOneHostListens`. [Entry](../bugs/answers/drained-replica-was-an-outage.md) |
| `fix-causes/lock_timeout_called_pool` | mended | `Pooler.HasNoQueueForAServerThatNoRequestCalls`. [Entry](../bugs/slicer/lock-timeout-was-a-pool.md) |
| `fix-causes/hedged_requests_incomplete` | open | A fix passed its script, but let 16 of 449 requests of a new seed lack a call unmarked, and was undone. 4% of hedged requests do lack a call. No expected failure. [Entry](../bugs/slicer/doubts-with-no-rival.md) |
| `fix-causes/ended_failures_lead` | mended | `Overlaps.ACulpritThatIsMendedGivesWayToTheNext`. [Entry](../bugs/answers/lesser-news-led.md) |
| `fix-causes/background_call_blamed` | mended | `CalledOff.ItDidNotAwaitWhatNoRequestAwaits`, for jobs on other threads. [Entry](../bugs/slicer/background-call-was-blamed.md) |
| `fix-causes/job_submits_another` | open | Its script passes (0 of 694), but two recordings still have 5 wrong of 1,527, down from 34. `LeftOnAThread.AnAnswerThatIsBroughtToAnotherRequestBreaksTheTie`. The rest has no expected failure. [Entry](../bugs/slicer/doubts-with-no-rival.md) |
| `tally/untraced_entry_is_calm` | mended | `Why.TellsOfAnEntryTierWhoseCalleesGoOnUncounted`. [Entry](../bugs/answers/untraced-entry-was-calm.md) |
| `tally/dead_entry_is_calm` | mended | `Why.TakesADeadTiersLastCallsForNoTraffic`. [Entry](../bugs/answers/untraced-entry-was-calm.md) |
| `manual/replaced_key_stops_the_seal` | mended | `Newcomers.ThatAreRefusedHoldUpNothingWhileAnotherSendsUnderTheirName`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| `manual/refused_shared_host_is_late` | mended | `Newcomers.ThatAreEnrolledAndComeWithTheSharedCertificateAreAwaited`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| `tally/full_disk_crashes_overflow` | mended | `Cap.LeavesNoHoleInAStripeThatIsInUse`. [Entry](../bugs/cluster/full-disk-kills-the-overflow.md) |
| `simulation/seed_302842` | mended | `RandomFaults.NorDoTheCheckpointsOfStreamsThatHaveClosed`. [Entry](../bugs/cluster/closed-streams-keep-dead-checkpoints.md) |
| `manual/restore_one_down` | open | The fix that was tried could lose acknowledged events. `Losses.ARestoreGoesOnWithoutAStitcherThatStaysDown`. [Entry](../bugs/cluster/restore-with-one-down.md) |
| `tally/memory_gives_up_host` | mended | Giving up is meant. `Progress.WindowsThatFillMemoryDoNotPassForAFullDisk`. [Entry](../bugs/cluster/memory-passes-for-a-full-disk.md) |
| `blind/one_outage_is_two` | mended | Its script fails before [these fixes](../bugs/answers/failures-met-by-chance.md) and passes after. Which one did it was not traced, and it has no test of its own |
| `fix-probes/tracker_401_blamed` | mended | `Culprit.IsNoTrackerThatRefusesAKeyOrASize`. It is a guess by the code: a new dependency that answers 401 is not named. [Entry](../bugs/answers/new-callee-passed-for-a-tracker.md) |
| `fix-probes/pool_after_failover` | mended | `Pooler.HasAQueueForANewServerThatWorkersAwait`, but not on event loops. [Entry](../bugs/slicer/lock-timeout-was-a-pool.md) |
| `graphs/firewall_syn_retry` | open | Its cause is fixed: 6 of 6 live runs pass, where 4 of 7 failed. One old recording keeps 2 marked wrong graphs, within 7 ms; no expected failure. `LinkTime.AHopIsNearerToTheLongCallAroundItThanToOneThatFollows`. [Entry](../bugs/join/firewall-resent-request.md) |
| `blind/varnish_complete_is_wrong` | mended | The wrong graphs are `ambiguous`, not put right. `test_a_complete_request_to_varnish_has_at_most_one_fetch`. [Entry](../bugs/slicer/varnish-request-has-anothers-fetch.md) |
| `tests/pipelined_redis_undefined_id` | mended | An accept raced the first bytes. `test_a_socket_has_one_id_when_accept_races_the_first_bytes`. A far narrower race is left, by reading. [Entry](../bugs/collector/two-ids-for-a-socket.md) |
| `blind/unread_error_blames_caller` | mended | `Culprit.IsACalleeWhoseErrorPageGoesUnread`. [Entry](../bugs/answers/unread-reply-was-a-time-out.md) |
| `blind/unread_body_is_a_failure` | mended | `InMidAnswer.ACallerThatClosesOnItsHeadLeavesItUnread`. [Entry](../bugs/answers/unread-reply-was-a-time-out.md) |
| `blind/rejected_reply_is_a_timeout` | mended | `Culprit.IsAProxyThatRejectsASoundReply`. [Entry](../bugs/answers/unread-reply-was-a-time-out.md) |
| `blind/php_errors_blame_nginx` | mended | `Culprit.IsFoundBeyondATierWhoseStatusesAreNotSeen`. [Entry](../bugs/answers/php-errors-blamed-nginx.md) |
| `blind/idle_keepalive_is_cpu_wait` | mended | `Pools.ARequestThatWasNeverReadHeldNoWorker`. [Entry](../bugs/answers/unread-requests-held-workers.md) |
| `manual/upgrade_invents_failures` | open | No incident is invented (`AcrossAnUpgrade.*`). By the code, a real incident with a baseline of 0.4.0 still counts steady time-outs in its shares; that has no expected failure. [Entry](../bugs/answers/upgrade-invented-failures.md) |
| `blind/metadata_lock_is_a_sleep` | open | Its unit test passes, and what is left is marked as inferred. [Entry](../bugs/slicer/metadata-lock-was-a-sleep.md) |
| `fix-probes/tls_workers_unread` | mended | `test_many_idle_workers_that_wait_to_be_handed_connections_all_get_probes`, `test_a_process_that_uses_tls_gets_probes_wherever_it_waits`. [Entry](../bugs/collector/idle-workers-get-no-probes.md) |
| `fix-probes/crowd_hides_tls` | open | The idle crowd is mended (`Places.ACrowdYieldsToALoneServerAndNotTheOtherWayRound`). Left, and not tried again, is `WAY=fork` (14 of 40 failures seen), since forks inherit no probes: `test_tls_is_read_in_a_server_that_forks_for_each_connection`. [Entry](../bugs/collector/crowd-takes-all-probes.md) |
| `fix-probes/free_name_shared` | mended | `Gate.AnUnknownNameThatIsFreedStaysOpenToTheSharedCertificate`. [Entry](../bugs/cluster/revoked-without-a-record.md) |
| `tally/stale_name_captures_collector` | mended | `Collector.WaitsBeforeItGoesToOneThatOnlyStaleNamesLeadTo`. [Entry](../bugs/shipping/stale-name-captures-a-collector.md) |
| `tally/pinned_move_breaks_audit` | mended | `Losses.ARebuiltClusterThatACollectorIsPinnedToHasLostNothing`. [Entry](../bugs/shipping/pinned-move-breaks-the-audit.md) |
| `tally/exporter_follows_stranger` | mended | `Remote.*`. [Entry](../bugs/answers/follower-and-its-cluster.md) |
| `manual/follower_dies_with_a_drain` | mended | `Remote.*`. [Entry](../bugs/answers/follower-and-its-cluster.md) |
| `manual/follower_forgets_after_rebuild` | mended | `Export.AFollowerGoesOnWhereItStoppedThoughItHasARangeOrItsClusterIsRebuilt`. [Entry](../bugs/answers/follower-loses-its-place.md) |
| `manual/follower_resends_its_range` | mended | Likewise |
| `manual/restored_gap_has_no_note` | mended | `Absences.CoverARestoreThoughNoHostTellsOfIt`. [Entry](../bugs/answers/restored-gap-has-no-note.md) |
| `manual/otlp_passes_over_a_restore` | mended | `Export.IsNotWholeIfARestoreHasTakenAPartOfItsRange`. [Entry](../bugs/answers/restored-gap-has-no-note.md) |
| `fix-moves/rare_task_is_complete` | mended | The change that caused it was undone: 3 wrong graphs, as before. [Entry](../bugs/slicer/doubts-with-no-rival.md) |
| `fix-moves/second_tenant_loses_its_range` | mended | `Export.AnotherTenantsFollowerSendsAllOfItsRange`. [Entry](../bugs/answers/follower-loses-its-place.md) |
| `fix-moves/moved_folder` | open | New with the note on restores, and as K74. `readers/moved_folder`. [Entry](../bugs/answers/restored-gap-has-no-note.md) |
| `fix-moves/follower_skips_after_a_stranger` | open | It skips nothing: `Export.AFollowerSkipsNothingOfItsClusterAfterAnotherHasAnswered`. It still sends the stranger's: `readers/follower_sends_a_strangers`. [Entry](../bugs/answers/follower-skips-after-a-stranger.md) |
| `fix-moves/own_errors_blame_retried_callee` | open | Mended unless nearly all requests fail: `Culprit.IsNoCalleeWhoseErrorsItsCallerGetsOver`. [Entry](../bugs/answers/own-errors-blamed-a-retried-callee.md) |
| `fix-moves/left_client_loses_executor_call` | open (not yet tried) | Like K108. No expected failure of its own |
| `tests/first_request_inside_tls` | mended | `test_the_first_request_inside_tls_is_listed`, `PausedHandshakes.LoseNoRequestAndAddNone`. [Entry](../bugs/slicer/first-request-inside-tls.md) |
| `history/answered_but_client_left` | mended | Repeated with slow writes. Its first case, `load.py`, was not run again. `Ends.AClientMayCloseOnAReplyBeforeItsWriteIsReported`. [Entry](../bugs/slicer/answered-but-client-left.md) |
| `history/late_server_is_untraced` | open | `services` names the tier or says that it does not know (`Services.*`). `load.py` still fails on the unknown, and the time is still `external`. No expected failure. [Entry](../bugs/answers/late-server-is-untraced.md) |
| `figures/https_time_out_replied` | mended | Where the caller's TLS is read. `CallInTls.ThatTimesOutHadNoAnswerInItsSessionTickets`. [Entry](../bugs/slicer/tickets-pass-for-an-answer.md) |
| `figures/cut_reply_is_no_failure` | open | Cut replies and reset streams are mended: `Culprit.IsACalleeThatBreaksOffItsReplyOrResetsItsStream`. The fix of a time-out in an HTTP/2 body was undone: `CancelledStream.WhoseBodyStalledHasTimedOut`. [Entry](../bugs/answers/cut-reply-is-no-failure.md) |
| `figures/unread_body_is_an_error` | mended | `Spans.ACallIsAnErrorIfItCountsAsFailed`. [Entry](../bugs/answers/unread-body-exported-as-error.md) |
| `figures/last_server_no_alert` | mended | `Metrics.TellOfAStopThoughTheLastCollectorHasEndedWithItsServer`. [Entry](../bugs/answers/last-server-crash-no-alert.md) |
| `books/pipelined_swap_calls` | mended | `Pipelines.ABlockingThreadCallsForTheOldestRequest`. Servers with event loops or helpers are linked as before. [Entry](../bugs/slicer/pipelined-requests-swap-calls.md) |
| `figures/late_reply_in_two_writes` | mended | `Inbound.AReplyIsTooLateThoughOnlyItsHeadCouldBeWritten`. [Entry](../bugs/slicer/late-reply-in-two-writes.md) |
| `figures/reset_after_the_close` | mended | `Inbound.AClientHasGivenUpWhoseResetComesAfterTheServersClose`. [Entry](../bugs/slicer/reset-after-the-servers-close.md) |
| `figures/goodbye` | mended | `Inbound.AGoodbyeIsNotTheRestOfARequest`, `CalledOff.NorIsItsCallersGoodbyeOfTls`. [Entry](../bugs/slicer/wait-followed-to-a-goodbye.md) |
| `figures/early_reply` | open | The request is listed, but has no status. No expected failure. [Entry](../bugs/slicer/request-behind-an-answered-body.md) |
| `newcomer/sizes` | mended | `Cap.ALimitBeyondTheArenaLeavesOtherMappingsAlone`. Entries: [the first two](../bugs/cluster/sizes-that-broke-a-stitcher.md), [`--memory`](../bugs/cluster/huge-memory-overwrites-mappings.md) |
| `tests/slow_handshake_is_a_request` | open (not yet tried) | `SlowHandshakes.AreNoRequestsThoughOnlySizesTell` |
| `tests/users_get_routes` | mended | `ManyUsers.AreOneRoute`. [Entry](../bugs/collector/users-got-routes.md) |
| `simulation/denied_before_the_first_seal` | mended | `FirstSeconds.NoRequestIsDeniedWhileThereAreNoResults`. [Entry](../bugs/answers/denied-before-the-first-seal.md) |
| `page/baseline_drops_end` | open | Mended, but for a rise that shows only under a filter. [Entry](../bugs/page/baseline-drops-end.md) |
| `newcomer/freed_host_starts_first` | mended | `clusters/freed_host_starts_first`. [Entry](../bugs/cluster/freed-host-starts-first.md) |
| `newcomer/renamed_host_is_late` | open | Mended for a renamed host. A replaced certificate and an abandoned name are left: `Renamed.OrUntilItHasItsOldNameAgain`. [Entry](../bugs/cluster/renamed-host-is-late.md) |
| `newcomer/restored_bar_is_not_awaited` | mended | `clusters/restored_bar_is_not_awaited`. [Entry](../bugs/cluster/restored-bar-is-not-awaited.md) |
| `newcomer/shifted_replay_resumes_torn` | open | Its script, `clusters/shifted_replay_resumes_torn`, passes. Beside other hosts it is still torn, with no expected failure. [Entry](../bugs/cluster/shifted-replay-resumes-torn.md) |
| `newcomer/slow_rebuild_is_late` | mended | `clusters/slow_rebuild_is_late`. [Entry](../bugs/cluster/slow-rebuild-is-late.md) |
| `newcomer/upgrade_invents_requests` | mended | Such callees are of `unknown` origin. `Linker.AHopThatAnUpgradeBringsLateIsNotFromOutsideIfItLooksLikeACallee`. [Entry](../bugs/cluster/upgrade-invents-requests.md) |
| `fix-opens/kept_duplicate` | open | Its script passes. A rival that also started in the outage is left: `Losses.AKeptOpenRevivesNoDuplicateWhoseRivalAlsoStartedInTheOutage`. [Entry](../bugs/cluster/kept-open-revives-a-duplicate.md) |
| `fix-opens/kept_revoked` | mended | Its scripts pass. `RevokedUnheard.*`. [Entry](../bugs/cluster/revoked-host-is-admitted.md) |
| `fix-opens/rebuild` | open | Mended but for 88 late events of a collector that started 95 s in, with no expected failure. `Rebuilt.AndOneThatStartsAfterTheFirstHasMoved`. [Entry](../bugs/cluster/later-collector-is-late.md) |
| `ledger/tier_lacks_its_time` | mended | Requests in a later window are marked `filed_late`. The missing time was the checker's mistake. [Entry](outside-check-of-0.6.0.md) |
| `fix-links/calls_ahead_of_replies` | open | A server that always calls ahead is about as wrong as before. One that also serves pipelines in turn is trusted, and may be worse: `Pipelines.RepliesHeldBackAfterWorkInTurnAreRightOrInDoubt`. [Entry](../bugs/slicer/calls-made-ahead-of-replies.md) |
| `fix-verdicts/ended_cause` | open (not yet tried) | `Overlaps.ACauseOnTopOfALastingOneIsNotToldAsGoingOn`. [Entry](../bugs/answers/ended-cause-is-told-as-going-on.md) |
| `fix-verdicts/flaky` | mended | `Culprit.IsAFlakyCalleeWhoseErrorsNowComeInBursts`. [Entry](../bugs/answers/flaky-callee-outage-was-its-callers.md) |
| `fix-links/routes_after_users` | open | The cost of hiding users with common names, as in 0.4.0. No expected failure. [Entry](../bugs/collector/users-got-routes.md) |
| `fix-tools/retire_both` | open (not yet tried) | A cost of sparing a live successor. No expected failure. [Entry](../bugs/cluster/retire-cut-the-successor.md) |
| `ledger/cut_off_is_external` | open (not yet tried) | No expected failure. [Entry](../bugs/join/cut-off-server-is-external.md) |
| `ledger/download` | mended | `graphs/download_beside_a_paused_collector` |
| `ledger/frozen` | open | Its scripts pass. A stall of over 11 minutes is left: `JoinTest.NorIsOneThatLiesUnreadForAQuarterOfAnHour` |
| `ledger/restart_without_etcd` | open | Its scripts pass. Stitchers that all restart meanwhile are left: `Losses.NorIsItForgottenIfAllStitchersRestartMeanwhile`. Its cost: `Losses.ACollectorThatEndedCleanlyInAnOutageHoldsUpNoSeal`. [Entry](../bugs/cluster/forgotten-while-etcd-is-down.md) |
| `fix-hosts/old_name_revoked_first` | open (not yet tried) | `Renamed.AndLosesNothingIfItsOldNameIsRevokedFirst`, `Renamed.AndLeavesNoWaitIfItsOldNameIsFreedFirst`. [Entry](../bugs/cluster/old-name-revoked-first.md) |
| `fix-hosts/freed_before_an_upgrade` | mended | `TurnedAway.AHostThatAnEarlierReleaseFreedIsAwaited`. [Entry](../bugs/cluster/name-freed-before-an-upgrade.md) |
| `fix-hosts/stranger` | open | The endless wait is mended: `Rebuilt.ButNotForEverIfItIsRestarted`. One unnamed wait of up to 90 s for each host is left, so its script still fails. It has no expected failure. [Entry](../bugs/cluster/stranger-holds-the-seal.md) |
| `fix-calls/websocket` | mended | `OneCall.ThatOpensAWebSocketIsAnsweredByTheUpgrade`. [Entry](../bugs/slicer/websocket-upgrade-counts-as-failed.md) |
| `fix-calls/part_of_a_head` | open | Its script passes. A caller that pauses in a poll is left, with no expected failure. [Entry](../bugs/slicer/part-of-a-head-passes-for-tickets.md) |
| `fix-calls/firstline` | mended | `CancelledStream.WhoseCallerHasWorkedMeanwhileIsAnswered`. [Entry](../bugs/slicer/late-reset-passes-for-a-time-out.md) |
| `keeper/two_rules_in_one` | mended | `TierRules.RefusesTwoRulesInOne`. [Entry](../bugs/collector/tier-rules-with-commas.md) |
| `keeper/settings_abort` | mended | `Settings.SoIsAHeaderThatBeginsWithNoKey`. [Entry](../bugs/product/settings-header-aborts.md) |
| `keeper/users_file_deleted` | mended | `BlockStoreTest.RemovesOnlyFilesThatItNamed`. [Entry](../bugs/cluster/serve-deleted-others-files.md) |
| `keeper/recorded_twice` | open | Refused under one host name: `SeveralRecordings.OfTheSameWriteAreRefused`. The rest has no expected failure. [Entry](../bugs/join/two-recordings-count-twice.md) |
| `keeper/retire_hits_successor` | open | Its script passes: `Losses.RetiringADeadMachineSparesTheOneThatHasItsName`. The rest has no expected failure. [Entry](../bugs/cluster/retire-cut-the-successor.md) |
| `keeper/two_recordings_overlaid` | open | Its scripts pass: `SeveralRecordings.*`. A caller and a callee behind a firewall are left, with no expected failure. [Entry](../bugs/join/successive-recordings-overlaid.md) |
| `keeper/audit_hides_lost_results` | open (not yet tried) | `disks/audit_hides_lost_results` |
| `keeper/replay_shift_twice` | mended | `clusters/shifted_replay_ends_unawares` |
| `keeper/two_recorders_unix` | mended | `graphs/two_tracers_on_a_unix_socket`. [Entry](../bugs/join/two-tracers-on-a-unix-socket.md) |
| `fix-goodbyes/handshake_only` | mended | `Inbound.AGoodbyeAfterOnlyAHandshakeIsNoRequestThoughItsAnswerFails`. [Entry](../bugs/slicer/handshake-only-connection-listed.md) |
| `fix-goodbyes/reset_of_the_goodbye` | open | Widened by the fix of `reset_after_the_close`. `Inbound.AResetFromAfarMayBeOfTheServersGoodbye`. [Entry](../bugs/slicer/half-close-taken-for-giving-up.md) |
| `fix-goodbyes/late_half_close` | mended | `Inbound.OneThatHalfClosesLateAndAcknowledgesItsReplyHasHadIt`. [Entry](../bugs/slicer/half-close-taken-for-giving-up.md) |
| `figures/goodbye_left_unread` | open | No socket is left to hear the reset. `Inbound.AServerMayCloseOnItsClientsGoodbyeUnread`. [Entry](../bugs/slicer/reset-after-the-servers-close.md) |
| `simulation/seed_7106631` | mended | [Entry](../bugs/cluster/first-window-shows-too-many.md) |
| `simulation/seed_462354` | mended | `RecordLogTest.WhatAStartFindsOutlastsAPowerCutThoughItCannotBeWrittenAgain`. [Entry](../bugs/cluster/unsynced-record-trusted-at-start.md) |
| `ledger/predial` | mended | `TwoRequests.SoDoThoseThatANewThreadOpenedWhenAnotherRequestWokeIt`. [Entry](../bugs/slicer/early-connections-go-to-another.md) |
| `outlets/failures_in_turn` | open (not yet tried) | `Overlaps.FailuresFromTheStartGiveWayToTheNextCulprit`, `Overlaps.HostsOfOneTierThatFailInTurnAreTwo` |
| `outlets/slow_aba` | mended | `Overlaps.ACauseBetweenTwoTimesOfAnotherHasItsOwnTurn`. [Entry](../bugs/answers/cause-between-two-of-another-vanished.md) |
| `outlets/flaky_cache` | mended | `Culprit.IsTheFallbackOfACacheThatFailsAsOftenAsEver`. [Entry](../bugs/answers/unchanged-callee-was-blamed.md) |
| `outlets/retried_callee` | open | Its scripts pass. New errors that every failing hop meets are left: `Culprit.NorIfEveryFailingHopMeetsItsNewErrors`. [Entry](../bugs/answers/unchanged-callee-was-blamed.md) |
| `outlets/cold_baseline` | mended | `Overlaps.ABaselineThatMovesBeforeFailuresLeavesOutAStall`. [Entry](../bugs/answers/moved-baseline-took-in-a-stall.md) |
| `outlets/drag` | mended | `test_an_ended_incident_keeps_its_times_with_another_baseline`. [Entry](../bugs/page/baseline-in-a-range-drops-times.md) |
| `outlets/late_after_refusals` | mended | `Services.SoDoThoseToOneThatWasDeadInTheLastFinalMinute`. [Entry](../bugs/answers/refusals-pass-for-untraced.md) |
| `outlets/both_metrics` | mended | `Incidents.ARiseAndFailuresThatGoOnAreInOneVerdictWhicheverCameFirst`. [Entry](../bugs/answers/failures-hide-a-rise.md) |
| `outlets/follow_more` | open | Its script passes. A key with no other header of its own is left: `FollowerRestarts.WhoseKeyIsAllThatNamesTheirTenantGoOnWhereItStopped`. [Entry](../bugs/answers/follower-skips-its-downtime.md) |
| `outlets/follow_range` | mended | `FollowerRestarts.WithAnotherRangeOrNoneGoOnWhereTheyStopped`. [Entry](../bugs/answers/follower-skips-its-downtime.md) |

## Bugs that the journal and the history showed

| Item | What | State | Test, or what is left |
|---|---|---|---|
| K1 | Resident memory passes `--memory` | mended | `Cap.TheProgramsOwnPagesGiveWayToAHeapThatStillFits`. [Entry](../bugs/cluster/resident-memory-passes-the-limit.md) |
| K2 | On a tmpfs or a full disk the memory cap fails | open | The overflow is no smaller, and no fix was built. `disks/overflow_on_a_tmpfs`. [Entry](../bugs/cluster/overflow-never-catches-up.md) |
| K3 | Windows become final without a live host | mended | `Progress.ByDefaultAHostIsWaitedForAsLongAsThereIsRoom`, in the simulation only. [Entry](../bugs/cluster/live-host-sealed-out.md) |
| K4 | A collector that starts while it alone is cut off is not waited for | open | Answers name the host. Its events are still `late`: nothing can wait for a host that it never heard of. `Newcomers.ThatAreCutOffAloneLoseNothing`. [Entry](../bugs/cluster/late-events-unnamed.md) |
| K5 | A replayed host that is given up and goes on loses hops to `background` | open | Not mended. `LateHosts.SoDoesAReplayWhoseConnectionsFallOutOfUse`. A design is in [this entry](../bugs/slicer/undefined-ids-raise-no-doubt.md) |
| K6 | A host that is given up, and returns before the seal, loses the requests that were open at the cut | open | Not mended. `LateHosts.NorShouldItLoseThose`. A design is in [this entry](../bugs/slicer/undefined-ids-raise-no-doubt.md) |
| K7 | Acknowledged hops are shed as `over_limit`, and final graphs then depend on the cluster's size | open | The limit of 60 s is mended. Those on bytes stand, and no fix was tried: each step stores the whole residue. `JoinTest.SoCanAnyNumber`. [Entry](../bugs/join/long-request-loses-its-callees.md) |
| K8 | Some losses have no number | open | Nothing that survives knows the number |
| K9 | A restore loses acknowledged events, at times with no number or no trace | open | Snapshots and moved folders cannot be told from a stop and a restore. [Entry](../bugs/cluster/restore-unreported.md) |
| K10 | A stream that the cluster has forgotten is refused, and its loss gets the wrong reason | mended | `Shipping.WhatAStitcherCannotReadWaitsForItsUpgrade`. [Entry](../bugs/shipping/refused-batches-deleted.md) |
| K11 | Final results can change after etcd goes back | open (not yet tried) | `ControlTest.ASealIsRememberedThoughTheDiskHung` |
| K12 | A stitcher can take back "final" | open (not yet tried) | Reproduced in the simulation. Most stitchers would have to know a seal before one shows it. `FinalAnswers.AreNotTakenBackByStitchersThatHaveJustLostEtcd` |
| K13 | An upgrade changes answers about final time | open (not yet tried) | Verdicts are not stored |
| K14 | Final answers change when graphs expire | open | Gains, restarts, ceilings and a blocker's time now expire instead of changing: `ExpiredProfile.HasTheSameFiguresOrNone`. A verdict about one site, and names in a verdict, still come from the graphs that are left. [Entry](../bugs/answers/figures-changed-at-expiry.md) |
| K15 | Thinning changes a final incident's figures | open (not yet tried) | Causes are those of whole steps: `ThinnedWhy.KeepsItsCausesOrGivesNone` |
| K16 | Two lost disks lose acknowledged events and final results | no bug | Two copies cannot survive two lost disks, and the first promise says so. In its script the list gives 503, the audit does not balance and `status` says `results_lost`. Copies that wait for room were not tried |
| K17 | A lone stitcher acknowledges with one copy | no bug | One disk holds one copy, as the first promise and the log at each start say. Judged by reading; the start with an unreadable block was not tried |
| K18 | A collector can hand its spool to another cluster | open | Mended for the first move. See `fix-cluster/second_stranger`. [Entry](../bugs/shipping/stranger-empties-the-spool.md) |
| K19 | Final results are deleted before their age | open | On a full disk, provisional results take the room of the oldest graphs: `RetentionTest.NoGraphGoesForWhatIsOnlyShown`. No fix was tried for that, for the stitcher with least room deciding, for drains or for absences. [Entry](../bugs/cluster/overflow-deletes-history.md) |
| K20 | Events of a refused collector become `late` | mended | An old collector is awaited until it is upgraded. A plain `revoke` still gives the host up, as the manual says. `Newcomers.OfAnotherVersionAreAwaitedUntilTheyAreUpgraded`. [Entry](../bugs/cluster/refused-hosts-forgotten.md) |
| K21 | On Linux 6.1 a wake in a nested interrupt is lost uncounted | not reproduced | In two guests on 6.1, with 3,000 and 6,000 threads to force the lookup in question, all of 6,133 sleeps had their wake |
| K22 | A collector's death can go uncounted | mended | `Losses.OfAHostThatWasGivenUpAreCountedThoughTheStitchersDieAsItsSuccessorComes`. [Entry](../bugs/cluster/death-forgotten-in-a-restart.md) |
| K23 | A final list of requests can lack its note about absent hosts | mended | `MovingExtent.*`. [Entry](../bugs/answers/extent-moves-under-a-question.md) |
| K24 | Requests that give tasks to a pool at almost the same time swap calls, and say `complete` | open | Its unit test passes now. On a starved host `python_fan_out` went from 42 wrong to 15 in three runs, for 6 points of doubts. `test_complete_graphs_are_exact` |
| K25 | Behind a firewall that rewrites sequence numbers, up to 10% of graphs are wrong, and most of those say `complete` | open (not yet tried) | Three runs had 12, 0 and 0 wrong of 12,000, all marked. Finer times need a new format. `graphs/firewall_quick_reuse_is_exact` |
| K26 | A periodic job that a thread or goroutine runs in mid-request is that request's work, as `proven` | open | No fix is possible: the events are those of a request's own call. [Entry](../slicer/audit-of-proofs.md). `SideJobs.*` |
| K27 | Other requests are `complete` and wrong too, though Limits says that such cases are marked | open | Three more kinds are marked: unawaited virtual threads (321 to 0), those that call on after a reply (41 to 0), and timers of paused replies (30 to 3). `test_complete_graphs_are_exact` |
| K28 | A host that is silent from a new cluster's start keeps all fresh requests from being counted | open (not yet tried) | A host that has sent nothing may be anyone's caller. `Origins.NorOneThatNeverSends` |
| K29 | A late host's callees count as provisional requests | open (not yet tried) | It showed in none of ten new seeds, which do not stage it. `FirstCalls.OfAHostThatHasOnlyServedAreExpected` |
| K30 | If tracing starts in a backlog behind HTTP/2, a quarter or more of requests get each other's calls | open (not yet tried) | `estates/pause_behind_streams` |
| K31 | On a busy machine only 80 to 97% of graphs through Java's gRPC are exact | open (not yet tried) | `test_graphs_are_exact` |
| K32 | With `--kernel-only`, a connection's first two requests are not listed if they have a TLS handshake's sizes | open (not yet tried) | `Guesses.TheSizesOfAHandshakeDoNotMakeOne` |
| K33 | With `--pid`, `--cgroup` or a command, a query that fails inside TLS is not `failed` | open | Probes come sooner, but a backend answers before the next poll. It now also holds when the whole machine is traced: `graphs/tls_first_failure`, `test_tls_is_read_even_in_a_process_that_has_just_begun`. [Entry](../collector/inherited-probes.md) |
| K34 | In such a scope, an HTTP/2 connection inside TLS that opens as its server starts lacks endpoints and statuses for life | open | New workers get probes at once. `graphs/reload_hides_endpoints` passed once and failed once on an overloaded machine. It now also holds when the whole machine is traced. [Entry](../collector/probes-of-one-process.md) |
| K35 | An upgrade from 0.3.0 makes final requests `ambiguous` that `--input` does not | open (not yet tried) | `test_an_upgrade_changes_no_request` |
| K36 | Just after an upgrade, links differ from `--input` in being `proven` or `inferred` | open (not yet tried) | `test_an_upgrade_changes_no_request` |
| K37 | Inside unread TLS 1.3, a request of two bytes that comes with the handshake's end is not listed | open (not yet tried) | `Tls.ARequestMayHaveTheSizeOfAnAlert` |
| K38 | Threads that race on one pipe or Unix socket can get each other's bytes, unmarked | open (not yet tried) | `Overlaps.SoAreThoseOfAnEarlierPoll` |
| K39 | An export that is paced by a timer on a busy loop loses calls | open | The export now has a doubt, but still loses the calls. `BesideADownload.AnExportThatATimerPacesKeepsItsCalls` |
| K40 | Outcomes and counts rest on timers | open (not yet tried) | `Guesses.OneThatItsClientSendsAgainIsListedOnce` |
| K41 | A process that asks itself with one byte loses the first exchange of each connection | open (not yet tried) | `Turns.AReplyShowsThatSuchBytesAreRequests` |
| K42 | Hangs spoil graphs and p99 | open | A doubt for a hung request beside a stranded job changed nothing, and was dropped. `test_complete_graphs_are_exact` |
| K43 | A large step of the cluster's clock parts requests from their callees | open (not yet tried) | A step of 20 s parted 1 of 5,081 requests, which said so. `JoinTest.ACalleeWhoseClockIsSecondsAheadIsStillClaimed` |
| K44 | Past two bounds that the manual omits, callees count as requests from outside | open | The bound on connections is mended: `Contacts.AClientIsToldHoweverOftenOthersWereUsedInItsWindow`. That of 4,096 stands, untried: `Contacts.AServerThatCallsThousandsOfPortsHasAllItsGuises`. [Entry](../bugs/slicer/many-calls-hide-clients.md) |
| K45 | Node.js's DNS lookups go to the wrong request | open | One cause is fixed: `Lookups.ThoseThatEndTogetherGoWithTheirOwnCalls`. Its first case was not run again. [Entry](../bugs/slicer/lookups-that-end-together.md) |
| K46 | On incidents that it has never met, 3 of 20 first answers mislead, and 3 more are vague | open (not yet tried) | |
| K47 | The suite's incidents get too small a share or the wrong kind | open (not yet tried) | |
| K48 | On an overloaded machine a small rise hides hung requests, and a cause that follows a deploy gets too small a share | open | A hang now comes before a small rise (`Overlaps.AFewHungRequestsComeBeforeASmallRise`). The share after a deploy was not tried: `moved_by_deploy` passed its one run on a busy machine. [Entry](../bugs/answers/small-news-first.md) |
| K49 | A background job that holds a lock while it waits in `epoll` or `select` is not named as the holder | mended | `PollingHolder.SoDoesOneInEpoll`. [Entry](../bugs/slicer/holder-in-a-poll-was-idle.md) |
| K50 | If a caller corks a request and is slow to write the rest, the cork is blamed | mended | `CorkingProxy.IsItselfToBlameForWritingSlowly`. [Entry](../bugs/slicer/slow-upload-blamed-on-a-cork.md) |
| K51 | For a dead standby or a failed TLS handshake, the verdict stops one server short | open (not yet tried) | |
| K52 | A call that nobody awaits is blamed while its request sleeps on a timer | open (not yet tried) | |
| K53 | Long polls at a new endpoint are a hang until the first one ends | open | A fix hid deadlocks at new endpoints, and was undone. `verdicts/first_long_polls`. [Entry](../bugs/answers/calm-without-evidence.md) |
| K54 | Brief pauses within 10 s of an incident pass for noise, and `why` explains the one that has ended | open (not yet tried) | `Incidents.EvenTwoPausesJustAfterAnother` |
| K55 | Of three or more untraced threads that take the CPU, the busiest is blamed for more than its part | open (not yet tried) | |
| K56 | Outside Java and Python, a pool with one connection left is called a `lock` | mended | It is marked as inferred: `Kinds.ThreadsThatOnlyWakeOneAnotherInTurnProveNoLock`. [Entry](../slicer/evidence-of-waits.md) |
| K57 | Real, recurring stalls pass for noise, and `why` says calm | open (not yet tried) | `Noise.HidesNoStallsBehindASpikeInTheCalm` |
| K58 | Calm traffic is reported as a rise | open | Chance failures now meet a higher bar. Bursts of latency stand: `Noise.PassesForNoRiseEvenInAShortHistory`. [Entry](../bugs/answers/incidents-in-baselines.md) |
| K59 | `incidents` merges or drops one of two incidents that are close together | open | Both merged seeds are mended. 17 of 2,000 unseen seeds still hide one: `Stories.AreToldTruly`. [Entry](../bugs/answers/incidents-cut-in-the-wrong-place.md) |
| K60 | `incidents` over a long range misses a short incident of one host | open (not yet tried) | `Fleet.SoAreThoseThatHarmFewRequests` |
| K61 | An endpoint that always fails is always an incident | no bug | The verdict is true ("from the start of the results"), and the manual promises it. Nothing tells such an endpoint from an outage that is older than tracing |
| K62 | A crash loop gets the range and causes of a short rise within it | mended | `Why.IsNotFinalWhileFailuresOutlastARise`. The short rise is told apart, and `incidents` counts restarts. Its first recording was not run again. [Entry](../bugs/answers/failures-in-turn.md) |
| K63 | Verdicts about event loops state false figures | open | The figure is now told for "a request", which it is. The Node.js server that is called one worker was not tried: `verdicts/lone_loop_is_a_worker`. [Entry](../bugs/answers/blocked-at-a-time.md) |
| K64 | The wrong holder can be named | open | A Java waiter's is marked as inferred. Shared locks on files were not tried. [Entry](../slicer/evidence-of-waits.md) |
| K65 | Above about 250 requests a second, shares come from a sample, and moved by 5.5 points at p50 | open (not yet tried) | |
| K66 | The caller of the hot function is named in its place | open | Tried earlier for Java, and not again: `test_an_inlined_function_is_named_and_not_its_caller` |
| K67 | `stacks`, `blame` and shares differ between a cluster and its recordings, and between clusters' sizes | open (not yet tried) | `readers/rows_of_stacks_differ` |
| K68 | A thrashing neighbour in the same cgroup lends its reason, `refault`, to a request's wait for a page | open (not yet tried) | |
| K69 | Under cgroup v1's freezer, a whole sleep is `throttled` | open (not yet tried) | |
| K70 | If only some of a tier's collectors have `--name-routes`, sums count one endpoint as two | open (not yet tried) | Reproduced in `services` and `why`: `readers/mixed_names_sum_apart` |
| K71 | The end of traffic is misread | open | No new fix was tried. `Outages.TheEndOfALoadTestIsNone` |
| K72 | One period can have two p99s | open | No new fix was tried for the state `hang`. `Stalls.SoDoesAHang` |
| K73 | Prometheus's counters can be too high | open (not yet tried) | Now shown by `Counters.KeepNoRequestThatWasOnlyProvisional`. A counter cannot fall, and counting only final windows would let one late host hold up every alert |
| K74 | `missing` can name time in which nothing was lost | open | Snapshots and moved folders cannot be told from a stop and a restore. [Entry](../bugs/cluster/restore-unreported.md) |
| K75 | A cluster that is over half busy gives old answers after a fault, and from 70% final results may never catch up | open | Those fixes did not help: side by side, finals ended 67 s behind with them and 65 s without. `clusters/catch_up`. [Entry](../bugs/join/finals-never-catch-up.md) |
| K76 | A stitcher that is short of memory falls ever further behind | open | The outside script and `disks/waiting_hops_spill` now settle. The four rounds do not, since every window touches all open calls and waiting hops. `test_a_cluster_that_is_short_of_memory_catches_up`. [Entry](../bugs/cluster/overflow-never-catches-up.md) |
| K77 | After faults, data that is not final can fill a small `--disk` for good | mended | `RandomFaults.LeaveNoSmallDiskFullForGood`. [Entry](../bugs/cluster/small-disk-stalls-the-seal.md) |
| K78 | If hosts die by the hundred while stitchers fail, answers get up to 90 s old, and `why` has no cause or a vague one | open (not yet tried) | Round `plague` was not run on the new admission |
| K79 | Questions starve the join | open (not yet tried) | Answers were 2.3 s old in one small run, with no control. `clusters/questions_starve_the_join` |
| K80 | Even at the advised load, cut-off hosts take 11 s to be back in the answers | open (not yet tried) | Final 17 s after the hosts returned. `clusters/late_hosts_return_slowly` |
| K81 | On starved stitchers the seal stood for 65 s with no fault, and live stitchers were marked down | open | Five causes of waste are mended, and no live stitcher was seen marked down since. The seal still stands 60 to 90 s, likely while new owners slice again. `clusters/overloaded_loses_a_stitcher`, `clusters/overloaded_loses_a_zone`. [Entry](../bugs/cluster/starved-work-is-wasted.md) |
| K82 | One dead host stops final results and exports for 15 minutes | open (not yet tried) | A successor cannot be told from a clone of a machine that is cut off. `Losses.AMachineThatHasBeenReplacedHoldsUpNothing` |
| K83 | In an upgrade of one stitcher at a time, the old ones stop and nothing becomes final until the last is new | open | Two new stitchers of three now seal: `Upgrade.OfTwoStitchersOfThreeLetsWindowsBecomeFinal`. With one, nothing does: `Upgrade.OfOneStitcherAtATimeLetsWindowsBecomeFinal` |
| K84 | etcd's members that began without `--certs` get no majority when they are given them | no bug | The members end with a message, and the manual's steps add TLS: `clusters/etcd_restarts_with_certificates` and `clusters/etcd_gets_certificates` pass |
| K85 | Stitchers stop for good if etcd loses a write, and all stored results are given up if its disks are gone | no bug | In its script all stitchers stop, as the first promise says, so none answers falsely. Rebuilding etcd from the stitchers' disks is a missing feature |
| K86 | A collector exits with 1 after 4 billion objects in one stream | mended | `test_a_collector_that_has_used_up_its_ids_goes_on_in_a_new_stream`. `record`, and `collect` with a command, still end with a clear error. [Entry](../bugs/collector/ids-end-the-collector.md) |
| K87 | A dead file server stalls the collector's names, and can hang its stop | open (not yet tried) | It needs a reader for each file system: `test_a_dead_file_server_costs_other_programs_no_names` |
| K88 | Two more stops were left | open (not yet tried) | |
| K89 | The collector's probes can crash a traced program | open | A frozen collector is mended, but for cgroup v1's freezer. No further fix was tried: `test_risky_probes_stay_out_of_a_file_that_is_rewritten`. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| K90 | That lease can fail or delay a deploy | open | Any lease gives `EAGAIN`, and no further fix was tried: `test_a_probed_file_can_be_opened_to_write_without_waiting`. On Linux 6.1 the wait now grows by about 0.5 s for each probed process. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| K91 | By default any local user can send false events and read all results | open | Other users can no longer send. They can still read. [Entry](../bugs/product/any-user-sends.md) |
| K92 | The shared `collector` certificate still sends as any host, enrolled ones too | mended | `Gate.KeepsTheSharedCertificateFromAnEnrolledHostsNameAndStreams`. [Entry](../bugs/product/shared-certificate-speaks-for-all.md) |
| K93 | Whoever has `enrol` can take any unused name, and on Kubernetes root on every node has it | open (not yet tried) | |
| K94 | One enrolled host can hold up all final results, and lie about its connections and the time | open | Only the reopening of another host's stream is mended. [Entry](../bugs/product/shared-certificate-speaks-for-all.md) |
| K95 | Users' text can leave a host in threads' names, by default | open | Second and late names, threads started at work and older forks are now masked (`test_nor_does_work_that_comes_unseen`). Common words and early threads' first names are left: `ThreadNames.SoDoesOneThatIsACommonWord`. [Entry](../bugs/collector/names-from-unseen-work.md) |
| K96 | Paths leak | open | `/users/alice` is masked under every flag, and before hashing (`Routes.APersonIsInNoNameOrIdHoweverFewOrBusy`). Left: `Routes.NorIsOneWhoseNameIsACommonWordOrStandsElsewhere`. [Entry](../bugs/collector/people-in-paths.md) |
| K97 | With `--name-statements` a value can leak, though the manual says that no setting sends one | open | The text cannot tell an alias or unquoted value from a name. Naming only what the server accepts was weighed and not built: `Shape.NorOneThatIsWrittenAsAName`. [Entry](../bugs/collector/value-in-a-valid-statement.md) |
| K98 | The collector parses untrusted bytes with rights that equal root's | no bug | A missing defence, with no false answer or known exploit. BPF's rights can read any memory, and the manual says to treat the collector as root |
| K99 | Data folders, spools and recordings are not encrypted, all users read everything, and commands with `--cluster` are not logged | no bug | Encryption, roles and a log of commands are missing features that the manual names. A caller that trickles is hung up on: `RawPort.ACallerThatTricklesALargeFrameIsHungUpOn` |
| K100 | A guest's kernel once panicked between two collectors' runs | no bug | It is the emulator's. With no stitch running, 2 of 2 guests with a thread for each CPU panicked in patched code within 100 switches of that tracepoint. One on a single thread lived through 300. [Entry](../collector/checked-assumptions.md) |
| K101 | Promises that are weaker than 0.3.0's, and were not put back | open | The returning host's second and `deep-audit`'s refusal hold, and are in the manual again. The advised load is still under 40%: `clusters/catch_up`. [Entry](old-promises.md) |
| K102 | The data folder can pass `--disk`, which the manual says "caps" it | open | Huge answers now reserve memory, but the overflow of slicers and linkers can still pass `--disk`. `disks/overflow_passes_disk`. [Entry](../bugs/cluster/overflow-never-catches-up.md) |
| K103 | Where `perf_event_open` is forbidden, `--memory` is passed "by some megabytes" | open | After the fix of K1, three runs without `perf_event_open` gave 74 MB, 65 MB and a pass. No exact way is known without rights. `test_a_cluster_that_may_not_count_its_faults_stays_within_its_memory`. [Entry](../bugs/cluster/resident-memory-passes-the-limit.md) |
| K104 | Real requests vanish from counts, percentiles and exports because of their origin | open (not yet tried) | Only the missing host's events tell its calls from another client's at its address. `readers/shared_address_uncounted` |
| K105 | A gRPC or HTTP/2 stream that hangs after its headers can be no hang, but a `subscription` that is timed to its first byte | open (not yet tried) | `InMidReply.SoMayTheFirstStreamOfItsMethod` |
| K106 | `why` can say calm while all requests fail | open | The state is now `too_little_data` if most statuses are unseen. Pipelined replies on older connections were not touched. [Entry](../bugs/answers/calm-without-evidence.md) |
| K107 | Some TLS stays unread though docs/support.md says that Python's and Go's is covered | open | Go's wrappers with one `net.Conn` are mended (`test_go_and_the_cpu_are_seen_while_only_the_deputy_has_wider_rights`). Left: `test_anyio_is_read_inside_tls`. [Entry](../bugs/collector/go-tls-under-wrappers.md) |
| K108 | In busy event loops, executors, Netty, Tokio and Erlang, requests swap calls, and in a backlog "most may be wrong" | open | 99.9% is missed. On a new seed, 98.5% of `complete` graphs are exact. Go, Java, Node.js and Python's threads meet it; virtual threads have 99.88, gevent 96.6 and asyncio 94. No proven link is wrong. `test_a_complete_request_has_the_calls_of_its_queued_job`. [Entry](../bugs/slicer/doubts-with-no-rival.md) |
| K109 | A callee's calls over half a second after its reply belong to no request | open (not yet tried) | `LeftOnAThread.ACallLongAfterTheReplyIsStillItsRequests` |
| K110 | With no frames, a message to a feed still passes for a request and its reply | open (not yet tried) | `Guesses.AMessageToAFeedIsNoRequest` |
| K111 | A new pair of stitchers whose clocks disagree goes by the slower until a collector on a third machine starts | open (not yet tried) | Two clocks alone do not show which is right. `Agreement.OfANewPairIsRightThoughOneIsSlow` |
| K112 | If hosts' estimates of the cluster's clock differ by over 500 ms, callees are `unclaimed` | open (not yet tried) | `JoinTest.ACalleeWhoseClockIsSecondsAheadIsStillClaimed` |
| K113 | If a collector pauses and its last request goes on for over a second, its provisional id no longer finds it | mended | `Joined.AnIdFindsItsRequestHoweverMuchLaterThatEnded`. [Entry](../bugs/answers/listed-request-not-found.md) |
| K114 | Four marked guesses left the manual unfixed | open | Mended for io_uring, from Linux 6.3: `test_so_is_one_that_io_uring_has_written_to`. The other three stay marked guesses. [Entry](../bugs/collector/unseen-uring-writes.md) |
| K115 | `otlp` can send a span twice after a restart or failover | open (not yet tried) | Reproduced by `history` |
| K116 | Some time gets the wrong kind or owner, with no mark | open (not yet tried) | Only throttling has an expected failure: `test_cause_is_named` |
| K117 | Some holders are never named | open | The last reader is marked as inferred. [Entry](../slicer/evidence-of-waits.md) |
| K118 | Two failing fault tests became expected failures | mended | The rounds again fail on one byte too many, and `disks/waiting_hops_spill` is a plain test again. [Entry](../bugs/cluster/resident-memory-passes-the-limit.md) |
| K119 | `graphs/firewall_quick_port_reuse` allows 5% of marked wrong graphs, where 0.3.0's allowed none | open | The old limit is back, and fails with 2 marked wrong graphs of 12,000: `graphs/firewall_quick_reuse_is_exact`. [Entry](../lab/eased-tests.md) |
| K120 | Expected failures of 0.3.0 were rewritten to pass, or deleted, with no full fix | open | Ten unit tests and three scripts of 0.3.0 are back as expected failures. Six tests whose interfaces are gone are not. [Entry](../lab/eased-tests.md) |
| K121 | The witness excuses more | open | Refused deep audits and thinned verdicts follow the manual, and `plague` never judged ages. The 5 s after an upgrade are judged by `test_an_upgrade_changes_no_request`. [Entry](../lab/eased-tests.md) |
| K122 | The simulation skips checks whenever hosts can be given up | mended | `RandomFaults.BreakNoPromise` asserts progress in every seed. On tight or slow disks, while hosts are shown as slowed, the bound is 50 s from the acknowledgement. [Entry](../lab/the-simulation-asserts-progress.md) |
| K123 | Other tests are weaker | open | Two bounds on rounds are back and pass, and the third is 3 in place of 2. Two tests were found as strict. The neighbours' old workload failed 1 run of 10: `graphs/neighbours_of_short_requests`. [Entry](../lab/eased-tests.md) |
| K124 | The corpus's scores were lowered | open | Now 3 graphs short, and not 14: `test_the_corpus_has_as_many_complete_graphs_as_it_ever_had` |
| K125 | Tests were deleted with their code or their releases | open | Two tests asserted internals that are gone. The others need collectors of 0.1.0 and 0.2.0: `clusters/old_collector_is_taken`. [Entry](../lab/eased-tests.md) |
| K126 | CI once refused a submission because the unit test `system` failed after 31 s | not reproduced | 422 runs under load passed. A stall of over 12 s in the test's reader fails it, and 97bfdf9d took that reader's work out. [Entry](../bugs/lab/tests-that-failed-once.md) |
| K127 | Several tests fail by chance on a busy machine | open | Its live scripts show K25 and K48. Pipelined PostgreSQL passed 32 runs under load. The public cases were not run. [Entry](../bugs/lab/tests-that-failed-once.md) |
| K128 | Most fault and regression tests are outside CI | open (not yet tried) | |
| K129 | Most expected failures do not run in CI, and four rows have none | open (not yet tried) | |
| K130 | The last changes had little checking | open (not yet tried) | |
| K131 | docs/accuracy.md predates the last changes, and is better than the last run | open (not yet tried) | |
| K132 | Never run at scale | no bug | A gap in testing that the manual names. One machine cannot close it |
| K133 | arm64 has run only under emulation, which cannot show faults in the order of memory | no bug | Likewise. No arm64 machine was at hand, and the guests were not run again |
| K134 | No test boots Linux 6.18, on which the collector failed to load for a time | no bug | Likewise. None of those platforms was run |
| K135 | The chart has never run under a kubelet, and etcd 3.6 only as a stand-in | no bug | Likewise. No kubelet was run |
| K136 | Skipped tests | no bug | The disabled test passed once by hand, in 21 minutes and 5.7 GB, which is too much for the gate. The others skip for what a machine lacks |
| K137 | Two more workloads were eased, which neither closing note mentions | open | On a full disk, 15 s without etcd cost 8.5 s of final graphs: `Retention.NorDoesAnOutageOfEtcdCostGraphsOnAFullDisk`. The shop's test keeps its easier workload, with bounds as strict. [Entry](../lab/eased-tests.md) |
| K138 | The witness's count of real requests has gaps | mended | `test_a_doctored_history_fails`. Whether graphs are right is left to the suite and the corpus. [Entry](../lab/eased-tests.md) |

## Promises that were weakened, dropped or contradicted

| Item | What | State | Test, or what is left |
|---|---|---|---|
| W1 | Final verdicts may change | open | As K13 and K14 |
| W2 | An upgrade can lower a settled count | open (not yet tried) | |
| W3 | Windows need not name a crashed collector's host | mended | The code did name the host, and the manual promises it again. `Absences.LieBetweenADeathAndItsSuccessorWhicheverOpensFirst` |
| W4 | Lists and counts leave out real requests | open (not yet tried) | As K104 |
| W5 | Earlier collectors are refused | open | Users gain nothing by it: `clusters/old_collector_is_taken`. [Entry](old-promises.md) |
| W6 | Rolling upgrades are gone | open | As K83 |
| W7 | Memory can pass its limit again | mended | As K1: the rounds peak at 57 to 59 MB of 64. [Entry](../bugs/cluster/resident-memory-passes-the-limit.md) |
| W8 | More leaves a host by default | no bug | The changelog told of names and operations, and now of codes too. `--kernel-only` sends none. [Entry](old-promises.md) |
| W9 | The collector has more rights | no bug | The changelog told of the rights, which give functions' names and TLS. [Entry](old-promises.md) |
| W10 | Programs can wait for the collector | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W11 | Provisional answers are held to less | open | The promise is in the manual again, and the witness checks it. K29 still breaks it. [Entry](../bugs/product/three-promises-dropped.md) |
| W12 | A replaced machine holds up final results | open (not yet tried) | As K82. `Losses.AMachineThatHasBeenReplacedHoldsUpNothing` |
| W13 | Summaries lose detail after a day | no bug | The changelog told of thinning, which lets weeks fit. Counts and incidents stay: `Thinning.*`. [Entry](old-promises.md) |
| W14 | A restore's loss need not have a number | mended | `Losses.WhatARestoreFromBackupTakesAwayIsCounted`. The manual says so again. [Entry](old-promises.md) |
| W15 | `proven` and `complete` have new exceptions | open | Not tried here. It stands while any expected failure has a wrong graph that is `complete` or `proven`, such as those of `SideJobs` |
| W16 | Shares come from a sample | open | As K65. Not tried here, and it has no expected failure |
| W17 | An authority's key is kept | no bug | Both authorities of 0.3.0 still lose their keys: `Certificates.NoAuthoritysKeyIsKeptButTheHostsAndOnlyByStitchers`. The hosts' key came with enrolment, and the manual now gives its power. [Entry](old-promises.md) |
| W18 | `otlp` sends less by default | mended | `readers/otlp_stopped_exit_0`, `readers/otlp_of_lost_results`. The manual has the exit codes again, and the changelog told of the defaults. [Entry](old-promises.md) |
| W19 | Less may wait for a caller | open (not yet tried) | As K7. `JoinTest.SoCanAnyNumber` |
| W20 | Failover may take 11 s | open | A killed stitcher is replaced in 3 s again: `Overflow.DelaysNoTakeoverFromAStitcherThatWasKilled`. One that freezes or loses power while short of memory, or now while starved of CPU, takes up to 11 s. [Entry](../bugs/cluster/starved-stitchers-collapse.md) |
| W21 | A cluster must be idler, and does less | open (not yet tried) | As K75. `clusters/catch_up` |
| W22 | Causes are right less often than in 0.2.0 | open | As K47: `test_cause_is_named`. The suite was not run again |
| W23 | A cut-off stitcher's lag has no number | open (not yet tried) | As K12. `FinalAnswers.AreNotTakenBackByStitchersThatHaveJustLostEtcd` |
| W24 | A question fails rather than get a smaller answer | mended | The code kept it, and the manual says it again. `TwoDown.FailAQuestionAboutFinalWindowsOrLeaveItsAnswerWhole`. [Entry](../bugs/product/three-promises-dropped.md) |
| W25 | The audit's totals never expire | mended | `Scenario.ResultsExpireInStepsAndTheLedgerStays`. The manual says so again. [Entry](old-promises.md) |
| W26 | A full node keeps answering | mended | Both sentences are back in the manual. `LateHosts.AnswersStayFreshWhenResultsThatWaitHaveFilledTheirShareOfTheDisk`, and every seed checks `--disk` |
| W27 | The targets for single faults | open | Three times capacity has scripts again, in tests/known, in which nothing crashed. The other targets were not tried |
| W28 | Late data is added within seconds | open (not yet tried) | As K80. `clusters/late_hosts_return_slowly` |
| W29 | Guards against copied folders and newer spools | no bug | On real processes a copied folder exits with 2, a stitcher refuses a partial restore, and 0.3.0 leaves a newer spool alone |
| W30 | Batches go around an owner that cannot be reached | mended | Two sentences are back in the manual; the third is only tested. `Silence.AHostThatCannotReachItsOwnerSendsThroughAnother`, `Silence.AHostWhoseBatchesAreTooEarlyIsNotSilent`, `Shipping.AnInheritedStreamEndsOnlyOnceItsSuccessorIsOnTheRoster` |
| W31 | `replay` drops nothing, and `deep-audit` says what has expired | mended | `test_a_recording_that_is_given_twice_counts_once`, `test_a_deep_audit_says_that_batches_have_expired`, `clusters/replay_waits_for_room`. [Entry](old-promises.md) |
| W32 | No request is built from half of its events | mended | The code kept it, and the manual says it again. `BatcherTest.AHoleIsEmptiedCountedAndMarked`. [Entry](../bugs/product/three-promises-dropped.md) |
| W33 | No redirect goes down to HTTP | no bug | On real processes no redirect leads to HTTP, and another origin gets no header or certificate |
| W34 | The page loads nothing from elsewhere, and TLS is 1.2 or later | no bug | On real processes TLS 1.1 is refused, the policy is `default-src 'self'`, and a token in a link is not taken |
| W35 | What a collector's certificate and old keys cannot do | mended | `test_a_collectors_certificate_changes_no_final_result` and two older tests. [Entry](old-promises.md) |
| W36 | Bounds on percentiles, and the least rise that is found | open | The least rise is back in the design note (`History.FindsHalfASecondEvenInALongHistory`). The percentiles of `profile` and of hosts and edges can still be above the slowest request |
| W37 | A killed or frozen collector does no harm | open | As K89. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W38 | Whether memory stays within `--memory` | mended | As K1. The four rounds still fail, but only on K76. [Entry](../bugs/cluster/resident-memory-passes-the-limit.md) |
| W39 | Whether a wrong graph has doubts | open | As W15. The stronger promise stands |
| W40 | Whether applications wait | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W41 | Whether a permalink's verdict stays | open | As K13 and K14 |
| W42 | Whether an upgrade changes counts | open (not yet tried) | |
| W43 | Whether counts are exact beside a silent host | open (not yet tried) | As K28 |
| W44 | Whether a full disk recovers | mended | `RandomFaults.LeaveNoSmallDiskFullForGood`. [Entry](../bugs/cluster/small-disk-stalls-the-seal.md) |
| W45 | Whether a drain deletes results | open | `drain --help` now says what the manual says. A drain onto full disks still deletes the oldest results (K19) |
| W46 | The silence limit's default differs from the same value given | mended | The flag has no default any more. `Silence.ByDefaultAHostIsWaitedForUntilItIsRetired`. [Entry](../bugs/cluster/live-host-sealed-out.md) |
| W47 | Whether collectors have a deadline in an upgrade | open | As W5. The page on installing now gives their deadline |
| W48 | Which range a bare `why` takes | mended | `why --help` now says what the manual says. It has no test |
| W49 | What `--name-routes` sends | mended | `--help` now says what the page on privacy says. It has no test |
| W50 | Whether a reader can get the key of endpoints' ids | mended | `RawPort.AnotherUserMayNotActAsACollector`. [Entry](../bugs/product/any-user-sends.md) |
| W51 | The chart hands out the shared certificate | no bug | The manual's command turns enrolment on, and makes no shared secret. The default keeps older installations working, and the manual says what it shares |
| W52 | Whether a rolling update waits for two copies | no bug | Only the last stitcher to be updated stops waiting, so no sound one is stopped: `Readiness.WaitsOnlyAWhileForARepairThatAMissingMemberHoldsUp`. Both pages now say so |
| W53 | Whether results depend on the number of stitchers | open | Both pages now name the exception, which is the known issue of `over_limit`. Not tried here |
| W54 | A lone stitcher keeps one copy | no bug | As K17. The promise is for a batch or the results made from it |
| W55 | Events can be `open`, and graphs expire | no bug | The promise and the manual state these conditions, and answers say what has expired |
| W56 | "Every host" has exceptions | open | As K4 |
| W57 | "Never change" has exceptions | open | As K13 to K15 |
| W58 | Blame sums up only with `unknown` | no bug | The promise says so itself, and unexplained time is never given to a tier |
| W59 | Some losses have no number | open | As K8: `Losses.OfACollectorThatIsDestroyedWithItsSpoolHaveANumber` |
| W60 | Some requests are not traced, and most links are inferred | no bug | Missing features that the limits name. Each inferred link says so |
| W61 | Verdicts can be vague, wrong or old | open | `Stories.AreToldTruly`, `test_cause_is_named` and `clusters/catch_up` |
| W62 | Some holds of locks are not seen | no bug | A hold that makes nobody sleep leaves no event, and a short wait stays the waiter's own. Read, and not run |
| W63 | The full scale was only simulated | no bug | A gap in testing. The manual calls those hosts simulated |
| W64 | A drain, or the loss of etcd, loses results | open | The drain is K19. The loss of etcd is the missing feature of K85 |
