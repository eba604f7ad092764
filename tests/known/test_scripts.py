"""Runs the scripts that show the README's known issues, and those that once did.

To add one, put a line in SCRIPTS. Once its bug is mended, take away its OPEN.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.corpus.scripts import run_live
from tests.known.mark import expect, known_bug
from tests.known.outcome import BROKEN, HELD

# Most depend on how real servers are scheduled, so a run in which the bug hides is no failure.
OPEN = known_bug("a known issue")
CERTAIN = known_bug("a known issue", certain=True)
# For one that takes a minute, or is mended but can fail by chance on a busy machine.
SLOW = pytest.mark.slow


def script(name, *marks):
    return pytest.param(name, marks=marks, id=name)


SCRIPTS = [
    script("clusters/callees_previewed", SLOW),
    script("clusters/catch_up", OPEN, SLOW),
    script("clusters/clock_is_stepped", SLOW),
    script("clusters/etcd_disk_moves", SLOW),
    script("clusters/etcd_gets_certificates", SLOW),
    script("clusters/etcd_restarts_with_certificates", SLOW),
    script("clusters/force_after_a_restart", SLOW),
    script("clusters/force_makes_backlog_late", SLOW),
    script("clusters/hosts_keep_returning", SLOW),
    script("clusters/moved_etcd", SLOW),
    script("clusters/no_pod_is_ready", SLOW),
    script("clusters/old_blame_moves", SLOW),
    script("clusters/restore_holds_seal", SLOW),
    script("clusters/restore_misses_streams", SLOW),
    script("clusters/restore_of_older_copy", SLOW),
    script("clusters/resumed_replay", SLOW),
    script("clusters/shared_certificate", SLOW),
    script("clusters/start_beside_silent", SLOW),
    script("clusters/start_in_outage_partly_cut", SLOW),
    script("clusters/start_while_cut_off", SLOW),
    script("clusters/stitchers_meet_another_etcd", SLOW),
    script("clusters/successors_together", SLOW),
    script("clusters/two_down_and_a_new_host", SLOW),
    script("collectors/arrival_after_shutdown", SLOW),
    script("collectors/calls_across_a_restart", SLOW),
    script("collectors/clone_costs_backlog", SLOW),
    script("collectors/crowd_is_traced_twice", SLOW),
    script("collectors/dropped_statuses_uncounted", SLOW),
    script("collectors/forks_in_two_scopes", SLOW),
    script("collectors/frozen_drops_signal", SLOW),
    script("collectors/full_ring_invents_a_hang", SLOW),
    script("collectors/gap_is_unmarked", SLOW),
    script("collectors/handover_gap", SLOW),
    script("collectors/many_pods_lose_callers", SLOW),
    script("collectors/name_from_other_input", SLOW),
    script("collectors/pause_drops_statuses", SLOW),
    script("collectors/restart_in_a_gap", SLOW),
    script("collectors/restart_invents", SLOW),
    script("collectors/restart_makes_requests", SLOW),
    script("collectors/short_name_is_sent", SLOW),
    script("collectors/stop_waits_for_file_server", SLOW),
    script("collectors/thread_named_for_request", SLOW),
    script("collectors/two_scopes_count_twice", SLOW),
    script("collectors/upload_counts_twice", SLOW),
    script("disks/damaged_record", SLOW),
    script("disks/deep_audit_after_new_disks", SLOW),
    script("disks/drain_beside_a_dead_stitcher", SLOW),
    script("disks/lone_full_disk"),
    script("disks/lone_upgrade_on_full_disk", SLOW),
    script("disks/overflow_on_a_tmpfs", OPEN, SLOW),
    script("disks/waiting_hops_spill", SLOW),
    script("estates/pause_behind_streams", CERTAIN),
    script("estates/stray_calls"),
    script("graphs/amqp_heartbeats", SLOW),
    script("graphs/batch_after_cache_hit", SLOW),
    script("graphs/batched_calls", SLOW),
    script("graphs/blocking_call_with_a_timeout", SLOW),
    script("graphs/calls_after_leaving", SLOW),
    script("graphs/client_leaves_a_feed", SLOW),
    script("graphs/connection_for_each_query", SLOW),
    script("graphs/data_beside_a_futex", SLOW),
    script("graphs/dns_lookups", SLOW),
    script("graphs/download_takes_calls", OPEN, SLOW),
    script("graphs/endpoint_ids", SLOW),
    script("graphs/export_loses_calls", SLOW),
    script("graphs/exports_hang_beside_a_poller", SLOW),
    script("graphs/feed_waits_for_work", SLOW),
    script("graphs/firewall_backlog", SLOW),
    script("graphs/firewall_port_reuse", SLOW),
    script("graphs/firewall_quick_port_reuse", SLOW),
    script("graphs/firewall_syn_retry", SLOW),
    script("graphs/frozen_in_a_sleep", SLOW),
    script("graphs/go_client_timeout", SLOW),
    script("graphs/go_waits_for_peer", SLOW),
    script("graphs/goaway_is_failure", SLOW),
    script("graphs/graceful_goaway", SLOW),
    script("graphs/grpc_client_exits", SLOW),
    script("graphs/h2_feed_beside_a_job", SLOW),
    script("graphs/h2c_upgrade", SLOW),
    script("graphs/hang_at_a_gap", SLOW),
    script("graphs/hang_in_a_stream", SLOW),
    script("graphs/hang_in_an_heir", SLOW),
    script("graphs/hang_in_reply_at_a_gap", SLOW),
    script("graphs/hang_ups", SLOW),
    script("graphs/kafka_writes_overlap", SLOW),
    script("graphs/left_in_mid_reply", SLOW),
    script("graphs/left_with_no_length", SLOW),
    script("graphs/lost_caller_serves_nothing", SLOW),
    script("graphs/long_stream", SLOW),
    script("graphs/many_goroutines", SLOW),
    script("graphs/statements"),
    script("graphs/mongo_monitors", SLOW),
    script("graphs/mmap_behind_a_reader", SLOW),
    script("graphs/mysql_proxy_header", SLOW),
    script("graphs/no_reply_message", SLOW),
    script("graphs/old_grpc_failed", SLOW),
    script("graphs/old_left_before_accept", OPEN, SLOW),
    script("graphs/old_proxy_header", SLOW),
    script("graphs/parallel_query", SLOW),
    script("graphs/passed_socket", SLOW),
    script("graphs/paused_reply", SLOW),
    script("graphs/proxy_protocol", SLOW),
    script("graphs/push_extends", SLOW),
    script("graphs/quick_download", SLOW),
    script("graphs/rare_blocking_call", SLOW),
    script("graphs/recycled_worker", SLOW),
    script("graphs/redis_counts", SLOW),
    script("graphs/refused_call_hangs_up", SLOW),
    script("graphs/reload_hides_endpoints", OPEN, SLOW),
    script("graphs/reply_ended_by_close", SLOW),
    script("graphs/second_call", SLOW),
    script("graphs/short_packet_read", SLOW),
    script("graphs/short_visit_to_a_feed", SLOW),
    script("graphs/sizes_of_a_handshake", SLOW),
    script("graphs/slow_client", SLOW),
    script("graphs/second_call_beside_a_poll", SLOW),
    script("graphs/slow_download", SLOW),
    script("graphs/slow_goodbye", SLOW),
    script("graphs/slow_reader_is_sleep", SLOW),
    script("graphs/split_request", SLOW),
    script("graphs/stream_edge", SLOW),
    script("graphs/tcp_proxy_adds_a_header", SLOW),
    script("graphs/tcp_proxy_connects_first", SLOW),
    script("graphs/timed_lock", SLOW),
    script("graphs/timed_out_copy", SLOW),
    script("graphs/timeout_is_external", SLOW),
    script("graphs/tls_first_failure", OPEN, SLOW),
    script("graphs/tls_login", SLOW),
    script("graphs/tls_reply_ended_by_close", SLOW),
    script("graphs/traced_or_not", SLOW),
    script("graphs/two_byte_tls_message", SLOW),
    script("graphs/two_neighbours", OPEN, SLOW),
    script("graphs/unawaited_call", OPEN),
    script("graphs/vanish_after_stream", SLOW),
    script("graphs/varying_calls", SLOW),
    script("graphs/nginx_connects", SLOW),
    script("graphs/nginx_holds_redirects", SLOW),
    script("graphs/nginx_holds_two_calls", SLOW),
    script("graphs/work_after_reply", SLOW),
    script("graphs/wrong_failed", SLOW),
    script("graphs/wrong_proven", SLOW),
    script("page/banner_goes_with_the_hosts", SLOW),
    script("page/ended_incident_goes_on", SLOW),
    script("page/example_opens_wrong_step", SLOW),
    script("page/find_does_not_repeat", SLOW),
    script("page/find_hides_expiry", SLOW),
    script("page/find_misreads_address", SLOW),
    script("page/hole_looks_whole", SLOW),
    script("page/host_filter_inflates_tiers", SLOW),
    script("page/link_revives_frozen_view", SLOW),
    script("page/long_selection_blames_stitcher", SLOW),
    script("page/permalink_changes_verdict", SLOW),
    script("page/silent_hosts_stream", SLOW),
    script("page/stops_refreshing", SLOW),
    script("page/yesterday_has_todays_date", SLOW),
    script("readers/alert_ends_in_long_hang", SLOW),
    script("readers/alert_for_failures_in_bursts", SLOW),
    script("readers/alert_quotes_endpoint_as_tier", SLOW),
    script("readers/alerts_from_cut_off_stitcher", SLOW),
    script("readers/calm_without_its_baseline", SLOW),
    script("readers/every_alert_both_ways", SLOW),
    script("readers/export_beside_a_late_host"),
    script("readers/final_column_grows", SLOW),
    script("readers/final_why_changes", SLOW),
    script("readers/follow_stays_with_cut_off", SLOW),
    script("readers/follow_stops_at_lost_results", SLOW),
    script("readers/hidden_requests_look_stopped", SLOW),
    script("readers/list_cut_behind_nginx", SLOW),
    script("readers/long_incident_called_calm", SLOW),
    script("readers/long_retry_after", SLOW),
    script("readers/many_endpoints", SLOW),
    script("readers/mixed_route_names", SLOW),
    script("readers/mixed_uncommon_names", SLOW),
    script("readers/old_windows_lack_endpoints", SLOW),
    script("readers/otlp_stopped_exit_0", SLOW),
    script("readers/percentile_above_slowest", SLOW),
    script("readers/plus_in_query", SLOW),
    script("readers/section_against_top", SLOW),
    script("readers/shared_address_hidden", SLOW),
    script("readers/short_cut_resolves_alert", SLOW),
    script("readers/stacks_differ_by_cluster", SLOW),
    script("readers/stacks_lack_note", SLOW),
    script("readers/time_of_day_and_zone"),
    script("readers/trace_id_below_root", SLOW),
    script("readers/why_tier_expired", SLOW),
    script("readers/why_tier_false_load", SLOW),
    script("readers/why_tier_long_range"),
    script("verdicts/backend_crashes", SLOW),
    script("verdicts/backlog_in_a_list", SLOW),
    script("verdicts/blocked_loop_hangs", SLOW),
    script("verdicts/calls_made_in_a_row", SLOW),
    script("verdicts/calm_tail_note", SLOW),
    script("verdicts/common_function_named", SLOW),
    script("verdicts/crowd_after_quiet", SLOW),
    script("verdicts/dead_callee_is_not_named", SLOW),
    script("verdicts/dead_endpoint", SLOW),
    script("verdicts/dead_server", SLOW),
    script("verdicts/deadlock_ten_minutes", SLOW),
    script("verdicts/entry_hangs_up", SLOW),
    script("verdicts/every_collector_ended", SLOW),
    script("verdicts/failures_on_an_older_connection", SLOW),
    script("verdicts/fan_out_grows", SLOW),
    script("verdicts/few_of_an_endpoint_hang", SLOW),
    script("verdicts/first_long_polls", OPEN, SLOW),
    script("verdicts/hang_at_a_recordings_end", SLOW),
    script("verdicts/heavy_neighbour_endpoint", SLOW),
    script("verdicts/hung_victim_of_neighbours", SLOW),
    script("verdicts/idle_http_workers", SLOW),
    script("verdicts/idle_queue_workers", SLOW),
    script("verdicts/interpreted_function", SLOW),
    script("verdicts/last_stall_is_calm", SLOW),
    script("verdicts/lent_reason", SLOW),
    script("verdicts/load_with_uneven_work", SLOW),
    script("verdicts/long_incident_recovers", SLOW),
    script("verdicts/long_pause", SLOW),
    script("verdicts/loop_loses_request", SLOW),
    script("verdicts/lucky_first_seconds", SLOW),
    script("verdicts/moved_by_deploy", SLOW),
    script("verdicts/one_host_of_four", SLOW),
    script("verdicts/other_endpoint_tail", SLOW),
    script("verdicts/other_locks_function", SLOW),
    script("verdicts/queue_behind_time_outs", SLOW),
    script("verdicts/recovered_then_another", SLOW),
    script("verdicts/share_of_its_time", SLOW),
    script("verdicts/slow_clients", SLOW),
    script("verdicts/slow_clients_no_thread", SLOW),
    script("verdicts/slow_mirror", SLOW),
    script("verdicts/stall_called_load", SLOW),
    script("verdicts/stall_then_calm", SLOW),
    script("verdicts/tolerated_errors", SLOW),
    script("verdicts/traffic_pause", SLOW),
    script("verdicts/two_peers_slow", SLOW),
    script("verdicts/upgrade_invents_failures", SLOW),
    script("verdicts/usual_lock_and_new", SLOW),
    script("verdicts/whole_tier_one_named", SLOW),
]


def run(name, seconds):
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        done = run_live(name, Path(folder), seconds)
    return done.returncode, done.stdout, time.monotonic() - began


@pytest.fixture(scope="module")
def runs(request, tracing_works):
    """Starts every chosen script, the slow ones first. They mostly wait."""
    if os.geteuid() != 0:
        pytest.skip("namespaces need root")
    limits = {
        item.callspec.params["name"]: 1500 if item.get_closest_marker("slow") else 90
        for item in request.session.items
        if item.function is test_script
    }
    with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 2, 8)) as pool:
        names = sorted(limits, key=limits.get, reverse=True)
        yield {name: pool.submit(run, name, limits[name]) for name in names}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(request, runs, record_property, name):
    code, output, seconds = runs[name].result()
    last_line = output.strip().rpartition("\n")[2]
    print(output)
    record_property("outcome", f"{seconds:.0f} s: {last_line}")
    if code not in (HELD, BROKEN):
        # On a busy machine a script may fail to bring its bug about. That shows nothing.
        excused = request.node.get_closest_marker("xfail") and "KNOWN_STRICT" not in os.environ
        stop = pytest.skip if excused else pytest.fail
        stop(f"RIG FAILED: {name} ended with {code} after {seconds:.0f} s: {last_line}")
    expect(code == HELD, last_line)
