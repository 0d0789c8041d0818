# Input of "promtool test rules", at the default scrape and evaluation intervals.
# The extra millisecond keeps samples off the boundaries of ranges, as real scrapes are.
rule_files: [../../../../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: every alert fires on its fault
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_groups_without_majority{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_storage_failures_total{job="viewstamp"}', values: '0+1x30'}
      - {series: 'viewstamp_shards_unowned{job="viewstamp"}', values: '3+0x30'}
      - {series: 'viewstamp_shards_reserved{job="viewstamp"}', values: '2+0x30'}
      - {series: 'viewstamp_shards_stuck{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_shard_members_stuck{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_shard_load_ratio{job="viewstamp"}', values: '1.3+0x30'}
      - {series: 'viewstamp_shards_oversized{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_shards_missing_standby{job="viewstamp"}', values: '1+0x30'}
      - {series: 'up{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_groups_degraded{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_ready{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_view_changes_total{job="viewstamp"}', values: '0+1x30'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="0.064"}', values: '0+50x30'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="0.256"}', values: '0+100x30'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="+Inf"}', values: '0+100x30'}
      - {series: 'viewstamp_request_failures_total{job="viewstamp",code="overloaded"}', values: '0+120x30'}
      - {series: 'viewstamp_max_quota_usage_ratio{job="viewstamp"}', values: '0.9+0x30'}
      - {series: 'viewstamp_lock_waits_unstated{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_nodes_sick{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_faulty_links{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_resource_used{job="viewstamp",resource="memory_bytes"}', values: '90+0x30'}
      - {series: 'viewstamp_resource_limit{job="viewstamp",resource="memory_bytes"}', values: '100+0x30'}
      - {series: 'jvm_memory_used_bytes{job="viewstamp",area="heap"}', values: '95+0x30'}
      - {series: 'jvm_memory_max_bytes{job="viewstamp",area="heap"}', values: '100+0x30'}
      - {series: 'viewstamp_internal_errors_total{job="viewstamp"}', values: '0+1x30'}
      - {series: 'viewstamp_certificate_expiry_timestamp_seconds{job="viewstamp"}', values: '86400+0x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ViewstampGroupNotServing"}', value: 1}
          - {labels: '{alertname="ViewstampStorageFailure"}', value: 1}
          - {labels: '{alertname="ViewstampShardsUnowned"}', value: 1}
          - {labels: '{alertname="ViewstampShardsStuck"}', value: 1}
          - {labels: '{alertname="ViewstampShardLoadUneven"}', value: 1}
          - {labels: '{alertname="ViewstampShardOversized"}', value: 1}
          - {labels: '{alertname="ViewstampShardStandbysMissing"}', value: 1}
          - {labels: '{alertname="ViewstampNodeDown"}', value: 1}
          - {labels: '{alertname="ViewstampNodeSick"}', value: 1}
          - {labels: '{alertname="ViewstampLinkFaulty"}', value: 1}
          - {labels: '{alertname="ViewstampGroupDegraded"}', value: 1}
          - {labels: '{alertname="ViewstampNodeNotReady"}', value: 1}
          - {labels: '{alertname="ViewstampFrequentViewChanges"}', value: 1}
          - {labels: '{alertname="ViewstampSlowDisk"}', value: 1}
          - {labels: '{alertname="ViewstampOverloaded"}', value: 1}
          - {labels: '{alertname="ViewstampQuotaAlmostFull"}', value: 1}
          - {labels: '{alertname="ViewstampLockWaitUnstated"}', value: 1}
          - {labels: '{alertname="ViewstampBudgetAlmostExhausted"}', value: 1}
          - {labels: '{alertname="ViewstampHeapAlmostFull"}', value: 1}
          - {labels: '{alertname="ViewstampInternalError"}', value: 1}
          - {labels: '{alertname="ViewstampCertificateExpiring"}', value: 1}
  - name: no alert fires on a healthy node with one failover
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_groups_without_majority{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_storage_failures_total{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_shards_unowned{job="viewstamp"}', values: '2+0x30'}
      - {series: 'viewstamp_shards_reserved{job="viewstamp"}', values: '2+0x30'}
      - {series: 'viewstamp_shards_stuck{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_shard_members_stuck{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_shard_load_ratio{job="viewstamp"}', values: '1.8+0x2 1.1+0x27'}
      - {series: 'viewstamp_shards_oversized{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_shards_missing_standby{job="viewstamp"}', values: '100+0x2 0+0x27'}
      - {series: 'up{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_groups_degraded{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_ready{job="viewstamp"}', values: '1+0x30'}
      - {series: 'viewstamp_view_changes_total{job="viewstamp"}', values: '0+0x20 300+0x9'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="0.064"}', values: '0+100x30'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="0.256"}', values: '0+100x30'}
      - {series: 'viewstamp_wal_sync_seconds_bucket{job="viewstamp",le="+Inf"}', values: '0+100x30'}
      - {series: 'viewstamp_request_failures_total{job="viewstamp",code="overloaded"}', values: '0+1x30'}
      - {series: 'viewstamp_max_quota_usage_ratio{job="viewstamp"}', values: '0.5+0x30'}
      - {series: 'viewstamp_lock_waits_unstated{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_resource_used{job="viewstamp",resource="memory_bytes"}', values: '50+0x30'}
      - {series: 'viewstamp_resource_limit{job="viewstamp",resource="memory_bytes"}', values: '100+0x30'}
      - {series: 'jvm_memory_used_bytes{job="viewstamp",area="heap"}', values: '50+0x30'}
      - {series: 'jvm_memory_max_bytes{job="viewstamp",area="heap"}', values: '100+0x30'}
      - {series: 'viewstamp_internal_errors_total{job="viewstamp"}', values: '0+0x30'}
      - {series: 'viewstamp_certificate_expiry_timestamp_seconds{job="viewstamp"}', values: '8640000+0x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: the loss of all nodes is critical
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '0+0x4 stale'}
      - {series: 'viewstamp_groups_without_majority{job="viewstamp"}', values: '0+0x4 stale'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="ViewstampGroupNotServing"}', value: 1}
  - name: a crash loop fires although every scrape succeeds
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '0+0x10'}
      - {series: 'process_start_time_seconds{job="viewstamp",instance="n1"}', values: '0+60x10'}
      - {series: 'process_start_time_seconds{job="viewstamp",instance="n2"}', values: '0 0 100+0x8'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ViewstampNodeRestarting",instance="n1"}', value: 1}
  - name: changes of the primary restart no timer, even if one scrape finds no primary
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '0+0x10'}
      - {series: 'viewstamp_view_changes_total{instance="n1"}', values: '0 1 1 2 2 2'}
      - {series: 'viewstamp_shards_unowned{instance="n1"}', values: '3 0 0 3 3 3'}
      - {series: 'viewstamp_shards_unowned{instance="n2"}', values: '0 0 3 0 0 0'}
      - {series: 'viewstamp_shards_reserved{instance="n1"}', values: '0+0x5'}
      - {series: 'viewstamp_shards_reserved{instance="n2"}', values: '0+0x5'}
      - {series: 'viewstamp_shards_stuck{instance="n1"}', values: '1 0 0 1 1 1'}
      - {series: 'viewstamp_shards_stuck{instance="n2"}', values: '0 0 1 0 0 0'}
      - {series: 'viewstamp_shard_members_stuck{instance="n1"}', values: '0+0x5'}
      - {series: 'viewstamp_shard_members_stuck{instance="n2"}', values: '0+0x5'}
      - {series: 'viewstamp_max_quota_usage_ratio{instance="n1"}', values: '0.9 0 0 0.9 0.9 0.9'}
      - {series: 'viewstamp_max_quota_usage_ratio{instance="n2"}', values: '0 0 0.9 0 0 0'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="ViewstampShardsUnowned"}', value: 1}
      - expr: count(ALERTS{alertstate="firing",alertname="ViewstampShardsStuck"})
        eval_time: 4m
        exp_samples:
          - {labels: '{}', value: 1}
      - expr: count(ALERTS{alertstate="firing",alertname="ViewstampQuotaAlmostFull"})
        eval_time: 6m
        exp_samples:
          - {labels: '{}', value: 1}
  - name: shards that are unowned in one scrape of a failover raise no alert
    interval: 1m1ms
    input_series:
      - {series: 'viewstamp_groups_not_serving{job="viewstamp"}', values: '0+0x10'}
      - {series: 'viewstamp_view_changes_total{instance="n1"}', values: '0 0 1 2 3+0x6'}
      - {series: 'viewstamp_shards_unowned{instance="n1"}', values: '0 0 3 0+0x7'}
      - {series: 'viewstamp_shards_reserved{instance="n1"}', values: '0+0x10'}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 9m
        exp_samples: []
