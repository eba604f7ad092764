# For `promtool test rules`: each alert is quiet at first and fires once its trouble has begun.
rule_files: [../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'stitch_latency_p99_seconds{job="s", entry="web"}', values: 0.01x40 0.05x10}
      - {series: 'stitch_latency_p99_seconds{job="s", entry="batch"}', values: 2x50}
      - {series: 'stitch_host_lag_seconds{job="s", host="h"}', values: 1x40 45x10}
      - {series: 'stitch_events_lost_total{job="s", reason="ring_full"}', values: 0x40 0+7x10}
      - {series: 'stitch_streams_short_of_copies{job="s"}', values: 0x40 3x10}
      - {series: 'stitch_audit_balanced{job="s"}', values: 1x40 0x10}
      - {series: 'stitch_results_lost{job="s"}', values: 0x40 1x10}
      - {series: 'stitch_host_given_up{job="s", host="h"}', values: _x41 1x10}
      - {series: 'stitch_meta_store_writable{job="s"}', values: 1x40 0x10}
      - {series: 'stitch_ready{job="s", instance="a"}', values: 1x40 0x10}
      - {series: 'stitch_overloaded{job="s"}', values: 0x40 1x10}
      - {series: 'stitch_events_set_aside{job="s", host="h"}', values: _x41 900x9}
      - {series: 'stitch_step_failing_seconds{job="s", step="thinning"}', values: _x41 30+60x9}
      - {series: 'stitch_certificate_expiry_timestamp_seconds{job="s", use="cluster"}', values: 2594700x50}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="web", tier="db"}', values: _x41 0.2x9}
      - {series: 'stitch_verdict_stopped_requests_per_second{job="s", entry="web"}', values: _x41 100x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 39m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 48m
        exp_samples:
          - {labels: '{alertname="StitchLatencyRose"}', value: 1}
          - {labels: '{alertname="StitchHostLags"}', value: 1}
          - {labels: '{alertname="StitchHostGivenUp"}', value: 1}
          - {labels: '{alertname="StitchEtcdFails"}', value: 1}
          - {labels: '{alertname="StitchNotReady"}', value: 1}
          - {labels: '{alertname="StitchOverloaded"}', value: 1}
          - {labels: '{alertname="StitchBatchesSetAside"}', value: 1}
          - {labels: '{alertname="StitchStepFails"}', value: 1}
          - {labels: '{alertname="StitchLosesEvents"}', value: 1}
          - {labels: '{alertname="StitchShortOfCopies"}', value: 1}
          - {labels: '{alertname="StitchAuditFails"}', value: 1}
          - {labels: '{alertname="StitchLostResults"}', value: 1}
          - {labels: '{alertname="StitchCertificateExpires"}', value: 1}
          - {labels: '{alertname="StitchRequestsFail"}', value: 1}
          - {labels: '{alertname="StitchRequestsStopped"}', value: 1}
  # Events are lost during an outage, and the count then stands still.
  - interval: 1m
    input_series:
      - {series: 'stitch_events_lost_total{job="s", reason="spool_full"}', values: 3x9 stale _x19 900x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - {expr: count(ALERTS), eval_time: 32m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}
  # A dead host is retired, so its loss has a period and no number.
  - interval: 1m
    input_series:
      - {series: 'stitch_missing_periods{job="s", reason="retired"}', values: 0 0 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="StitchLosesEvents"})', eval_time: 3m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
  # Failures in bursts, in one endpoint and then another; and a rise in one quick endpoint.
  - interval: 10s
    input_series:
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="web", endpoint="GET /a"}', values: 0.2 stale _ _ 0.2 stale _ _ 0.2 stale _ _ _}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="web", endpoint="GET /b", tier="db"}', values: _ _ 0.3 stale _ _ 0.3 stale _ _ 0.3 stale _}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="once"}', values: 0.5 stale}
      - {series: 'stitch_verdict_latency_seconds{job="s", entry="web", endpoint="GET /ping"}', values: 0.08x13}
      - {series: 'stitch_verdict_baseline_seconds{job="s", entry="web", endpoint="GET /ping"}', values: 0.002x13}
    alert_rule_test:
      - eval_time: 2m
        alertname: StitchRequestsFail
        exp_alerts:
          - exp_labels: {severity: warning, job: s, entry: web}
            exp_annotations: {summary: "30% of requests for GET /b at web now fail, in db"}
      - eval_time: 2m
        alertname: StitchLatencyRose
        exp_alerts:
          - exp_labels: {severity: warning, job: s, entry: web}
            exp_annotations:
              summary: "p99 of GET /ping at web is 80ms, over 1.5 times its usual; no cause is known yet"
              description: "Run `stitch why --entry web`, or open the page"
  # One stitcher has lost etcd, and windows still become final.
  - interval: 1m
    input_series:
      - {series: 'stitch_meta_store_writable{job="s", instance="a"}', values: 1x10}
      - {series: 'stitch_meta_store_writable{job="s", instance="b"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StitchMissesEtcd", instance="b"}', value: 1}]
  # One stitcher is slow to answer, and later none answers, though they serve.
  - interval: 1m
    input_series:
      - {series: 'stitch_ready{job="s", instance="a"}', values: 1x20}
      - {series: 'stitch_answering{job="s", instance="a"}', values: 1x9 0x10}
      - {series: 'stitch_answering{job="s", instance="b"}', values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="StitchDoesNotAnswer"}', value: 1}]
  # A pod is replaced by one that never answers.
  - interval: 1m
    input_series:
      - {series: 'stitch_ready{job="s", instance="old"}', values: 1x9 stale}
      - {series: 'up{job="s", instance="old"}', values: 1x9 stale}
      - {series: 'up{job="s", instance="new"}', values: _x10 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="StitchDoesNotAnswer", job="s"}', value: 1}]
  # One stitcher cannot be scraped, and later neither can. Their job has another target too.
  - interval: 1m
    input_series:
      - {series: 'stitch_ready{job="s", instance="a"}', values: 1x9 stale}
      - {series: 'stitch_ready{job="s", instance="b"}', values: 1 stale}
      - {series: 'up{job="s", instance="a"}', values: 1x9 0x10}
      - {series: 'up{job="s", instance="b"}', values: 1 0x19}
      - {series: 'up{job="s", instance="other"}', values: 1x20}
      - {series: 'up{job="other", instance="c"}', values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="StitchDoesNotAnswer", job="s"}', value: 1}]
  # After an hour, a fifth of one endpoint's requests fail. One stitcher restarts meanwhile.
  - interval: 30s
    input_series:
      - {series: 'stitch_request_duration_seconds_count{job="s", instance="a", entry="web", endpoint="POST /pay"}', values: 0+1000x200}
      - {series: 'stitch_request_duration_seconds_count{job="s", instance="b", entry="web", endpoint="POST /pay"}', values: 0+1000x99 0+1000x100}
      - {series: 'stitch_request_duration_seconds_bucket{job="s", instance="a", entry="web", endpoint="POST /pay", le="0.5"}', values: 0+980x200}
      - {series: 'stitch_requests_failed_total{job="s", instance="a", entry="web", endpoint="POST /pay"}', values: 0x119 0+200x40 8000x40}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="web", text="connections to fraud are refused"}', values: _x120 0.2x40}
    alert_rule_test:
      - {alertname: StitchBudgetBurns, eval_time: 63m}
      - alertname: StitchBudgetBurns
        eval_time: 70m
        exp_alerts:
          - exp_labels: {job: s, entry: web, endpoint: POST /pay, objective: success, severity: warning}
            exp_annotations:
              summary: "POST /pay at web spends its success budget 31 times too fast; the cause: connections to fraud are refused"
      - {alertname: StitchBudgetBurns, eval_time: 90m}
  # The same trouble at the front and behind it. One tier comes to the front on one of two stitchers.
  - interval: 1m
    input_series:
      - {series: 'stitch_entry_behind_front{job="s", instance="a", entry="web"}', values: 0x80}
      - {series: 'stitch_entry_behind_front{job="s", instance="a", entry="db"}', values: 1x80}
      - {series: 'stitch_entry_behind_front{job="s", instance="b", entry="db"}', values: 1x60 0x20}
      - {series: 'stitch_verdict_latency_seconds{job="s", entry="web"}', values: _x41 2x39}
      - {series: 'stitch_verdict_latency_seconds{job="s", entry="db"}', values: _x41 2x39}
      - {series: 'stitch_verdict_baseline_seconds{job="s", entry="web"}', values: _x41 1x39}
      - {series: 'stitch_verdict_baseline_seconds{job="s", entry="db"}', values: _x41 1x39}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="web"}', values: _x41 0.2x39}
      - {series: 'stitch_verdict_failed_ratio{job="s", entry="db"}', values: _x41 0.2x39}
      - {series: 'stitch_request_duration_seconds_count{job="s", entry="web"}', values: 0+600x80}
      - {series: 'stitch_request_duration_seconds_count{job="s", entry="db"}', values: 0+600x80}
      - {series: 'stitch_requests_failed_total{job="s", entry="web"}', values: 0x40 0+120x39}
      - {series: 'stitch_requests_failed_total{job="s", entry="db"}', values: 0x40 0+120x39}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 39m, exp_samples: []}
      - expr: count by (alertname, entry, severity) (ALERTS{alertstate="firing"})
        eval_time: 58m
        exp_samples:
          - {labels: '{alertname="StitchLatencyRose", entry="web", severity="warning"}', value: 1}
          - {labels: '{alertname="StitchRequestsFail", entry="web", severity="warning"}', value: 1}
          - {labels: '{alertname="StitchBudgetBurns", entry="web", severity="warning"}', value: 1}
          - {labels: '{alertname="StitchTroubleBehindFront", entry="db", severity="info"}', value: 1}
      - expr: count by (severity) (ALERTS{alertstate="firing", entry="db"})
        eval_time: 70m
        exp_samples: [{labels: '{severity="warning"}', value: 3}]
  # A short backlog pages nobody, and a long one says what changed.
  - interval: 1m
    input_series:
      - {series: 'stitch_verdict_backlog_seconds{job="s", queue="mail", tier="sender", change="fewer_workers"}', values: 4x5 44x5}
      - {series: 'stitch_calls_failed_total{job="s", caller="queue mail", callee="sender"}', values: 0x5 0+50x5}
      - {series: 'stitch_call_duration_seconds_count{job="s", caller="queue mail", callee="sender"}', values: 0+100x11}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname="StitchJobsFail", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="StitchJobsFail"}', value: 1}]
    alert_rule_test:
      - alertname: StitchJobsWait
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: s, queue: mail, tier: sender, severity: warning}
            exp_annotations:
              summary: "Jobs wait up to 44s in queue mail for sender; what changed: fewer_workers"
              description: "Run `stitch why`, or open the page"
