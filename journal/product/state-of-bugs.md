# The state of every reported bug

The bug round began at 0.4.0 (d043e59c) with 138 known bugs (K), 64 weakened promises (W) and the finds of outside checks.
Each is **mended**, **open**, **not reproduced** or **no bug**. One that is mended in part is open. "Not yet tried" means that nobody has tried to mend it in this round, though an earlier fix may have fallen short.
States come from the menders' reports and the entries in `bugs/`. The [README](../../README.md#known-issues) has a line for each open one, but most K and W items have no expected failure yet.

Of 359 items: 122 mended, 3 no bug, 41 open, 193 open (not yet tried).

## Finds of the outside checks

Each is named by its check and its script. Those of `page` and `unscripted` have no script. The checks `record`, `connectors`, `tools` and `fix-*` ran during the round.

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
| `collector/task_after_its_reply` | open | The wrong proof is mended, and its script passes. The call still goes to the next request, as `inferred`. [Entry](../bugs/collector/asyncio-names-a-later-request.md) |
| `collector/task_limit_ends_the_collector` | mended | `test_a_collector_that_can_start_no_thread_still_names_functions`. [Entry](../bugs/collector/task-limit-ends-collector.md) |
| `collector/terminated_replay_counts_twice` | mended | `test_a_stopped_replay_goes_on_and_counts_once`. [Entry](../bugs/shipping/stopped-replay-counts-twice.md) |
| `collector/unmount_fails_after_a_stop` | open | Mended for its case. A Go program or a probed library keeps its volume busy for about a second. [Entry](../bugs/collector/unmount-is-busy.md) |
| `core/deleted_not_thinned` | mended | `Thinning.ComesBeforeDeletingWhateverTheSizeOfGraphs`. [Entry](../bugs/cluster/deleted-not-thinned.md) |
| `core/failed_deletes_leak_disk` | mended | `Retention.AFolderThatRefusesChangesForAWhileCostsNoResultAndNoRoom`. [Entry](../bugs/cluster/failed-deletes-leak-disk.md) |
| `core/repair_lacks_linkers` | mended | `Progress.ARepairKeepsTheLinkersThatLateHostsNeed`. [Entry](../bugs/join/repair-lacks-linkers.md) |
| `core/seal_stops_for_good` | mended | `Progress.HostsThatAFullDiskHoldsBackAreNotWaitedFor`. [Entry](../bugs/cluster/seal-waits-for-hosts-that-wait-for-it.md) |
| `core/slow_disk_holds_all` | mended | `BadDisks.OneThatKeepsStallingHoldsUpNoResults`. [Entry](../bugs/cluster/slow-disk-holds-all.md) |
| `core/zone_said_safe` | mended | `Safety.WhatIsCalledSafeCanBeDestroyedAtThatMoment`. [Entry](../bugs/cluster/zone-said-safe.md) |
| `graphs/asyncio_descriptor_reused` | mended | `test_only_the_task_that_serves_an_open_connection_is_proof`. [Entry](../bugs/collector/asyncio-names-a-later-request.md) |
| `graphs/file_lock_holder` | mended | `Holders.AThreadThatFoundAFileLockFreeIsNotBlamedForTheTimeBefore`. [Entry](../bugs/slicer/file-lock-before-its-holder.md) |
| `graphs/go_queue_complete` | open | Its script passes, by a doubt. A request whose job was queued still lacks that job's call, with none. [Entry](../bugs/slicer/go-job-queue.md) |
| `graphs/jaeger_header` | mended | `Http1.NotesEveryKindOfTraceId`. [Entry](../bugs/collector/jaeger-header.md) |
| `graphs/long_reply_head` | mended | `test_a_reply_with_a_long_head_keeps_its_frames`. [Entry](../bugs/collector/long-reply-head.md) |
| `graphs/mariadb_conflict` | mended | `Mysql.AConflictWithAnotherTransactionIsAFailure`. [Entry](../bugs/collector/mariadb-conflict-is-no-failure.md) |
| `graphs/mongo_compressed` | mended | `Mongo.ACompressedMessageIsReadLikeAnother`. [Entry](../bugs/collector/mongo-compressed.md) |
| `graphs/mysql_load_data` | mended | `Mysql.EveryReplyEndsWithItsLastByteHoweverItIsCutOrPacked`. [Entry](../bugs/collector/mysql-reply-ends-at-a-pause.md) |
| `graphs/mysql_reply_pauses` | open | Mended where the traffic is read, and its script passes. Not inside TLS that is not read. [Entry](../bugs/collector/mysql-reply-ends-at-a-pause.md) |
| `graphs/mysql_value_leaks` | mended | `Shape.HasNoValueOfAValidStatementWhateverTheSetting`. [Entry](../bugs/collector/value-in-a-valid-statement.md) |
| `graphs/php_page_pauses` | mended | `Lifetime.AReplyWithNoFramesGoesOnAfterALongCall`. [Entry](../bugs/slicer/page-pauses-for-a-query.md) |
| `graphs/pings_count` | mended | `Postgres.AnEmptyQueryIsAPing`. [Entry](../bugs/collector/pings-count.md) |
| `graphs/postgres_error_in_pipeline` | mended | `Postgres.WhatIsSkippedAfterAnErrorIsOwedNoReply`. [Entry](../bugs/collector/postgres-skips-to-sync.md) |
| `graphs/redis_resp3_unsubscribe` | mended | `Redis.AnUnsubscribeIsOwedNoReply`. [Entry](../bugs/collector/redis-unsubscribe-owes-a-reply.md) |
| `graphs/set_statement` | mended | `Shape.AStatementWithLimitsIsThatStatement`. [Entry](../bugs/collector/statement-ids-used-up.md) |
| `graphs/task_outlives_its_wait` | open | Its script passes, but up to 0.5% of `complete` graphs are still wrong. [Entry](../bugs/slicer/helper-outlives-its-request.md) |
| `graphs/thread_after_reply` | open | Its script passes, but up to 0.5% of `complete` graphs are still wrong. [Entry](../bugs/slicer/helper-outlives-its-request.md) |
| `graphs/timed_out_callee_lost` | mended | `Callee.ThatIsSlowIsToldOfInEachWindowUntilItIsFiled`. [Entry](../bugs/slicer/timed-out-callee-lost.md) |
| `graphs/uuid_lists` | mended | `Shape.AListOfCastsOrCallsIsTheSameAtAnyLength`. [Entry](../bugs/collector/statement-ids-used-up.md) |
| `history/late_callee_turns_external` | open | Only `services` keeps the tier. [Entry](../bugs/answers/dead-callee-lost-its-tier.md). `clusters/late_callee_turns_external` |
| `history/short_list_has_no_note` | mended | `Notes.EveryAnswerAboutATimeThatHasEndedSaysIfItLacksAHost`. [Entry](../bugs/answers/short-list-had-no-note.md) |
| `operator/deep_audit_false_alarm` | mended | `DeepAuditTest.SaysThatBatchesWentWithADiskThoughTheirHostHasOthers`. [Entry](../bugs/cluster/deep-audit-false-alarm.md) |
| `operator/lost_events_stay_open` | mended | `Audit.CountsAsLostWithTheDisksAllThatIsInNoResult`. [Entry](../bugs/cluster/lost-events-stay-open.md) |
| `operator/newer_collector_drops` | mended | `Shipping.WhatAStitcherCannotReadWaitsForItsUpgrade`. [Entry](../bugs/shipping/refused-batches-deleted.md) |
| `operator/newer_collector_is_late` | open | Its script passes, since the windows name the host. Its events are still `late`. [Entry](../bugs/cluster/late-events-unnamed.md) |
| `operator/old_enrol_outlives_rotation` | mended | `test_a_host_goes_from_the_shared_certificate_to_its_own_and_on_to_a_new_set`. [Entry](../bugs/product/old-enrol-outlives-rotation.md) |
| `operator/own_hosts_authority` | mended | `Certificates.TheHostsAuthorityMayHaveAnyKindOfKeyAndItsFileOnlyThat`. [Entry](../bugs/product/certificates-as-people-keep-them.md) |
| `operator/restore_listed_for_good` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/restore_of_old_copy_unreported` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/restore_unreported` | mended | `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`. [Entry](../bugs/cluster/restore-unreported.md) |
| `operator/revoke_forgotten` | mended | `Gate.NorOneThatAnotherClusterSigned`. [Entry](../bugs/product/revocation-forgotten.md) |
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
| `verdicts/later_tier_dies` | mended | `Outages.*`. [Entry](../bugs/answers/outages-were-no-periods.md) |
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
| `record/gaps_move_calls` | open | 2 of 2,454 graphs are still wrong. [Entry](../bugs/collector/first-request-after-a-gap.md). `graphs/gaps_move_calls` |
| `record/namesake_hides_absence` | mended | `Absences.AreNotEndedByAnotherCollectorOfTheSameName`. [Entry](../bugs/cluster/namesake-hides-an-absence.md) |
| `record/older_request_gives_calls_away` | open | Detaching a helper's guessed jobs left 2 to 5 of 5 wrong. `graphs/older_request_gives_calls_away` |
| `record/overflow_drops_earlier_statuses` | mended | `Holes.CostNothingOfWhatCameBefore`. [Entry](../bugs/collector/overflow-drops-earlier-statuses.md) |
| `record/reply_in_a_gap_hangs` | open | The false hang is mended. A later run of its script still listed one request of 4.5 s as 45 s. [Entry](../bugs/slicer/reply-in-a-gap-hangs.md). `verdicts/reply_in_a_gap_hangs` |
| `connectors/dead_database_behind_pooler` | open (not yet tried) | `verdicts/dead_database_behind_pooler` |
| `connectors/escaped_tier_silences_alerts` | mended | `Filters.TakeANameAsItIsShown`. [Entry](../bugs/answers/escaped-name-was-unknown.md) |
| `connectors/other_tiers_failures_alert` | mended | `Overlaps.AnotherTiersFailuresAreNoPartOfARise`. [Entry](../bugs/answers/another-tiers-failures-fired-an-alert.md) |
| `connectors/otlp_redirects` | mended | `test_a_relative_redirect_leads_where_it_would_in_a_browser`. [Entry](../bugs/answers/relative-redirects.md) |
| `connectors/otlp_tls_reply_resent` | mended | `test_only_a_receivers_own_reply_counts_as_delivery[a long head]`. [Entry](../bugs/answers/export-resent-what-was-taken.md) |
| `connectors/pool_timeout_is_a_sleep` | open (not yet tried) | `verdicts/pool_timeout_is_a_sleep` |
| `connectors/pooler_pause_blames_database` | open (not yet tried) | Its script showed the bug in none of 9 later runs. Six were void, and in two of those at least the pause of 8 s passed for noise (K57). `verdicts/pooler_pause_blames_database` |
| `connectors/restart_counts_old_requests` | open (not yet tried) | `readers/restart_counts_old_requests` |
| `connectors/retired_loss_has_no_alert` | open (not yet tried) | `readers/retired_loss_has_no_alert` |
| `connectors/slow_again_is_calm` | open (not yet tried) | `verdicts/slow_again_is_calm` |
| `connectors/time_of_day_after_clock_change` | mended | `TypedRange.ATimeWithNoZoneIsTheTypists`. [Entry](../bugs/answers/time-of-day-after-a-change-of-clocks.md) |
| `connectors/trace_arrow_has_no_slice` | mended | `test_every_arrow_of_a_trace_starts_in_a_slice`. [Entry](../bugs/answers/arrow-with-no-slice.md) |
| `tools/collector_keeps_a_wrong_pod` | open (not yet tried) | `clusters/collector_keeps_a_wrong_pod` |
| `tools/drained_unit_joins_again` | open (not yet tried) | `clusters/drained_unit_joins_again` |
| `tools/full_spool_loses_silently` | mended | `Spool.CountsWhatIsLostOnADiskThatCanMakeNoFile`. [Entry](../bugs/shipping/no-file-for-the-count.md) |
| `tools/hung_spool_at_start` | open (not yet tried) | `disks/hung_spool_at_start` |
| `tools/hung_spool_stops_tracing` | open (not yet tried) | `disks/hung_spool_stops_tracing` |
| `tools/or_keep_keeps_a_useless_certificate` | mended | `test_only_a_certificate_of_this_host_and_set_is_kept`. [Entry](../bugs/product/or-keep-keeps-a-useless-certificate.md) |
| `tools/pod_takes_anothers_ip` | open (not yet tried) | `clusters/pod_takes_anothers_ip` |
| `tools/restore_without_birth_times` | open (not yet tried) | `disks/restore_without_birth_times` |
| `tools/zones_roll_together` | open (not yet tried) | `clusters/zones_roll_together` |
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
| `page/baseline_drops_end` | open (not yet tried) | |
| `unscripted/parallel_callee_share` | open (not yet tried) | |
| `unscripted/writer_preferring_lock` | open (not yet tried) | |
| `unscripted/asyncio_executor_full` | open (not yet tried) | |
| `unscripted/ports_run_out` | open (not yet tried) | |
| `unscripted/node_to_jetty` | open (not yet tried) | |
| `fix-collector/site_services_merge` | mended | `Units.OfATemplateForSitesStayApart`. [Entry](../bugs/collector/unlike-services-one-tier.md) |
| `fix-collector/pg_cursor_merges` | mended | `Postgres.RowsThatComeBeforeTheirFlushEndWithTheirLast`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/mysql_older_connection` | mended | `Mysql.OrByAStatementWhoseHeaderWasReadApart`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/mysql_rows_then_update` | mended | `Mysql.FindsTheEndOfRowsThatWereNotCopiedOrSaysThatItMissedIt`. [Entry](../bugs/collector/faults-of-the-new-frames.md) |
| `fix-collector/ping_pong_hides_requests` | mended | `Redis.APlainPingMayBeAllThatAConnectionHas`. [Entry](../bugs/collector/pings-count.md) |
| `fix-collector/asyncio_task_has_the_reader` | open (not yet tried) | A fix of this round falls short |
| `fix-collector/asyncio_timed_out_task` | open (not yet tried) | A fix of this round falls short |
| `fix-collector/thread_outlives_with_calls` | open | Keeping a forked thread at its first job left 140 of 975 wrong |
| `fix-cluster/reenrol_is_late` | open | Its script passes. The seal waits for such a host for only 10 minutes |
| `fix-cluster/replay_leave_forgotten` | mended | `Roster.AReplayThatHasLeftIsRetiredThoughTheStitchersRestart`. [Entry](../bugs/shipping/stopped-replay-counts-twice.md) |
| `fix-cluster/replay_resume_retired` | mended | Its script passes, and it has a unit test of the roster. Only the script covers the call in `replay.cc` |
| `fix-cluster/revoke_after_rebuild` | mended | Its script passes. `revoke` still exits with 1. [Entry](../bugs/product/revocation-forgotten.md) |
| `fix-cluster/snapshot_restore` | open | A new era on a collector's word would let one host shut out all others |
| `fix-cluster/duplicate` | open (not yet tried) | |
| `simulation/lasting_seeds_28_34_94` | open (not yet tried) | With tight memory and a nearly full disk, a step stays under way for over 20 s |
| `simulation/seed_21174` | open (not yet tried) | `results_lost` on a lone stitcher whose disk gives errors, after a drain. 0.4.0 does the same |
| `fix-cluster/second_stranger` | open (not yet tried) | After a move from a cluster that never returns, the next stranger empties the spool |
| `fix-answers/two_step_callee` | mended | `Culprit.MayAnswerAnyNumberOfCallsBeforeTheOneThatFails`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/unchanged_404_blamed` | mended | `Culprit.IsNoCacheThatMissesAsOftenAsEver`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/cache_miss_blamed` | mended | `Culprit.IsNoCacheThatMissesAsOftenAsEver`. [Entry](../bugs/answers/errors-began-in-the-wrong-tier.md) |
| `fix-answers/quick_call_hangs` | mended | `Culprit.OfTimeOutsIsJudgedByTheSameOperation`. [Entry](../bugs/answers/failures-were-blamed-by-calls.md) |
| `fix-answers/quiet_deploy` | open | New with the fix that keeps outages listed. Results do not say when a program started. [Entry](../bugs/answers/outages-were-no-periods.md) |
| `fix-answers/half_close` | mended | `Ends.OnlyAResetShowsThatItWasNotRead`. [Entry](../bugs/answers/time-outs-did-not-fail.md) |
| `fix-answers/followers` | mended | `Export.FollowersThatAreStoppedAtRandomSendEveryWindowBetweenThem`. With `--range`, a restart still sends all of it again. [Entry](../bugs/answers/follower-forgot-its-place.md) |
| `fix-answers/listener_closed` | open | Results hold nothing of refused connections, so it looks like a pause of clients. [Entry](../bugs/answers/outages-were-no-periods.md) |
| `fix-answers/h2_timeouts` | open | A cancelled stream counts only in `services` and the metrics. [Entry](../bugs/answers/time-outs-did-not-fail.md) |

## Bugs that the journal and the history showed

| Item | What | State | Test, or what is left |
|---|---|---|---|
| K1 | Resident memory passes `--memory` | open (not yet tried) | Reproduced by `history` |
| K2 | On a tmpfs or a full disk the memory cap fails | open (not yet tried) | |
| K3 | Windows become final without a live host | mended | `Progress.ByDefaultAHostIsWaitedForAsLongAsThereIsRoom`, in the simulation only. [Entry](../bugs/cluster/live-host-sealed-out.md) |
| K4 | A collector that starts while it alone is cut off is not waited for | open | The windows name the host. Its events are still `late`. [Entry](../bugs/cluster/late-events-unnamed.md) |
| K5 | A replayed host that is given up and goes on loses hops to `background` | open (not yet tried) | |
| K6 | A host that is given up, and returns before the seal, loses the requests that were open at the cut | open (not yet tried) | |
| K7 | Acknowledged hops are shed as `over_limit`, and final graphs then depend on the cluster's size | open | The limit of 60 s is mended (`history/k007_shed`). Those on bytes stand. [Entry](../bugs/join/long-request-loses-its-callees.md) |
| K8 | Some losses have no number | open | Nothing that survives knows the number |
| K9 | A restore loses acknowledged events, at times with no number or no trace | open | Snapshots and moved folders cannot be told from a stop and a restore. [Entry](../bugs/cluster/restore-unreported.md) |
| K10 | A stream that the cluster has forgotten is refused, and its loss gets the wrong reason | mended | `Shipping.WhatAStitcherCannotReadWaitsForItsUpgrade`. [Entry](../bugs/shipping/refused-batches-deleted.md) |
| K11 | Final results can change after etcd goes back | open (not yet tried) | |
| K12 | A stitcher can take back "final" | open (not yet tried) | `history` did not reproduce it in 36 pairs of answers, but the manual admits it |
| K13 | An upgrade changes answers about final time | open (not yet tried) | |
| K14 | Final answers change when graphs expire | open | `profile` has a note on partial expiry. Its gains still change |
| K15 | Thinning changes a final incident's figures | open (not yet tried) | |
| K16 | Two lost disks lose acknowledged events and final results | open (not yet tried) | Reproduced by `history` |
| K17 | A lone stitcher acknowledges with one copy | open (not yet tried) | |
| K18 | A collector can hand its spool to another cluster | open | Mended for the first move. See `fix-cluster/second_stranger`. [Entry](../bugs/shipping/stranger-empties-the-spool.md) |
| K19 | Final results are deleted before their age | open | A late host no longer deletes results. The rest stands. [Entry](../bugs/cluster/overflow-deletes-history.md) |
| K20 | Events of a refused collector become `late` | open (not yet tried) | |
| K21 | On Linux 6.1 a wake in a nested interrupt is lost uncounted | open (not yet tried) | |
| K22 | A collector's death can go uncounted | mended | `Losses.OfAHostThatWasGivenUpAreCountedThoughTheStitchersDieAsItsSuccessorComes`. [Entry](../bugs/cluster/death-forgotten-in-a-restart.md) |
| K23 | A final list of requests can lack its note about absent hosts | mended | `MovingExtent.*`. [Entry](../bugs/answers/extent-moves-under-a-question.md) |
| K24 | Requests that give tasks to a pool at almost the same time swap calls, and say `complete` | open (not yet tried) | |
| K25 | Behind a firewall that rewrites sequence numbers, up to 10% of graphs are wrong, and most of those say `complete` | open (not yet tried) | |
| K26 | A periodic job that a thread or goroutine runs in mid-request is that request's work, as `proven` | open (not yet tried) | |
| K27 | Other requests are `complete` and wrong too, though Limits says that such cases are marked | open (not yet tried) | |
| K28 | A host that is silent from a new cluster's start keeps all fresh requests from being counted | open (not yet tried) | Reproduced by `history` |
| K29 | A late host's callees count as provisional requests | open (not yet tried) | |
| K30 | If tracing starts in a backlog behind HTTP/2, a quarter or more of requests get each other's calls | open (not yet tried) | |
| K31 | On a busy machine only 80 to 97% of graphs through Java's gRPC are exact | open (not yet tried) | |
| K32 | With `--kernel-only`, a connection's first two requests are not listed if they have a TLS handshake's sizes | open (not yet tried) | |
| K33 | With `--pid`, `--cgroup` or a command, a query that fails inside TLS is not `failed` | open (not yet tried) | |
| K34 | In such a scope, an HTTP/2 connection inside TLS that opens as its server starts lacks endpoints and statuses for life | open (not yet tried) | |
| K35 | An upgrade from 0.3.0 makes final requests `ambiguous` that `--input` does not | open (not yet tried) | |
| K36 | Just after an upgrade, links differ from `--input` in being `proven` or `inferred` | open (not yet tried) | |
| K37 | Inside unread TLS 1.3, a request of two bytes that comes with the handshake's end is not listed | open (not yet tried) | |
| K38 | Threads that race on one pipe or Unix socket can get each other's bytes, unmarked | open (not yet tried) | |
| K39 | An export that is paced by a timer on a busy loop loses calls | open (not yet tried) | |
| K40 | Outcomes and counts rest on timers | open (not yet tried) | |
| K41 | A process that asks itself with one byte loses the first exchange of each connection | open (not yet tried) | |
| K42 | Hangs spoil graphs and p99 | open (not yet tried) | |
| K43 | A large step of the cluster's clock parts requests from their callees | open (not yet tried) | |
| K44 | Past two bounds that the manual omits, callees count as requests from outside | open (not yet tried) | |
| K45 | Node.js's DNS lookups go to the wrong request | open (not yet tried) | |
| K46 | On incidents that it has never met, 3 of 20 first answers mislead, and 3 more are vague | open (not yet tried) | |
| K47 | The suite's incidents get too small a share or the wrong kind | open (not yet tried) | |
| K48 | On an overloaded machine a small rise hides hung requests, and a cause that follows a deploy gets too small a share | open (not yet tried) | |
| K49 | A background job that holds a lock while it waits in `epoll` or `select` is not named as the holder | mended | `PollingHolder.SoDoesOneInEpoll`. [Entry](../bugs/slicer/holder-in-a-poll-was-idle.md) |
| K50 | If a caller corks a request and is slow to write the rest, the cork is blamed | open (not yet tried) | |
| K51 | For a dead standby or a failed TLS handshake, the verdict stops one server short | open (not yet tried) | |
| K52 | A call that nobody awaits is blamed while its request sleeps on a timer | open (not yet tried) | |
| K53 | Long polls at a new endpoint are a hang until the first one ends | open (not yet tried) | |
| K54 | Brief pauses within 10 s of an incident pass for noise, and `why` explains the one that has ended | open (not yet tried) | |
| K55 | Of three or more untraced threads that take the CPU, the busiest is blamed for more than its part | open (not yet tried) | |
| K56 | Outside Java and Python, a pool with one connection left is called a `lock` | open (not yet tried) | |
| K57 | Real, recurring stalls pass for noise, and `why` says calm | open (not yet tried) | |
| K58 | Calm traffic is reported as a rise | open (not yet tried) | |
| K59 | `incidents` merges or drops one of two incidents that are close together | open (not yet tried) | |
| K60 | `incidents` over a long range misses a short incident of one host | open (not yet tried) | |
| K61 | An endpoint that always fails is always an incident | open (not yet tried) | |
| K62 | A crash loop gets the range and causes of a short rise within it | open (not yet tried) | |
| K63 | Verdicts about event loops state false figures | open (not yet tried) | |
| K64 | The wrong holder can be named | open | The subscriber is mended. The Java waiter stands. [Entry](../bugs/slicer/holder-in-a-poll-was-idle.md) |
| K65 | Above about 250 requests a second, shares come from a sample, and moved by 5.5 points at p50 | open (not yet tried) | |
| K66 | The caller of the hot function is named in its place | open (not yet tried) | |
| K67 | `stacks`, `blame` and shares differ between a cluster and its recordings, and between clusters' sizes | open (not yet tried) | |
| K68 | A thrashing neighbour in the same cgroup lends its reason, `refault`, to a request's wait for a page | open (not yet tried) | |
| K69 | Under cgroup v1's freezer, a whole sleep is `throttled` | open (not yet tried) | |
| K70 | If only some of a tier's collectors have `--name-routes`, sums count one endpoint as two | open (not yet tried) | |
| K71 | The end of traffic is misread | open (not yet tried) | |
| K72 | One period can have two p99s | open (not yet tried) | |
| K73 | Prometheus's counters can be too high | open (not yet tried) | |
| K74 | `missing` can name time in which nothing was lost | open | Snapshots and moved folders cannot be told from a stop and a restore. [Entry](../bugs/cluster/restore-unreported.md) |
| K75 | A cluster that is over half busy gives old answers after a fault, and from 70% final results may never catch up | open | Mended in part. `clusters/catch_up` still fails. [Entry](../bugs/join/finals-never-catch-up.md) |
| K76 | A stitcher that is short of memory falls ever further behind | open (not yet tried) | Reproduced by `history` |
| K77 | After faults, data that is not final can fill a small `--disk` for good | open | A small disk no longer stays full for good, but seeds 98 and 10994 hold up final results for over 25 s. [Entry](../bugs/cluster/seal-waits-for-hosts-that-wait-for-it.md) |
| K78 | If hosts die by the hundred while stitchers fail, answers get up to 90 s old, and `why` has no cause or a vague one | open (not yet tried) | |
| K79 | Questions starve the join | open (not yet tried) | |
| K80 | Even at the advised load, cut-off hosts take 11 s to be back in the answers | open (not yet tried) | |
| K81 | On starved stitchers the seal stood for 65 s with no fault, and live stitchers were marked down | open (not yet tried) | |
| K82 | One dead host stops final results and exports for 15 minutes | open (not yet tried) | Reproduced by `history` |
| K83 | In an upgrade of one stitcher at a time, the old ones stop and nothing becomes final until the last is new | open (not yet tried) | |
| K84 | etcd's members that began without `--certs` get no majority when they are given them | open (not yet tried) | |
| K85 | Stitchers stop for good if etcd loses a write, and all stored results are given up if its disks are gone | open (not yet tried) | Reproduced by `history` |
| K86 | A collector exits with 1 after 4 billion objects in one stream | open (not yet tried) | |
| K87 | A dead file server stalls the collector's names, and can hang its stop | open (not yet tried) | |
| K88 | Two more stops were left | open (not yet tried) | |
| K89 | The collector's probes can crash a traced program | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| K90 | That lease can fail or delay a deploy | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| K91 | By default any local user can send false events and read all results | open | Other users can no longer send. They can still read. [Entry](../bugs/product/any-user-sends.md) |
| K92 | The shared `collector` certificate still sends as any host, enrolled ones too | mended | `Gate.KeepsTheSharedCertificateFromAnEnrolledHostsNameAndStreams`. [Entry](../bugs/product/shared-certificate-speaks-for-all.md) |
| K93 | Whoever has `enrol` can take any unused name, and on Kubernetes root on every node has it | open (not yet tried) | |
| K94 | One enrolled host can hold up all final results, and lie about its connections and the time | open | Only the reopening of another host's stream is mended. [Entry](../bugs/product/shared-certificate-speaks-for-all.md) |
| K95 | Users' text can leave a host in threads' names, by default | open (not yet tried) | |
| K96 | Paths leak | open (not yet tried) | |
| K97 | With `--name-statements` a value can leak, though the manual says that no setting sends one | open | Backslashes are mended in valid statements. Aliases and unquoted values stand. [Entry](../bugs/collector/value-in-a-valid-statement.md) |
| K98 | The collector parses untrusted bytes with rights that equal root's | open (not yet tried) | |
| K99 | Data folders, spools and recordings are not encrypted, all users read everything, and commands with `--cluster` are not logged | open (not yet tried) | |
| K100 | A guest's kernel once panicked between two collectors' runs | open (not yet tried) | |
| K101 | Promises that are weaker than 0.3.0's, and were not put back | open (not yet tried) | |
| K102 | The data folder can pass `--disk`, which the manual says "caps" it | open | An overflow that is larger than the free room passes `--disk` |
| K103 | Where `perf_event_open` is forbidden, `--memory` is passed "by some megabytes" | open (not yet tried) | |
| K104 | Real requests vanish from counts, percentiles and exports because of their origin | open (not yet tried) | |
| K105 | A gRPC or HTTP/2 stream that hangs after its headers can be no hang, but a `subscription` that is timed to its first byte | open (not yet tried) | |
| K106 | `why` can say calm while all requests fail | open (not yet tried) | |
| K107 | Some TLS stays unread though docs/support.md says that Python's and Go's is covered | open (not yet tried) | |
| K108 | In busy event loops, executors, Netty, Tokio and Erlang, requests swap calls, and in a backlog "most may be wrong" | open (not yet tried) | |
| K109 | A callee's calls over half a second after its reply belong to no request | open (not yet tried) | |
| K110 | With no frames, a message to a feed still passes for a request and its reply | open (not yet tried) | |
| K111 | A new pair of stitchers whose clocks disagree goes by the slower until a collector on a third machine starts | open (not yet tried) | |
| K112 | If hosts' estimates of the cluster's clock differ by over 500 ms, callees are `unclaimed` | open (not yet tried) | |
| K113 | If a collector pauses and its last request goes on for over a second, its provisional id no longer finds it | open (not yet tried) | |
| K114 | Four marked guesses left the manual unfixed | open (not yet tried) | |
| K115 | `otlp` can send a span twice after a restart or failover | open (not yet tried) | Reproduced by `history` |
| K116 | Some time gets the wrong kind or owner, with no mark | open (not yet tried) | |
| K117 | Some holders are never named | open (not yet tried) | |
| K118 | Two failing fault tests became expected failures | open (not yet tried) | |
| K119 | `graphs/firewall_quick_port_reuse` allows 5% of marked wrong graphs, where 0.3.0's allowed none | open (not yet tried) | |
| K120 | Expected failures of 0.3.0 were rewritten to pass, or deleted, with no full fix | open (not yet tried) | |
| K121 | The witness excuses more | open (not yet tried) | |
| K122 | The simulation skips checks whenever hosts can be given up | open | [Progress is asserted](../lab/the-simulation-asserts-progress.md), but not on tight disks |
| K123 | Other tests are weaker | open (not yet tried) | |
| K124 | The corpus's scores were lowered | open (not yet tried) | |
| K125 | Tests were deleted with their code or their releases | open (not yet tried) | |
| K126 | CI once refused a submission because the unit test `system` failed after 31 s | open (not yet tried) | |
| K127 | Several tests fail by chance on a busy machine | open (not yet tried) | |
| K128 | Most fault and regression tests are outside CI | open (not yet tried) | |
| K129 | Most expected failures do not run in CI, and four rows have none | open (not yet tried) | |
| K130 | The last changes had little checking | open (not yet tried) | |
| K131 | docs/accuracy.md predates the last changes, and is better than the last run | open (not yet tried) | |
| K132 | Never run at scale | open (not yet tried) | |
| K133 | arm64 has run only under emulation, which cannot show faults in the order of memory | open (not yet tried) | |
| K134 | No test boots Linux 6.18, on which the collector failed to load for a time | open (not yet tried) | |
| K135 | The chart has never run under a kubelet, and etcd 3.6 only as a stand-in | open (not yet tried) | |
| K136 | Skipped tests | open (not yet tried) | |
| K137 | Two more workloads were eased, which neither closing note mentions | open (not yet tried) | |
| K138 | The witness's count of real requests has gaps | open (not yet tried) | |

## Promises that were weakened, dropped or contradicted

| Item | What | State | Test, or what is left |
|---|---|---|---|
| W1 | Final verdicts may change | open (not yet tried) | |
| W2 | An upgrade can lower a settled count | open (not yet tried) | |
| W3 | Windows need not name a crashed collector's host | open (not yet tried) | |
| W4 | Lists and counts leave out real requests | open (not yet tried) | |
| W5 | Earlier collectors are refused | open (not yet tried) | |
| W6 | Rolling upgrades are gone | open (not yet tried) | |
| W7 | Memory can pass its limit again | open (not yet tried) | |
| W8 | More leaves a host by default | open (not yet tried) | |
| W9 | The collector has more rights | open (not yet tried) | |
| W10 | Programs can wait for the collector | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W11 | Provisional answers are held to less | open (not yet tried) | |
| W12 | A replaced machine holds up final results | open (not yet tried) | |
| W13 | Summaries lose detail after a day | open (not yet tried) | |
| W14 | A restore's loss need not have a number | open (not yet tried) | |
| W15 | `proven` and `complete` have new exceptions | open (not yet tried) | |
| W16 | Shares come from a sample | open (not yet tried) | |
| W17 | An authority's key is kept | open (not yet tried) | |
| W18 | `otlp` sends less by default | open (not yet tried) | |
| W19 | Less may wait for a caller | open (not yet tried) | |
| W20 | Failover may take 11 s | open (not yet tried) | |
| W21 | A cluster must be idler, and does less | open (not yet tried) | |
| W22 | Causes are right less often than in 0.2.0 | open (not yet tried) | |
| W23 | A cut-off stitcher's lag has no number | open (not yet tried) | |
| W24 | A question fails rather than get a smaller answer | open (not yet tried) | |
| W25 | The audit's totals never expire | open (not yet tried) | |
| W26 | A full node keeps answering | open (not yet tried) | |
| W27 | The targets for single faults | open (not yet tried) | |
| W28 | Late data is added within seconds | open (not yet tried) | |
| W29 | Guards against copied folders and newer spools | no bug | On real processes a copied folder exits with 2, a stitcher refuses a partial restore, and 0.3.0 leaves a newer spool alone |
| W30 | Batches go around an owner that cannot be reached | open (not yet tried) | |
| W31 | `replay` drops nothing, and `deep-audit` says what has expired | open (not yet tried) | |
| W32 | No request is built from half of its events | open (not yet tried) | |
| W33 | No redirect goes down to HTTP | no bug | On real processes no redirect leads to HTTP, and another origin gets no header or certificate |
| W34 | The page loads nothing from elsewhere, and TLS is 1.2 or later | no bug | On real processes TLS 1.1 is refused, the policy is `default-src 'self'`, and a token in a link is not taken |
| W35 | What a collector's certificate and old keys cannot do | open | Existing tests keep two of its promises. "Cannot change final results" was not tried |
| W36 | Bounds on percentiles, and the least rise that is found | open (not yet tried) | |
| W37 | A killed or frozen collector does no harm | open | As K89. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W38 | Whether memory stays within `--memory` | open (not yet tried) | |
| W39 | Whether a wrong graph has doubts | open (not yet tried) | |
| W40 | Whether applications wait | open | A frozen collector is mended, but for cgroup v1's freezer. `EAGAIN` and `--risky-probes` stand. [Entry](../bugs/collector/frozen-collector-keeps-probes.md) |
| W41 | Whether a permalink's verdict stays | open (not yet tried) | |
| W42 | Whether an upgrade changes counts | open (not yet tried) | |
| W43 | Whether counts are exact beside a silent host | open (not yet tried) | |
| W44 | Whether a full disk recovers | open | A small disk no longer stays full for good, but seeds 98 and 10994 hold up final results for over 25 s. [Entry](../bugs/cluster/seal-waits-for-hosts-that-wait-for-it.md) |
| W45 | Whether a drain deletes results | open (not yet tried) | |
| W46 | The silence limit's default differs from the same value given | open (not yet tried) | |
| W47 | Whether collectors have a deadline in an upgrade | open (not yet tried) | |
| W48 | Which range a bare `why` takes | open (not yet tried) | |
| W49 | What `--name-routes` sends | open (not yet tried) | |
| W50 | Whether a reader can get the key of endpoints' ids | mended | `RawPort.AnotherUserMayNotActAsACollector`. [Entry](../bugs/product/any-user-sends.md) |
| W51 | The chart hands out the shared certificate | open (not yet tried) | |
| W52 | Whether a rolling update waits for two copies | open (not yet tried) | |
| W53 | Whether results depend on the number of stitchers | open (not yet tried) | |
| W54 | A lone stitcher keeps one copy | open (not yet tried) | |
| W55 | Events can be `open`, and graphs expire | open (not yet tried) | |
| W56 | "Every host" has exceptions | open | The windows name the host. Its events are still `late`. [Entry](../bugs/cluster/late-events-unnamed.md) |
| W57 | "Never change" has exceptions | open (not yet tried) | |
| W58 | Blame sums up only with `unknown` | open (not yet tried) | |
| W59 | Some losses have no number | open (not yet tried) | |
| W60 | Some requests are not traced, and most links are inferred | open (not yet tried) | |
| W61 | Verdicts can be vague, wrong or old | open (not yet tried) | |
| W62 | Some holds of locks are not seen | open (not yet tried) | |
| W63 | The full scale was only simulated | open (not yet tried) | |
| W64 | A drain, or the loss of etcd, loses results | open (not yet tried) | |
