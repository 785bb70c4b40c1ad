# Tests of deploy/alerts.yml. .ci/run evaluates them with 'promtool test rules'.
rule_files: [../deploy/alerts.yml]
tests:
  - name: a constant backlog alerts although snapshots start over
    interval: 1m
    input_series:
      - {series: 'arcstore_backlog_records{job="arcstore", instance="n1"}', values: 1000+0x90}
      - {series: 'arcstore_migrated_bytes_in_total{job="arcstore", instance="n2"}', values: 0+5000x90}
    alert_rule_test:
      - &stalled
        eval_time: 80m
        alertname: ArcstoreMigrationStalled
        exp_alerts:
          - exp_labels: {job: arcstore, severity: warning}
            exp_annotations:
              summary: "The migration backlog of arcstore makes no progress. Look for unreachable nodes and full disks in 'arcstore status'."
  - name: a backlog that only deletes decrease alerts
    interval: 1m
    input_series:
      - {series: 'arcstore_backlog_records{job="arcstore", instance="n1"}', values: 1000-1x90}
      - {series: 'arcstore_migrated_bytes_in_total{job="arcstore", instance="n2"}', values: 5000+0x90}
    alert_rule_test: [*stalled]
  - name: a migration that progresses on one node does not alert
    interval: 1m
    input_series:
      - {series: 'arcstore_backlog_records{job="arcstore", instance="n1"}', values: 1000-10x90}
      - {series: 'arcstore_migrated_bytes_in_total{job="arcstore", instance="n1"}', values: 0+0x90}
      - {series: 'arcstore_migrated_bytes_in_total{job="arcstore", instance="n2"}', values: 0+5000x90}
    alert_rule_test:
      - &inactive {eval_time: 80m, alertname: ArcstoreMigrationStalled, exp_alerts: []}
  - name: a cluster without a backlog does not alert
    interval: 1m
    input_series:
      - {series: 'arcstore_backlog_records{job="arcstore", instance="n1"}', values: 0+0x90}
      - {series: 'arcstore_migrated_bytes_in_total{job="arcstore", instance="n1"}', values: 0+0x90}
    alert_rule_test: [*inactive]
  - name: a quarantined store alerts until it is deleted
    interval: 1m
    input_series:
      - {series: 'arcstore_quarantine_directories{job="arcstore", instance="n1"}', values: 1+0x10 0+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: ArcstoreDamageFound
        exp_alerts:
          - exp_labels: {job: arcstore, instance: n1, severity: warning}
            exp_annotations:
              summary: "n1 found damaged or differing data within a day, or has a quarantined store. Check its disk, run 'arcstore cluster scrub', and look for files in its directory saved/."
      - {eval_time: 20m, alertname: ArcstoreDamageFound, exp_alerts: []}
  - name: a zone that is down alerts, also after a failover of the controller
    interval: 15s
    input_series:
      - {series: 'arcstore_down_zones{job="arcstore", instance="n1"}', values: 0 1+0x5 0+0x30}
      - {series: 'arcstore_down_zones{job="arcstore", instance="n2"}', values: 0+0x7 1+0x12 0+0x16}
    alert_rule_test:
      - eval_time: 3m
        alertname: ArcstoreZoneDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "A zone is down, and is not rebuilt by itself. 'arcstore status' names it. Start its nodes, or run 'arcstore cluster rebuild'."
      - {eval_time: 8m, alertname: ArcstoreZoneDown, exp_alerts: []}
  - name: a feed alerts when its consumer stalls, and not when that has moved to another node
    interval: 1m
    input_series:
      - {series: 'arcstore_feed_lag_seconds{job="arcstore", instance="n1", feed="search", shard="0"}', values: 0+60x40}
      - {series: 'arcstore_feed_lag_seconds{job="arcstore", instance="n2", feed="search", shard="0"}', values: 1+0x15 61+60x24}
      - {series: 'arcstore_feed_retention_seconds{job="arcstore", instance="n1", feed="search", shard="0"}', values: 1800+0x40}
      - {series: 'arcstore_feed_retention_seconds{job="arcstore", instance="n2", feed="search", shard="0"}', values: 1800+0x40}
    alert_rule_test:
      - {eval_time: 15m, alertname: ArcstoreFeedLag, exp_alerts: []}
      - eval_time: 25m
        alertname: ArcstoreFeedLag
        exp_alerts:
          - exp_labels: {feed: search, shard: "0", severity: warning}
            exp_annotations:
              summary: "Shard 0 of feed search is over a minute behind. Check its consumer and 'arcstore status'."
      - {eval_time: 25m, alertname: ArcstoreFeedNearExpiry, exp_alerts: []}
      - eval_time: 35m
        alertname: ArcstoreFeedNearExpiry
        exp_alerts:
          - exp_labels: {feed: search, shard: "0", severity: critical}
            exp_annotations:
              summary: "Shard 0 of feed search is behind by half of its retention. Its consumer will lose changes unless it catches up."
  - name: each risk alerts once it occurs, after 80 healthy minutes
    interval: 1m
    input_series:
      - {series: 'arcstore_cluster_health{state="unavailable"}', values: 0+0x80 1+0x80}
      - {series: 'arcstore_cluster_health{state="unknown"}', values: 0+0x80 1+0x80}
      - {series: 'arcstore_cluster_controller_available', values: 1+0x80 0+0x80}
      - {series: 'arcstore_cluster_underreplicated_arcs', values: 0+0x80 40+0x80}
      - {series: 'arcstore_unseparated_arcs', values: 0+0x80 120+0x80}
      - {series: 'arcstore_replication_factor', values: 3+0x80 1+0x80}
      - {series: 'arcstore_unrepairable_replicas', values: 0+0x80 1+0x80}
      - {series: 'arcstore_cluster_problems{kind="log_loss"}', values: _x81 1+0x80}
      - {series: 'arcstore_history_conflict', values: 0+0x80 1+0x80}
      - {series: 'arcstore_saved_fork_files{instance="n1"}', values: 0+0x80 1+0x80}
      - {series: 'arcstore_disk_stalled{instance="n1"}', values: 0+0x80 1+0x80}
      - {series: 'arcstore_cluster_node_slow{node="n1", zone="z1"}', values: 0+0x80 1+0x80}
      - {series: 'arcstore_cluster_problems{kind="migration_blocked"}', values: _x81 1+0x80}
      - {series: 'arcstore_archive_enabled', values: 1+0x80 1+0x80}
      - {series: 'arcstore_archive_lag_seconds', values: 2+0x80 _x81}
      - {series: 'arcstore_archive_failing', values: 0+0x80 1+0x80}
      - {series: 'arcstore_archive_base_age_seconds', values: 60+0x80 200000+0x80}
      - {series: 'arcstore_reported_call_duration_seconds_bucket{operation="page", le="0.015"}', values: 0+1000x80 80950+950x80}
      - {series: 'arcstore_reported_call_duration_seconds_bucket{operation="page", le="0.025"}', values: 0+1000x161}
      - {series: 'arcstore_reported_call_duration_seconds_bucket{operation="page", le="+Inf"}', values: 0+1000x161}
      - {series: 'arcstore_reported_call_failures_total', values: 0+0x80 60+60x80}
    alert_rule_test:
      - {eval_time: 80m, alertname: ArcstoreUnavailable, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some documents can be neither read nor written. 'arcstore status' says which arcs wait for what."
      - {eval_time: 80m, alertname: ArcstoreHealthUnknown, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreHealthUnknown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "No gateway reports the health of the cluster. Run 'arcstore status', and check the gateways."
      - {eval_time: 80m, alertname: ArcstoreControllerDown, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreControllerDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The controller has no majority, so nothing is rebuilt. Start the nodes that 'arcstore status' names."
      - {eval_time: 80m, alertname: ArcstoreUnderreplicated, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreUnderreplicated
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "40 arcs lack a copy. Stop no further node until this clears."
      - {eval_time: 80m, alertname: ArcstoreZonesNotSeparated, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreZonesNotSeparated
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Some arcs have their majority in one zone, and would stop with it. Start or add nodes in a third zone."
      - {eval_time: 80m, alertname: ArcstoreSingleCopy, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreSingleCopy
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Each document has one copy. With three nodes, run 'arcstore cluster set --replication-factor 3'."
      - {eval_time: 80m, alertname: ArcstoreUnrepairableData, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreUnrepairableData
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some documents have no intact copy. Run 'arcstore cluster scrub', and see 'An arc that no owner has whole' in the manual."
      - {eval_time: 80m, alertname: ArcstoreLogLoss, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreLogLoss
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some arcs may have lost acknowledged writes, and wait for a decision. See 'arcstore status'."
      - {eval_time: 80m, alertname: ArcstoreOldDisks, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreOldDisks
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some nodes may run on old copies of their disks, and serve nothing. See 'arcstore status'."
      - {eval_time: 80m, alertname: ArcstoreForkedReplicas, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreForkedReplicas
        exp_alerts:
          - exp_labels: {instance: n1, severity: critical}
            exp_annotations:
              summary: "n1 has saved writes that the cluster may lack. Apply its files saved/*-fork.jsonl, then delete them."
      - {eval_time: 80m, alertname: ArcstoreDiskStalled, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreDiskStalled
        exp_alerts:
          - exp_labels: {instance: n1, severity: critical}
            exp_annotations:
              summary: "The disk of n1 makes no progress, so its arcs lack a copy. Check or replace it."
      - {eval_time: 80m, alertname: ArcstoreSlowNode, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreSlowNode
        exp_alerts:
          - exp_labels: {node: n1, zone: z1, severity: warning}
            exp_annotations:
              summary: "Node n1 in zone z1 is slow. 'arcstore status' says whether its process, disk or network is the cause."
      - {eval_time: 80m, alertname: ArcstoreMigrationBlocked, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreMigrationBlocked
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "A migration waits for a faulty node or for the controller. 'arcstore status' names it."
      - {eval_time: 80m, alertname: ArcstoreArchiveLag, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreArchiveLag
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The archive is over a minute behind, or has no coordinator. See 'arcstore archive status'."
      - {eval_time: 80m, alertname: ArcstoreArchiveFailing, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreArchiveFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The archive cannot write or delete objects. 'arcstore archive status' has the error."
      - {eval_time: 80m, alertname: ArcstoreArchiveBaseOld, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreArchiveBaseOld
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The newest base of the archive is over two days old, so a restore takes longer. See 'arcstore archive status'."
      - {eval_time: 80m, alertname: ArcstorePagesOverBudget, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstorePagesOverBudget
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Clients measure a p99 above 15 ms for pages. Look for slow nodes in 'arcstore status', and for 'Slow request' in the logs."
      - {eval_time: 80m, alertname: ArcstoreCallsFail, exp_alerts: []}
      - eval_time: 160m
        alertname: ArcstoreCallsFail
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Pages or writes fail after all retries. See 'arcstore status'."
