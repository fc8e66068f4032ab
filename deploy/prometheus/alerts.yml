# docs/operations.md says what to do about each. `page`: clients suffer, or soon will. `ticket`: it can wait.
groups:
  - name: lanternfall
    rules:

      - alert: LanternfallNoScheduler
        # Not just `up == 0`: on Kubernetes a pod that is not running is no target at all. Once the last target is
        # forgotten, the alert's own series is what remembers the region, until the schedulers' fleet lacks it.
        expr: |
          (
            count by (region) (last_over_time(up{job="lanternfall", role="scheduler"}[1h]))
            or count by (region) (ALERTS{alertname="LanternfallNoScheduler"}) unless on () lanternfall_fleet_region
            or count by (region) (ALERTS{alertname="LanternfallNoScheduler"})
              and on (region) label_replace(count by (name) (lanternfall_fleet_region), "region", "$1", "name", "(.*)")
          )
          unless count by (region) (up{job="lanternfall", role="scheduler"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No scheduler in {{ $labels.region }} answers."

      - alert: LanternfallRequestsRefused
        expr: |
          sum by (region) (rate(lanternfall_scheduler_refused_total[5m]))
          / sum by (region) (rate(lanternfall_scheduler_offered_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of the requests to {{ $labels.region }} are refused."

      - alert: LanternfallFirstTokensLate
        expr: |
          sum by (region) (rate(lanternfall_scheduler_late_total[5m]))
          / sum by (region) (rate(lanternfall_scheduler_offered_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of first tokens in {{ $labels.region }} miss the TTFT SLO."

      - alert: LanternfallStreamsFailing
        expr: |
          sum by (region) (rate(lanternfall_unfinished_total{finished_reason="deadline_exceeded"}[5m]))
          / sum by (region) (rate(lanternfall_scheduler_offered_total[5m])) > 0.005
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Accepted streams in {{ $labels.region }} are running out of time."

      - alert: LanternfallStreamsEndInErrors
        expr: |
          sum by (region) (rate(lanternfall_unfinished_total{finished_reason=~"engine_error|internal_error"}[5m]))
          / sum by (region) (rate(lanternfall_scheduler_offered_total[5m])) > 0.005
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Accepted streams in {{ $labels.region }} end in an engine's error, or in ours."

      - alert: LanternfallStoreAway
        expr: avg by (region) (lanternfall_store_connected) < 0.5
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Most nodes in {{ $labels.region }} cannot reach the store."

      - alert: LanternfallStoreUnwritable
        expr: avg by (region) (lanternfall_store_writable) < 0.5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The store confirms no writes from {{ $labels.region }}."

      - alert: LanternfallNoControllerLeads
        expr: absent(lanternfall_controller_leader == 1) unless max(lanternfall_fleet_controllers) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "No controller leads, so lost pods are not replaced."

      - alert: LanternfallResumeMismatch
        expr: sum by (region) (increase(lanternfall_unfinished_total{finished_reason="resume_mismatch"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A reply resumed in {{ $labels.region }} differed from what had been delivered."

      - alert: LanternfallNodeDown
        expr: up{job="lanternfall"} == 0 or lanternfall_store_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: LanternfallFrequentFailovers
        expr: |
          sum by (region) (rate(lanternfall_scheduler_failovers_total[5m]))
          / sum by (region) (rate(lanternfall_scheduler_offered_total[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Over 2% of the streams of {{ $labels.region }} lose their pod."

      - alert: LanternfallSchedulerBusy
        expr: rate(process_cpu_seconds_total{job="lanternfall", role="scheduler"}[5m]) > 0.7
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} uses over 70% of its one core."

      - alert: LanternfallPodSlow
        expr: lanternfall_pod_pace_ratio > 1.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs far slower than its profile."

      - alert: LanternfallPodMemoryFull
        expr: avg by (region) (vllm:kv_cache_usage_perc{job="lanternfall"}) > 0.85
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Running requests hold most of the memory in {{ $labels.region }}."

      - alert: LanternfallPoolAtQuota
        expr: |
          lanternfall_controller_spot_pods + lanternfall_controller_on_demand_pods + lanternfall_controller_reserved_pods
          >= lanternfall_controller_quota_pods
          and lanternfall_controller_load_pods > 0.8 * lanternfall_controller_quota_pods
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.pool }} is busy, and may rent no more pods."

      - alert: LanternfallControllerRejectsInputs
        expr: lanternfall_controller_rejected_inputs > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The controller rejects some of its inputs."

      - alert: LanternfallLinkHasNoOwner
        expr: | # Dead gates have no series, so their region is remembered as for NoScheduler.
          (
            count by (region) (lanternfall_link_owner)
            or count by (region) (last_over_time(up{job="lanternfall", role="link"}[1h]))
            or count by (region) (ALERTS{alertname="LanternfallLinkHasNoOwner"}) unless on () lanternfall_fleet_region
            or count by (region) (ALERTS{alertname="LanternfallLinkHasNoOwner"})
              and on (region) label_replace(count by (name) (lanternfall_fleet_region), "region", "$1", "name", "(.*)")
          )
          unless count by (region) (lanternfall_link_owner > 0)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "No gate owns the links out of {{ $labels.region }}."

      - alert: LanternfallLinkCut
        expr: lanternfall_link_capacity_bytes_per_second == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Nothing gets from {{ $labels.region }} to {{ $labels.to }}."

      - alert: LanternfallRequestLogBehind
        expr: lanternfall_request_log_wal_bytes > 1e7
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has outcomes that the store has not taken."

      - alert: LanternfallUsageBehind
        expr: |
          max by (instance) (lanternfall_settler_checkpoint_age_seconds) > 120
          or time() - min by (instance) (lanternfall_settler_marks_timestamp_seconds) > 120
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Usage totals are falling behind at {{ $labels.instance }}."

      - alert: LanternfallRecordsCameTooLate
        expr: |
          increase(lanternfall_settler_contradicted_verdicts_total[1h]) > 0
          or increase(lanternfall_settler_expired_facts_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has read records that came too late to be billed."

      - alert: LanternfallRecordersSilent
        expr: max(lanternfall_settler_marks_lag_seconds) > 300
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "A trio of recorders holds outcomes back."

      - alert: LanternfallRecorderDiskFailing
        expr: lanternfall_recorder_disk_failing > 0
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} refuses its recorder's writes."

      - alert: LanternfallStoreDiskLow
        expr: lanternfall_store_disk_free_bytes < 256 * 2^20
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full."

      - alert: LanternfallArchiveNotUploaded
        expr: lanternfall_store_upload_age_seconds > 900
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot upload its archive."

      - alert: LanternfallStoreKeepsLastCopy
        expr: lanternfall_store_set_aside_copies > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has set data aside that the store may lack."

      - alert: LanternfallOutcomesUnsaved
        expr: max_over_time(lanternfall_request_log_unlogged_records[2m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} can save no record, so it refuses requests."

      - alert: LanternfallMessagesDropped
        expr: rate(lanternfall_node_errors_total{kind=~"over_link_share|full_queue|protocol_error"}[5m]) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps dropping messages: {{ $labels.kind }}."

      - alert: LanternfallCoreException
        expr: increase(lanternfall_node_errors_total{kind="core_error"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has hit a bug."

      - alert: LanternfallTracesLost
        expr: sum by (region) (rate(lanternfall_traces_lost_total[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The trace collector for {{ $labels.region }} is not taking traces."
