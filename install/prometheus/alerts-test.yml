# promtool test rules alerts-test.yml. Each check lists all the alerts that fire at its time.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a process goes down, and then every gateway and settlement
    interval: 1m
    input_series:
      - series: 'up{job="kestrel", cluster="c", process="gateway-0", role="gateway"}'
        values: 1 1 0x20
      - series: 'kestrel_live{job="kestrel", cluster="c", process="gateway-0", role="gateway"}'
        values: 1 1 stale
      - series: 'up{job="kestrel", cluster="c", process="gateway-1", role="gateway"}'
        values: 1x5 0x20
      - series: 'kestrel_live{job="kestrel", cluster="c", process="gateway-1", role="gateway"}'
        values: 1x5 stale
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 1x9 stale
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="matching-0", role="matching", service="transfers"}'
        values: 1x20
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KestrelProcessDown"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelProcessDown"}', value: 1}
          - {labels: '{alertname="KestrelNoGateway"}', value: 1}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="KestrelProcessDown"}', value: 1}
          - {labels: '{alertname="KestrelNoGateway"}', value: 1}
          - {labels: '{alertname="KestrelNoSettlement"}', value: 1}

  - name: both twins of the transfer lane go down
    interval: 1m
    input_series:
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 1x20
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="matching-0", role="matching", service="transfers"}'
        values: 1x3 stale
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="KestrelNoTransferLane"}', value: 1}

  - name: one restart is quiet, and a loop of them is not
    interval: 1m
    input_series:
      - series: 'kestrel_uptime_seconds{job="kestrel", cluster="c", process="matching-0", role="matching"}'
        values: 500 5 65 125 5 2 1
      - series: 'kestrel_live{job="kestrel", cluster="c", process="matching-0", role="matching"}'
        values: 1 0 1 1 0 0 0
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KestrelProcessRestarting"}', value: 1}
          - {labels: '{alertname="KestrelProcessNotLive"}', value: 1}

  - name: a stuck loop
    interval: 1m
    input_series:
      - series: 'kestrel_responsive{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1 0 0
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KestrelProcessStuck"}', value: 1}

  - name: one cut-off gateway does not page, but all do
    interval: 1m
    input_series:
      - series: 'kestrel_gateway_unreachable_partitions{job="kestrel", cluster="c", process="gateway-0", role="gateway"}'
        values: 1x9
      - series: 'kestrel_gateway_unreachable_partitions{job="kestrel", cluster="c", process="gateway-1", role="gateway"}'
        values: 0x3 1x5
      - series: 'kestrel_gateway_unreachable_shards{job="kestrel", cluster="c", process="gateway-0", role="gateway"}'
        values: 1x9
      - series: 'kestrel_gateway_unreachable_shards{job="kestrel", cluster="c", process="gateway-1", role="gateway"}'
        values: 0x3 1x5
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KestrelNoFundsLeader"}', value: 1}
          - {labels: '{alertname="KestrelShardUnreachable"}', value: 1}

  - name: a funds member stays away
    interval: 1m
    input_series:
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="funds-0", role="funds", service="funds-0"}'
        values: 1x20
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="funds-1", role="funds", service="funds-0"}'
        values: 1x20
      - series: 'kestrel_service_live{job="kestrel", cluster="c", process="funds-2", role="funds", service="funds-0"}'
        values: 1x6 stale
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="KestrelFundsOneFailureFromStopping"}', value: 1}

  - name: an idle cluster has no lag, and a stopped settlement has
    interval: 1m
    input_series:
      - series: 'kestrel_service_watermark_seconds{job="kestrel", cluster="c", process="funds-0", role="funds", service="funds-0"}'
        values: 1000x10 1660+60x10
      - series: 'kestrel_service_watermark_seconds{job="kestrel", cluster="c", process="matching-0", role="matching", service="shard-0"}'
        values: 1000x10 1650+60x10
      - series: 'kestrel_service_watermark_seconds{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 1000x21
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="KestrelServiceLagging"}', value: 1}

  - name: a budget fills
    interval: 1m
    input_series:
      - series: 'kestrel_disk_used_bytes{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 400+50x10
      - series: 'kestrel_disk_budget_bytes{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1000x10
      - series: 'kestrel_disk_short{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 0x7 1x3
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KestrelDiskFilling"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelDiskFilling"}', value: 1}
          - {labels: '{alertname="KestrelDiskFull"}', value: 1}

  - name: a moment of sickness raises nothing, but a lasting one does
    interval: 1m
    input_series:
      - series: 'kestrel_sick{job="kestrel", cluster="c", process="funds-0", role="funds", cause="slow_disk"}'
        values: 0 1 0 1x3
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KestrelProcessSick"}', value: 1}

  - name: a device fills
    interval: 1m
    input_series:
      - series: 'kestrel_disk_free_bytes{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 900-100x7
      - series: 'kestrel_disk_reserve_bytes{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 250x7
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KestrelDiskFilling"}', value: 1}

  - name: a client's own limit does not page, but overload does
    interval: 15s
    input_series:
      - series: 'kestrel_funds_refused_total{job="kestrel", cluster="c", process="funds-0", role="funds", reason="rate_limited"}'
        values: 0+9000x60
      - series: 'kestrel_funds_refused_total{job="kestrel", cluster="c", process="funds-0", role="funds", reason="overloaded"}'
        values: 0x20 0+500x40
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KestrelOrdersRefused"}', value: 1}

  - name: results slow down
    interval: 1m
    input_series:
      - series: 'kestrel_gateway_result_seconds_bucket{job="kestrel", cluster="c", process="gateway-0", role="gateway", le="0.01"}'
        values: 0+1000x10 10900+900x15
      - series: 'kestrel_gateway_result_seconds_bucket{job="kestrel", cluster="c", process="gateway-0", role="gateway", le="0.1"}'
        values: 0+1000x10 10900+900x15
      - series: 'kestrel_gateway_result_seconds_bucket{job="kestrel", cluster="c", process="gateway-0", role="gateway", le="1"}'
        values: 0+1000x26
      - series: 'kestrel_gateway_result_seconds_bucket{job="kestrel", cluster="c", process="gateway-0", role="gateway", le="+Inf"}'
        values: 0+1000x26
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KestrelSlowResults"}', value: 1}

  - name: storage stays impaired
    interval: 1m
    input_series:
      - series: 'kestrel_service_whole{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 0x20
      - series: 'kestrel_service_snapshot_age_seconds{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 0+60x20
      - series: 'kestrel_archive_failing{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 1x20
      - series: 'kestrel_archive_damaged{job="kestrel", cluster="c", process="settlement-0", role="settlement", service="settlement"}'
        values: 1x20
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KestrelArchiveBehind"}', value: 1}
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="KestrelArchiveBehind"}', value: 1}
          - {labels: '{alertname="KestrelLogNotWhole"}', value: 1}
          - {labels: '{alertname="KestrelSnapshotOverdue"}', value: 1}
          - {labels: '{alertname="KestrelArchiveDamaged"}', value: 1}

  - name: backups stop
    interval: 1m
    input_series:
      - series: 'kestrel_backup_age_seconds{job="kestrel", cluster="c", process="settlement-0", role="settlement"}'
        values: 0+60x40
      - series: 'kestrel_backup_interval_seconds{job="kestrel", cluster="c", process="settlement-0", role="settlement"}'
        values: 600x40
    promql_expr_test:
      - expr: *firing
        eval_time: 34m
        exp_samples: []
      - expr: *firing
        eval_time: 37m
        exp_samples:
          - {labels: '{alertname="KestrelBackupOverdue"}', value: 1}

  - name: the standby falls silent and is detached, and then the witness goes
    interval: 1m
    input_series:
      - series: 'kestrel_standby_lag_seconds{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 0 0 60 120 180 240 300 360
      - series: 'kestrel_standby_attached{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1 1 1 0 0 0 0 0
      - series: 'kestrel_standby_ready{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1 1 0 0 0 0 0 0
      - series: 'kestrel_witness_reached{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1 1 1 1 1 0 0 0
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KestrelStandbyBehind"}', value: 1}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="KestrelStandbyNotReady"}', value: 1}
          - {labels: '{alertname="KestrelWitnessUnreachable"}', value: 1}

  - name: a funds leader that cannot record payouts pages
    interval: 1m
    input_series:
      - series: 'kestrel_payout_log_reached{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 1 1 0 0 0
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KestrelWithdrawalsBlocked"}', value: 1}

  - name: a standby's processes do not count for the live site's, which raises no page once it is superseded
    interval: 1m
    input_series:
      - series: 'kestrel_site_live{job="kestrel", cluster="c", site="0-a", process="funds-0", role="funds"}'
        values: 1x5 0x5
      - series: 'kestrel_site_live{job="kestrel", cluster="c", site="1-b", process="funds-0", role="funds"}'
        values: 0x5 1x5
      - series: 'up{job="kestrel", cluster="c", site="0-a", process="gateway-0", role="gateway"}'
        values: 1 0x10
      - series: 'up{job="kestrel", cluster="c", site="1-b", process="gateway-0", role="gateway"}'
        values: 1x11
      - series: 'kestrel_live{job="kestrel", cluster="c", site="1-b", process="gateway-0", role="gateway"}'
        values: 1x11
      - series: 'kestrel_service_live{job="kestrel", cluster="c", site="1-b", process="settlement-0", service="settlement"}'
        values: 1x11
      - series: 'kestrel_service_live{job="kestrel", cluster="c", site="1-b", process="matching-0", service="transfers"}'
        values: 1x11
    promql_expr_test:
      - expr: &pages group by (alertname, site) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KestrelNoGateway", site="0-a"}', value: 1}
          - {labels: '{alertname="KestrelNoSettlement", site="0-a"}', value: 1}
      - expr: *pages
        eval_time: 8m
        exp_samples: []

  - name: a certificate nears its end
    interval: 1m
    input_series:
      - series: 'kestrel_certificate_expiry_seconds{job="kestrel", cluster="c", process="funds-0", role="funds"}'
        values: 2592300x10
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KestrelCertificateEnding"}', value: 1}
