# Prometheus alert rules for stitch. Every stitcher reports the whole cluster, hence the `max`.
groups:
  - name: stitch
    rules:
      - alert: StitchLatencyRose
        # The verdict's own baseline needs no history here, and outlasts a long incident.
        expr: |
          (
            max by (job, entry) (stitch_verdict_latency_seconds > 1.5 * stitch_verdict_baseline_seconds)
            or
            max by (job, entry) (stitch_latency_p99_seconds)
              > 1.5 * max by (job, entry) (quantile_over_time(0.5, stitch_latency_p99_seconds[30m] offset 5m))
          )
          unless on (job, entry) stitch:behind_front
        for: 2m
        labels: {severity: warning}
        annotations:
          # The cause is in the text and not in a label, so that a changed cause is not a new alert.
          summary: >-
            p99{{ with printf "topk(1, stitch_verdict_latency_seconds{job=%q,entry=%q} > 1.5 * stitch_verdict_baseline_seconds)" $labels.job $labels.entry | query }}
            {{- with first . | label "endpoint" }} of {{ . }}{{ end }}{{ end }}
            at {{ $labels.entry }} is {{ $value | humanizeDuration }}, over 1.5 times its usual;
            {{ with printf "topk(1, stitch_verdict_cause_ratio{job=%q,entry=%q,rank='1'})" $labels.job $labels.entry | query -}}
            {{ first . | value | humanizePercentage }} of the rise is {{ first . | label "text" }}
            {{- else -}}
            no cause is known yet
            {{- end }}
          description: "Run `stitch why --entry {{ $labels.entry }}`, or open the page"
      - alert: StitchRequestsFail
        # Failures come in bursts and move between endpoints, and neither must restart the minute.
        expr: |
          max by (job, entry) (stitch_verdict_failed_ratio or last_over_time(stitch_verdict_failed_ratio[30s]))
          unless on (job, entry) stitch:behind_front
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ with printf "topk(1, stitch_verdict_failed_ratio{job=%[1]q,entry=%[2]q} or last_over_time(stitch_verdict_failed_ratio{job=%[1]q,entry=%[2]q}[30s]))" $labels.job $labels.entry | query | first -}}
            {{ value . | humanizePercentage }} of requests{{ with label "endpoint" . }} for {{ . }}{{ end }} at {{ $labels.entry }}
            now fail{{ with label "tier" . }}, in {{ . }}{{ end }}
            {{- end }}
      - alert: StitchRequestsStopped
        expr: max by (job, entry) (stitch_verdict_stopped_requests_per_second)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No request finishes at {{ $labels.entry }}, after {{ $value | humanize }} a second: it is down, out of reach or no longer traced, or its clients have stopped"
      - alert: StitchJobsWait
        expr: max by (job, queue, tier) (stitch_verdict_backlog_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            Jobs wait up to {{ $value | humanizeDuration }} in queue {{ $labels.queue }} for {{ $labels.tier }}
            {{- with printf "stitch_verdict_backlog_seconds{job=%q,queue=%q,tier=%q}" $labels.job $labels.queue $labels.tier | query }};
            what changed: {{ first . | label "change" }}{{ end }}
          description: "Run `stitch why`, or open the page"
      - alert: StitchJobsFail
        expr: |
          max by (job, caller, callee) (rate(stitch_calls_failed_total{caller=~"queue .*"}[5m]))
            > 0.05 * max by (job, caller, callee) (rate(stitch_call_duration_seconds_count{caller=~"queue .*"}[5m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the jobs of {{ $labels.caller }} fail at {{ $labels.callee }}"
          description: "Run `stitch requests --origin job --failed`"
      - alert: StitchHostLags
        expr: max by (job, host) (stitch_host_lag_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} is {{ $value | humanizeDuration }} behind, and no later window can become final"
      - alert: StitchFinalResultsWait
        expr: min by (job) (stitch_final_backlog_seconds) > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Stored results are {{ $value | humanizeDuration }} behind the slowest host; `stitch status` says what they wait for"
      - alert: StitchHostGivenUp
        expr: max by (job, host) (stitch_host_given_up) == 1
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.host }} fell silent and is no longer waited for; `stitch retire` takes it off the list"
      - alert: StitchEtcdFails
        expr: max by (job) (stitch_meta_store_writable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "etcd is unreachable or full: no window becomes final, and no host can join"
      - alert: StitchMissesEtcd
        expr: stitch_meta_store_writable == 0 and on (job) max by (job) (stitch_meta_store_writable) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not reach etcd, which other stitchers do"
      - alert: StitchNotReady
        expr: stitch_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve; its log says what it waits for"
      - alert: StitchDoesNotAnswer
        # The rules about requests, losses and the audit then lack their metrics, and stay quiet.
        # The last clause is for replaced pods, whose instances are new.
        expr: |
          max by (job) (stitch_answering) == 0 and max by (job) (stitch_ready) == 1
          or max by (job) (up and on (job, instance) last_over_time(stitch_ready[1d])) == 0
          or (min by (job) (up) == 0 and on (job) last_over_time(stitch_ready[1d]) unless on (job) stitch_ready)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No stitcher answers a scrape or its questions in time, so other alerts may be missing; run `stitch status`"
      - alert: StitchBatchesSetAside
        expr: max by (job, host) (stitch_events_set_aside)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} events of {{ $labels.host }} crash or stall a stitcher, and are set aside; run `stitch status`"
      - alert: StitchStepFails
        expr: stitch_step_failing_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "On {{ $labels.instance }}, {{ $labels.step }} has failed for {{ $value | humanizeDuration }}; `stitch status` has the error"
      - alert: StitchOverloaded
        expr: max by (job) (stitch_overloaded) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The stitchers do not keep up, and collectors are slowed; add stitchers"
      - alert: StitchLosesEvents
        # Events are often lost while no stitcher can be scraped, which `increase` does not see.
        expr: |
          max by (job, reason) (increase(stitch_events_lost_total[5m])) > 0
          or
          max by (job, reason) (stitch_events_lost_total)
            - max by (job, reason) (last_over_time(stitch_events_lost_total[1d] offset 5m)) > 0
          or
          max by (job, reason) (stitch_missing_periods)
            - max by (job, reason) (last_over_time(stitch_missing_periods[1d] offset 5m)) > 0
          or
          max by (job, reason) (stitch_missing_periods - min_over_time(stitch_missing_periods[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Collectors lost events ({{ $labels.reason }}); `stitch status` says where"
      - alert: StitchShortOfCopies
        expr: max by (job) (stitch_streams_short_of_copies) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} streams have one copy only"
      - alert: StitchAuditFails
        expr: min by (job) (stitch_audit_balanced) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Acknowledged events are missing or counted twice; run `stitch audit`"
      - alert: StitchLostResults
        expr: max by (job) (stitch_results_lost) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Every copy of some final results is gone; run `stitch status`"
      - alert: StitchCertificateExpires
        expr: min by (job, use) (stitch_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate ({{ $labels.use }}) runs out in {{ $value | humanizeDuration }}, and its connections then end; run `stitch certs --replaces`"
  # Imports and workers' queries enter behind the front. They are no user's, so they page nobody.
  - name: stitch-front
    rules:
      - record: stitch:behind_front
        # A tier leaves the metric soon after its last request, but not the rates of the objectives.
        expr: min by (job, entry) (stitch_entry_behind_front or last_over_time(stitch_entry_behind_front[10m]) unless on (job, entry) stitch_entry_behind_front) == 1
      - alert: StitchTroubleBehindFront
        expr: |
          max by (job, entry) (
            stitch_verdict_latency_seconds > 1.5 * stitch_verdict_baseline_seconds
            or last_over_time(stitch_verdict_failed_ratio[30s])
          )
          and on (job, entry) stitch:behind_front
        for: 2m
        labels: {severity: info}
        annotations:
          summary: "Requests that enter behind the front, at {{ $labels.entry }}, are slow or fail"
          description: "Run `stitch why --entry {{ $labels.entry }}`. If they are users', give `stitch serve --front`"
  # Two objectives for each endpoint, over 30 days: 99.9% of requests do not fail, and 99% take under
  # 0.5 s. Set your own in the two recording rules. docs/metrics.md has the bounds that `le` may have.
  - name: stitch-objectives
    rules:
      - record: stitch:budget_spent:rate2m
        labels: {objective: success}
        expr: max by (job, entry, endpoint) (rate(stitch_requests_failed_total[2m])) / (1 - 0.999)
      - record: stitch:budget_spent:rate2m
        labels: {objective: latency}
        expr: |
          max by (job, entry, endpoint) (rate(stitch_request_duration_seconds_count[2m])
            - ignoring (le) rate(stitch_request_duration_seconds_bucket{le="0.5"}[2m])) / (1 - 0.99)
      - record: stitch:requests:rate2m
        expr: max by (job, entry, endpoint) (rate(stitch_request_duration_seconds_count[2m]))
      - alert: StitchBudgetBurns
        # At 14.4 times the even rate, an hour spends 2% of the budget. Five minutes show that it goes on.
        expr: |
          sum_over_time(stitch:budget_spent:rate2m[1h]) / ignoring (objective) group_left sum_over_time(stitch:requests:rate2m[1h]) > 14.4
          and
          sum_over_time(stitch:budget_spent:rate2m[5m]) / ignoring (objective) group_left sum_over_time(stitch:requests:rate2m[5m]) > 14.4
          unless on (job, entry) stitch:behind_front
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ or $labels.endpoint "Traffic" }} at {{ $labels.entry }} spends its {{ $labels.objective }} budget {{ $value | printf "%.0f" }} times too fast;
            {{ $cause := "stitch_verdict_cause_ratio{rank='1'," }}{{ if eq $labels.objective "success" }}{{ $cause = "stitch_verdict_failed_ratio{text!=''," }}{{ end -}}
            {{ with printf "topk(1, %sjob=%q,entry=%q})" $cause $labels.job $labels.entry | query -}}
            the cause: {{ first . | label "text" }}
            {{- else -}}
            no cause is new, so run `stitch profile` and `stitch services`
            {{- end }}
