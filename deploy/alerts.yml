# Example Prometheus alerts. They assume one cluster, scraped as the job "viewstamp". docs/operations/monitoring.md has the metrics.
groups:
  - name: viewstamp
    rules:
      - alert: ViewstampGroupNotServing
        # The gauges are absent if no node runs.
        expr: max(viewstamp_groups_not_serving) > 0 or min(viewstamp_groups_without_majority) > 0 or absent(viewstamp_groups_not_serving)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A namespace or the catalog is not serving. "viewstamp status" shows the cause and the remedy.
      - alert: ViewstampStorageFailure
        expr: increase(viewstamp_storage_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is full or failing. The node reopens once it is writable.
      - alert: ViewstampShardsUnowned
        # A rolling deploy with a rejoin timeout always has some reserved shards.
        # The sum keeps the timer running when a primary moves, and the second term when the scrapes then miss it.
        expr: >-
          sum(viewstamp_shards_unowned - viewstamp_shards_reserved) > 0
          or (max_over_time(sum(viewstamp_shards_unowned - viewstamp_shards_reserved)[70s:10s]) > 0
          and on() (changes(viewstamp_view_changes_total[150s]) > 0 or changes(up{job="viewstamp"}[150s]) > 0))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A namespace has shards without an owner. viewstamp_shards_unowned shows its primary, and "viewstamp shards list" names the set.
      - alert: ViewstampShardsStuck
        expr: sum(viewstamp_shards_stuck + viewstamp_shard_members_stuck) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A worker does not release a shard. Restart or evict it. viewstamp_shards_stuck shows the primary of its namespace.
      - alert: ViewstampShardLoadUneven
        # The window covers the reports that a new primary has to wait for.
        expr: max(max_over_time(viewstamp_shard_load_ratio[2m])) > 1.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Balancing cannot bring a worker near its share of the load. "viewstamp shards status SET --workers" shows it.
      - alert: ViewstampShardOversized
        expr: sum(max_over_time(viewstamp_shards_oversized[2m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One shard has more load than a worker's whole share. "viewstamp shards status SET" marks it.
      - alert: ViewstampShardStandbysMissing
        expr: sum(viewstamp_shards_missing_standby) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: Shards have fewer standbys than configured, so a crash costs their whole warm-up. "viewstamp shards list" names the set.
      - alert: ViewstampNodeDown
        expr: up{job="viewstamp"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: ViewstampNodeRestarting
        # Each start restarts the timers of ViewstampNodeDown and ViewstampNodeNotReady.
        expr: changes(process_start_time_seconds{job="viewstamp"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log has the cause."
      - alert: ViewstampNodeSick
        # A node without load can look healthy for a while. The sick node itself may answer no scrape.
        expr: max(max_over_time(viewstamp_nodes_sick[5m])) > 0
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: A node is slow or keeps failing. "viewstamp status" names it and the reason.
      - alert: ViewstampLinkFaulty
        expr: viewstamp_faulty_links > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A link of {{ $labels.instance }} is slow or cut. "viewstamp status" names its other end.
      - alert: ViewstampGroupDegraded
        expr: min(viewstamp_groups_degraded) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Groups have an unreachable member that has not been replaced. Restart that node, or add one.
      - alert: ViewstampNodeNotReady
        expr: viewstamp_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is sick or has a replica that is not caught up. Its status page has the reason."
      - alert: ViewstampFrequentViewChanges
        # One failover raises the counter in one minute only, however many groups it affects.
        # increase() would need two samples within that minute, and the default scrape interval gives one.
        expr: sum_over_time((viewstamp_view_changes_total > bool viewstamp_view_changes_total offset 1m)[15m:1m]) > 5
        labels: {severity: warning}
        annotations:
          summary: Primaries keep changing on {{ $labels.instance }}. Check the network, the disks and GC pauses.
      - alert: ViewstampSlowDisk
        expr: histogram_quantile(0.99, rate(viewstamp_wal_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the WAL syncs on {{ $labels.instance }} take over 100 ms.
      - alert: ViewstampOverloaded
        expr: rate(viewstamp_request_failures_total{code="overloaded"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because it is overloaded."
      - alert: ViewstampLockWaitUnstated
        expr: max(max_over_time(viewstamp_lock_waits_unstated[150s])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: >-
            A replaced namespace refuses leases and locks. viewstamp status names it and the longest known TTL.
            Run viewstamp namespace set-lock-wait NAME DURATION.
      - alert: ViewstampQuotaAlmostFull
        expr: max(max_over_time(viewstamp_max_quota_usage_ratio[150s])) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A namespace has used over 80% of its quota. The status page names it.
      - alert: ViewstampBudgetAlmostExhausted
        expr: viewstamp_resource_used{resource=~"memory_bytes|disk_bytes|connections"} > 0.8 * viewstamp_resource_limit
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its {{ $labels.resource }}. Delete keys, or add capacity."
      - alert: ViewstampHeapAlmostFull
        expr: jvm_memory_used_bytes{job="viewstamp",area="heap"} / jvm_memory_max_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The heap of {{ $labels.instance }} is over 90% full. Raise -Xmx, or add nodes.
      - alert: ViewstampInternalError
        expr: increase(viewstamp_internal_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A bug restarted a replica on {{ $labels.instance }}. Its log has the stack trace.
      - alert: ViewstampCertificateExpiring
        expr: viewstamp_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days.
