# promtool test rules alerts_test.yml
# Each alert has a case that comes near it and must stay quiet, and one that must fire. A sample is a minute.
rule_files: [alerts.yml]
tests:

  - name: NoScheduler stays quiet
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 1x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoScheduler

  - name: NoScheduler fires
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoScheduler
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "No scheduler in us-east answers." }

  - name: NoScheduler fires when the targets themselves are gone
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 1x10 stale
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoScheduler
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "No scheduler in us-east answers." }

  - name: NoScheduler still fires hours after the targets have gone
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 1x10 stale
    alert_rule_test:
      - eval_time: 3h
        alertname: LanternfallNoScheduler
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "No scheduler in us-east answers." }

  - name: NoScheduler ends when one is back
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 1x10 stale _x100 1x30
    alert_rule_test:
      - eval_time: 2h
        alertname: LanternfallNoScheduler

  - name: StreamsEndInErrors stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="engine_error"}'
        values: 0+4x40
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="cancelled"}'
        values: 0+100x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStreamsEndInErrors

  - name: StreamsEndInErrors fires
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="engine_error"}'
        values: 0+4x40
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="internal_error"}'
        values: 0+4x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStreamsEndInErrors
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "Accepted streams in us-east end in an engine's error, or in ours." }

  - name: RequestsRefused stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_refused_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+5x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRequestsRefused

  - name: RequestsRefused fires
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_refused_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+20x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRequestsRefused
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "Over 1% of the requests to us-east are refused." }

  - name: FirstTokensLate stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_late_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+5x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallFirstTokensLate

  - name: FirstTokensLate fires
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_late_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+20x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallFirstTokensLate
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "Over 1% of first tokens in us-east miss the TTFT SLO." }

  - name: StreamsFailing stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="deadline_exceeded"}'
        values: 0+1x40
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="client_disconnected"}'
        values: 0+100x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStreamsFailing

  - name: StreamsFailing fires
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="deadline_exceeded"}'
        values: 0+10x40
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="client_disconnected"}'
        values: 0x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStreamsFailing
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "Accepted streams in us-east are running out of time." }

  - name: StoreAway stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_store_connected{job="lanternfall",region="us-east",instance="a"}'
        values: 1x17 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreAway

  - name: StoreAway fires
    interval: 1m
    input_series:
      - series: 'lanternfall_store_connected{job="lanternfall",region="us-east",instance="a"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreAway
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "Most nodes in us-east cannot reach the store." }

  - name: StoreUnwritable stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_store_writable{job="lanternfall",region="us-east",instance="a"}'
        values: 1x19 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreUnwritable

  - name: StoreUnwritable fires
    interval: 1m
    input_series:
      - series: 'lanternfall_store_writable{job="lanternfall",region="us-east",instance="a"}'
        values: 1x16 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreUnwritable
        exp_alerts:
          - exp_labels: { region: us-east, severity: page }
            exp_annotations: { summary: "The store confirms no writes from us-east." }

  - name: StoreDiskLow stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_store_disk_free_bytes{job="lanternfall",region="us-east",instance="a"}'
        values: 1000000000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreDiskLow

  - name: StoreDiskLow fires
    interval: 1m
    input_series:
      - series: 'lanternfall_store_disk_free_bytes{job="lanternfall",region="us-east",instance="a"}'
        values: 1000000000x16 1000000x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallStoreDiskLow
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: ticket }
            exp_annotations: { summary: "The disk of a is nearly full." }

  - name: ArchiveNotUploaded stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_store_upload_age_seconds{job="lanternfall",region="us-east",instance="a"}'
        values: 60x30
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallArchiveNotUploaded

  - name: ArchiveNotUploaded fires
    interval: 1m
    input_series:
      - series: 'lanternfall_store_upload_age_seconds{job="lanternfall",region="us-east",instance="a"}'
        values: 0+60x30
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallArchiveNotUploaded
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: ticket }
            exp_annotations: { summary: "a cannot upload its archive." }

  - name: StoreKeepsLastCopy stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_store_set_aside_copies{job="lanternfall",region="us-east",instance="a"}'
        values: 0x60 1x30
    alert_rule_test:
      - eval_time: 80m
        alertname: LanternfallStoreKeepsLastCopy

  - name: StoreKeepsLastCopy fires
    interval: 1m
    input_series:
      - series: 'lanternfall_store_set_aside_copies{job="lanternfall",region="us-east",instance="a"}'
        values: 0x10 1x80
    alert_rule_test:
      - eval_time: 80m
        alertname: LanternfallStoreKeepsLastCopy
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: ticket }
            exp_annotations: { summary: "a has set data aside that the store may lack." }

  - name: OutcomesUnsaved stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_request_log_unlogged_records{job="lanternfall",region="us-east",instance="a"}'
        values: 0x18 5 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallOutcomesUnsaved

  - name: OutcomesUnsaved fires
    interval: 1m
    input_series:
      - series: 'lanternfall_request_log_unlogged_records{job="lanternfall",region="us-east",instance="a"}'
        values: 0x10 5 0 5 0 5 0 5 0 5 0
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallOutcomesUnsaved
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: page }
            exp_annotations: { summary: "a can save no record, so it refuses requests." }

  - name: NoControllerLeads stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_leader{job="lanternfall",region="us-east",instance="a"}'
        values: 1x17 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoControllerLeads

  - name: NoControllerLeads fires
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_leader{job="lanternfall",region="us-east",instance="a"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoControllerLeads
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No controller leads, so lost pods are not replaced." }

  - name: ResumeMismatch stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="resume_mismatch"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallResumeMismatch

  - name: ResumeMismatch fires
    interval: 1m
    input_series:
      - series: 'lanternfall_unfinished_total{job="lanternfall",region="us-east",instance="a",finished_reason="resume_mismatch"}'
        values: 0x15 1x25
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallResumeMismatch
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "A reply resumed in us-east differed from what had been delivered." }

  - name: NodeDown stays quiet
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a"}'
        values: 1x17 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNodeDown

  - name: NodeDown fires for a store node whose supervisor answers
    interval: 1m
    input_series:
      - series: 'lanternfall_store_up{job="lanternfall",region="us-east",instance="a"}'
        values: 1x10 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNodeDown
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: ticket }
            exp_annotations: { summary: "a does not answer." }

  - name: NodeDown fires
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNodeDown
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, severity: ticket }
            exp_annotations: { summary: "a does not answer." }

  - name: FrequentFailovers stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_failovers_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0x17 900x20
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallFrequentFailovers

  - name: FrequentFailovers fires
    interval: 1m
    input_series:
      - series: 'lanternfall_scheduler_failovers_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+50x40
      - series: 'lanternfall_scheduler_offered_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallFrequentFailovers
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "Over 2% of the streams of us-east lose their pod." }

  - name: SchedulerBusy stays quiet
    interval: 1m
    input_series:
      - series: 'process_cpu_seconds_total{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 0+36x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallSchedulerBusy

  - name: SchedulerBusy fires
    interval: 1m
    input_series:
      - series: 'process_cpu_seconds_total{job="lanternfall",region="us-east",instance="a",role="scheduler"}'
        values: 0+48x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallSchedulerBusy
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, role: scheduler, severity: ticket }
            exp_annotations: { summary: "a uses over 70% of its one core." }

  - name: PodSlow stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_pod_pace_ratio{job="lanternfall",region="us-east",instance="a"}'
        values: 1.2x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPodSlow

  - name: PodSlow fires
    interval: 1m
    input_series:
      - series: 'lanternfall_pod_pace_ratio{job="lanternfall",region="us-east",instance="a"}'
        values: 2x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPodSlow
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, severity: ticket }
            exp_annotations: { summary: "a runs far slower than its profile." }

  - name: PodMemoryFull stays quiet
    interval: 1m
    input_series:
      - series: 'vllm:kv_cache_usage_perc{job="lanternfall",region="us-east",instance="a"}'
        values: 0.6x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPodMemoryFull

  - name: PodMemoryFull fires
    interval: 1m
    input_series:
      - series: 'vllm:kv_cache_usage_perc{job="lanternfall",region="us-east",instance="a"}'
        values: 0.9x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPodMemoryFull
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "Running requests hold most of the memory in us-east." }

  - name: PoolAtQuota stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_spot_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 8x40
      - series: 'lanternfall_controller_on_demand_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 2x40
      - series: 'lanternfall_controller_reserved_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 0x40
      - series: 'lanternfall_controller_quota_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 10x40
      - series: 'lanternfall_controller_load_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 3x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPoolAtQuota

  - name: PoolAtQuota fires
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_spot_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 8x40
      - series: 'lanternfall_controller_on_demand_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 2x40
      - series: 'lanternfall_controller_reserved_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 0x40
      - series: 'lanternfall_controller_quota_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 10x40
      - series: 'lanternfall_controller_load_pods{job="lanternfall",region="us-east",instance="a",pool="eu-west"}'
        values: 9x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallPoolAtQuota
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, pool: eu-west, severity: ticket }
            exp_annotations: { summary: "eu-west is busy, and may rent no more pods." }

  - name: ControllerRejectsInputs stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_rejected_inputs{job="lanternfall",region="us-east",instance="a"}'
        values: 0x15 1x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallControllerRejectsInputs

  - name: ControllerRejectsInputs fires
    interval: 1m
    input_series:
      - series: 'lanternfall_controller_rejected_inputs{job="lanternfall",region="us-east",instance="a"}'
        values: 1x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallControllerRejectsInputs
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, severity: ticket }
            exp_annotations: { summary: "The controller rejects some of its inputs." }

  - name: LinkHasNoOwner stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_link_owner{job="lanternfall",region="us-east",instance="a"}'
        values: 1x19 0 1x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallLinkHasNoOwner

  - name: LinkHasNoOwner fires
    interval: 1m
    input_series:
      - series: 'lanternfall_link_owner{job="lanternfall",region="us-east",instance="a"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallLinkHasNoOwner
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "No gate owns the links out of us-east." }

  - name: LinkHasNoOwner fires while every gate is dead
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="link"}'
        values: 1x10 stale
      - series: 'lanternfall_link_owner{job="lanternfall",region="us-east",instance="a"}'
        values: 1x10 stale
    alert_rule_test:
      - eval_time: 3h
        alertname: LanternfallLinkHasNoOwner
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "No gate owns the links out of us-east." }

  - name: LinkHasNoOwner ends when a gate is back
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",region="us-east",instance="a",role="link"}'
        values: 1x10 stale _x100 1x30
      - series: 'lanternfall_link_owner{job="lanternfall",region="us-east",instance="a"}'
        values: 1x10 stale _x100 1x30
    alert_rule_test:
      - eval_time: 2h
        alertname: LanternfallLinkHasNoOwner

  - name: LinkCut stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_link_capacity_bytes_per_second{job="lanternfall",region="us-east",instance="a",to="eu-west"}'
        values: 1000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallLinkCut

  - name: LinkCut fires
    interval: 1m
    input_series:
      - series: 'lanternfall_link_capacity_bytes_per_second{job="lanternfall",region="us-east",instance="a",to="eu-west"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallLinkCut
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, to: eu-west, severity: ticket }
            exp_annotations: { summary: "Nothing gets from us-east to eu-west." }

  - name: RequestLogBehind stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_request_log_wal_bytes{job="lanternfall",region="us-east",instance="a"}'
        values: 5000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRequestLogBehind

  - name: RequestLogBehind fires
    interval: 1m
    input_series:
      - series: 'lanternfall_request_log_wal_bytes{job="lanternfall",region="us-east",instance="a"}'
        values: 0+5000000x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRequestLogBehind
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, severity: ticket }
            exp_annotations: { summary: "a has outcomes that the store has not taken." }

  - name: UsageBehind stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_checkpoint_age_seconds{job="lanternfall",region="us-east",instance="a",partition="0"}'
        values: 25x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallUsageBehind

  - name: UsageBehind fires
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_checkpoint_age_seconds{job="lanternfall",region="us-east",instance="a",partition="0"}'
        values: 0+60x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallUsageBehind
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Usage totals are falling behind at a." }

  - name: UsageBehind fires for a settler that saves checkpoints behind a backlog
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_marks_timestamp_seconds{job="lanternfall",region="us-east",instance="a",partition="0"}'
        values: 0+30x40
      - series: 'lanternfall_settler_marks_timestamp_seconds{job="lanternfall",region="us-east",instance="b",partition="1"}'
        values: 0+60x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallUsageBehind
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Usage totals are falling behind at a." }

  - name: RecordsCameTooLate stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_contradicted_verdicts_total{job="lanternfall",region="us-east",instance="a"}'
        values: 2x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecordsCameTooLate

  - name: RecordsCameTooLate fires
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_contradicted_verdicts_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0x10 1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecordsCameTooLate
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, severity: ticket }
            exp_annotations: { summary: "a has read records that came too late to be billed." }

  - name: RecordersSilent stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_marks_lag_seconds{job="lanternfall",region="us-east",instance="a",partition="0"}'
        values: 3x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecordersSilent

  - name: RecordersSilent fires
    interval: 1m
    input_series:
      - series: 'lanternfall_settler_marks_lag_seconds{job="lanternfall",region="us-east",instance="a",partition="0"}'
        values: 0+60x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecordersSilent
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "A trio of recorders holds outcomes back." }

  - name: RecorderDiskFailing stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_recorder_disk_failing{job="lanternfall",region="us-east",instance="a"}'
        values: 0x18 1 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecorderDiskFailing

  - name: RecorderDiskFailing fires
    interval: 1m
    input_series:
      - series: 'lanternfall_recorder_disk_failing{job="lanternfall",region="us-east",instance="a"}'
        values: 1x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallRecorderDiskFailing
        exp_alerts:
          - exp_labels: { job: lanternfall, region: us-east, instance: a, severity: ticket }
            exp_annotations: { summary: "The disk of a refuses its recorder's writes." }

  - name: MessagesDropped stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="full_queue"}'
        values: 0+1x40
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="unknown_peer"}'
        values: 0+60x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallMessagesDropped

  - name: MessagesDropped fires
    interval: 1m
    input_series:
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="full_queue"}'
        values: 0+60x40
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="unknown_peer"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallMessagesDropped
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, kind: full_queue, severity: ticket }
            exp_annotations: { summary: "a keeps dropping messages: full_queue." }

  - name: CoreException stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="core_error"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallCoreException

  - name: CoreException fires
    interval: 1m
    input_series:
      - series: 'lanternfall_node_errors_total{job="lanternfall",region="us-east",instance="a",kind="core_error"}'
        values: 0x15 1x25
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallCoreException
        exp_alerts:
          - exp_labels: { region: us-east, instance: a, job: lanternfall, kind: core_error, severity: ticket }
            exp_annotations: { summary: "a has hit a bug." }

  - name: TracesLost stays quiet
    interval: 1m
    input_series:
      - series: 'lanternfall_traces_lost_total{job="lanternfall",region="us-east",instance="a"}'
        values: 4x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallTracesLost

  - name: TracesLost fires
    interval: 1m
    input_series:
      - series: 'lanternfall_traces_lost_total{job="lanternfall",region="us-east",instance="a"}'
        values: 0+1x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallTracesLost
        exp_alerts:
          - exp_labels: { region: us-east, severity: ticket }
            exp_annotations: { summary: "The trace collector for us-east is not taking traces." }

  - name: NoControllerLeads stays quiet in a fleet with no controller
    interval: 1m
    input_series:
      - series: 'lanternfall_fleet_controllers{job="lanternfall",region="us-east",instance="a"}'
        values: 0x40
    alert_rule_test:
      - eval_time: 20m
        alertname: LanternfallNoControllerLeads

  - name: NoScheduler remembers a region that is dark, and not one that was removed
    interval: 1m
    input_series:
      - series: 'up{job="lanternfall",role="scheduler",region="dark",instance="a"}'
        values: 1x5 stale
      - series: 'up{job="lanternfall",role="scheduler",region="removed",instance="b"}'
        values: 1x5 stale
      - series: 'lanternfall_fleet_region{job="lanternfall",region="us-east",instance="c",name="dark"}'
        values: 1x100
    alert_rule_test:
      - eval_time: 90m
        alertname: LanternfallNoScheduler
        exp_alerts:
          - exp_labels: { region: dark, severity: page }
            exp_annotations: { summary: "No scheduler in dark answers." }
