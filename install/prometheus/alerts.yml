# Alerts for the processes that `kestrel targets` lists. "page" means that trading has stopped, or soon could.
groups:
  - name: kestrel
    rules:
      # Watermarks are compared, not clocks, since an idle cluster writes nothing. Scrapes are not simultaneous, so
      # this is good only to within the scrape interval.
      - record: kestrel:service_lag:seconds
        expr: |
          clamp_min(
            min by (cluster, site) (max by (cluster, site, service) (kestrel_service_watermark_seconds{role="funds"}))
              - on (cluster, site) group_right kestrel_service_watermark_seconds{role!="funds"},
            0)

      # A standby and a superseded site serve no clients, so the pages about trading leave them out. A site whose funds
      # members are all silent counts as live.
      - record: kestrel:site_not_live
        expr: max by (cluster, site) (kestrel_site_live) == 0

      - alert: KestrelProcessDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is down or cut off, so its logs have one copy fewer"
          action: Read the end of its output and start it. If its machine is lost, replace the machine.
      - alert: KestrelProcessStuck
        expr: kestrel_responsive == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} runs, but its loop does not answer"
          action: Check its disk, take a thread dump with kill -3, and restart it.
      - alert: KestrelProcessRestarting
        expr: resets(kestrel_uptime_seconds[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} keeps restarting"
          action: The last line before each start in its output names the cause.
      - alert: KestrelProcessNotLive
        expr: kestrel_live == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has not caught up"
          action: Its output says what it waits for.
      - alert: KestrelNoFundsLeader
        expr: |
          min by (cluster, site) (kestrel_gateway_unreachable_partitions) > 0
            unless on (cluster, site) kestrel:site_not_live
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No gateway reaches every funds leader, so orders are not accepted
          action: Start the funds members that are down. A member's output says why it cannot rejoin.
      - alert: KestrelNoGateway
        expr: |
          count by (cluster, site) (up{job="kestrel", role="gateway"}) unless max by (cluster, site) (kestrel_live{role="gateway"}) == 1
            unless on (cluster, site) kestrel:site_not_live
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No gateway is live, so clients cannot trade
          action: Start the gateways. They go live once they reach funds.
      - alert: KestrelFundsOneFailureFromStopping
        expr: |
          sum by (cluster, site, service) (kestrel_service_live{role="funds"}) < 3
            unless on (cluster, site) kestrel:site_not_live
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.service }} has fewer than three live members"
          action: Bring the missing member back, or replace its machine. Restart no other member meanwhile.
      - alert: KestrelShardUnreachable
        expr: |
          min by (cluster, site) (kestrel_gateway_unreachable_shards) > 0
            unless on (cluster, site) kestrel:site_not_live
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Some shard has no live twin, so orders for its pairs are refused
          action: Start the matching processes that are down. If both twins stop on one input, set the shard aside.
      - alert: KestrelNoSettlement
        expr: |
          count by (cluster, site) (up{job="kestrel"}) unless max by (cluster, site) (kestrel_service_live{service="settlement"}) == 1
            unless on (cluster, site) kestrel:site_not_live
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No settlement twin is live. Trading goes on, but proceeds cannot be withdrawn and disks are filling
          action: Start the settlement processes. They catch up by themselves.
      - alert: KestrelNoTransferLane
        expr: |
          max by (cluster, site) (kestrel_service_live{service="settlement"}) == 1 unless max by (cluster, site) (kestrel_service_live{service="transfers"}) == 1
            unless on (cluster, site) kestrel:site_not_live
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No twin of the transfer lane is live, so nothing is settled. Trading goes on, but proceeds cannot be withdrawn and disks are filling
          action: Start the matching processes that are down. They catch up by themselves.
      - alert: KestrelServiceLagging
        expr: kestrel:service_lag:seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} on {{ $labels.process }} is over a minute behind funds"
          action: Check its host's processor, disk and network. Upstream disks fill while it lags.
      - alert: KestrelDiskFilling
        expr: kestrel_disk_used_bytes > kestrel_disk_budget_bytes * 0.6 or kestrel_disk_free_bytes < kestrel_disk_reserve_bytes * 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is near the point at which new orders are refused"
          action: Look for a consumer that is down or lagging, or a failing archive. Never delete log files.
      - alert: KestrelProcessSick
        expr: kestrel_sick == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is passed over, for {{ $labels.cause }}"
          action: Trading goes on with one copy fewer. Mend or replace its machine.
      - alert: KestrelDiskFull
        expr: kestrel_disk_short == 1
        labels: {severity: page}
        annotations:
          summary: "New orders are refused, because {{ $labels.process }} is short of disk"
          action: Bring back the lagging consumer or the archive, or give the device room. Never delete log files.
      - alert: KestrelOrdersRefused
        expr: |
          sum by (cluster, site, reason) (rate(kestrel_funds_refused_total{reason!~"rate_limited|pair_halted|too_many_orders"}[1m])) > 1
            unless on (cluster, site) kestrel:site_not_live
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Orders keep being refused as {{ $labels.reason }}"
          action: Look for another alert. If there is none, the venue is offered more than it can carry.
      - alert: KestrelSlowResults
        expr: histogram_quantile(0.99, sum by (cluster, site, le) (rate(kestrel_gateway_result_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than one result in a hundred takes over 100 ms
          action: Check the funds members' disks, and the processor and network of every host.
      - alert: KestrelLogNotWhole
        expr: kestrel_service_whole == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} on {{ $labels.process }} still depends on another copy"
          action: Keep the other copies running until this clears, and check this host's disk.
      - alert: KestrelSnapshotOverdue
        expr: kestrel_service_snapshot_age_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} on {{ $labels.process }} has begun no snapshot for 15 minutes"
          action: Check its disk. Its next restart will be slow, and upstream cannot trim.
      - alert: KestrelArchiveBehind
        expr: kestrel_archive_failing == 1 or kestrel_archive_waiting_segments > 8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is not getting {{ $labels.service }} into the archive"
          action: Its output names the cause. Restore the archive before its disk fills.
      - alert: KestrelArchiveDamaged
        expr: kestrel_archive_damaged == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Part of the archive of {{ $labels.service }} is missing, and {{ $labels.process }} has not repaired it"
          action: Its output gives the position. Put that segment back from a backup. For a funds log, take a new backup.
      - alert: KestrelBackupOverdue
        expr: kestrel_backup_age_seconds > 3 * (kestrel_backup_interval_seconds > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.process }} has no recent backup, so a restore would take long or fail"
          action: Its output names the cause, and so does kestrel backup on its host.
      - alert: KestrelStandbyBehind
        expr: max by (cluster) (kestrel_standby_lag_seconds and kestrel_standby_attached == 1) > 2
        labels: {severity: page}
        annotations:
          summary: The standby site is silent or far behind, so transfers, freezes and revocations are not being confirmed
          action: Run kestrel standby status at both sites. If the standby will stay away, run kestrel standby detach.
      - alert: KestrelStandbyNotReady
        expr: max by (cluster) (kestrel_standby_ready) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The standby site could not take over
          action: kestrel standby status says why.
      - alert: KestrelWitnessUnreachable
        expr: min by (cluster) (kestrel_witness_reached) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A funds member cannot read the witness, so the loss of either site would stop trading
          action: kestrel standby status gives the cause. Restart nothing at the standby meanwhile.
      - alert: KestrelWithdrawalsBlocked
        expr: min by (cluster) (kestrel_payout_log_reached) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A funds leader cannot record payouts in the witness, so withdrawals are refused
          action: kestrel venue show names the witness, and the leader's notes give the cause. With none, run kestrel venue witness.
      - alert: KestrelCertificateEnding
        expr: kestrel_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} ends within 30 days"
          action: Run kestrel certify, copy the host's file, and restart its processes one at a time.
