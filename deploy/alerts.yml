# Example Prometheus alerts. They assume the scrape job "arcstore" of docs/operating/monitoring.md, and one cluster.
# The metrics arcstore_cluster_* come from gateways, so scrape at least one.
groups:
  - name: arcstore
    rules:
      - alert: ArcstoreProcessDown
        expr: up{job="arcstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Read its log and restart it; if the machine is lost, run 'arcstore node remove'."
      - alert: ArcstoreUnavailable
        expr: max(arcstore_cluster_health{state="unavailable"}) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Some documents can be neither read nor written. 'arcstore status' says which arcs wait for what."
      - alert: ArcstoreHealthUnknown
        expr: absent(arcstore_cluster_health{state="unknown"} == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No gateway reports the health of the cluster. Run 'arcstore status', and check the gateways."
      - alert: ArcstoreControllerDown
        expr: max(arcstore_cluster_controller_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The controller has no majority, so nothing is rebuilt. Start the nodes that 'arcstore status' names."
      - alert: ArcstoreArcWithoutLeader
        expr: arcstore_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Arcs on {{ $labels.instance }} have no leader. 'arcstore status' names the nodes that they wait for."
      - alert: ArcstoreUnderreplicated
        expr: (max(arcstore_cluster_underreplicated_arcs) or sum(arcstore_underreplicated_arcs)) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} arcs lack a copy. Stop no further node until this clears."
      - alert: ArcstoreZonesNotSeparated
        expr: max(arcstore_unseparated_arcs) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some arcs have their majority in one zone, and would stop with it. Start or add nodes in a third zone."
      - alert: ArcstoreSingleCopy
        expr: max(arcstore_replication_factor) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Each document has one copy. With three nodes, run 'arcstore cluster set --replication-factor 3'."
      - alert: ArcstoreZoneDown
        expr: max(max_over_time(arcstore_down_zones[30s])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A zone is down, and is not rebuilt by itself. 'arcstore status' names it. Start its nodes, or run 'arcstore cluster rebuild'."
      - alert: ArcstoreDamagedData
        expr: arcstore_damaged_replicas > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair its damaged replicas. Run 'arcstore cluster scrub'."
      - alert: ArcstoreUnrepairableData
        expr: max(arcstore_unrepairable_replicas) > 0
        labels: {severity: critical}
        annotations:
          summary: "Some documents have no intact copy. Run 'arcstore cluster scrub', and see 'An arc that no owner has whole' in the manual."
      - alert: ArcstoreLogLoss
        expr: max(arcstore_cluster_problems{kind="log_loss"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some arcs may have lost acknowledged writes, and wait for a decision. See 'arcstore status'."
      - alert: ArcstoreOldDisks
        expr: max(arcstore_history_conflict or arcstore_cluster_problems{kind="old_disks"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some nodes may run on old copies of their disks, and serve nothing. See 'arcstore status'."
      - alert: ArcstoreForkedReplicas
        expr: arcstore_saved_fork_files > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has saved writes that the cluster may lack. Apply its files saved/*-fork.jsonl, then delete them."
      - alert: ArcstoreDiskStalled
        expr: arcstore_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} makes no progress, so its arcs lack a copy. Check or replace it."
      - alert: ArcstoreDamageFound
        expr: increase(arcstore_damage_detections_total[1d]) > 0 or increase(arcstore_damaged_files_total[1d]) > 0 or increase(arcstore_checksum_mismatches_total[1d]) > 0 or (arcstore_damage_detections_total + arcstore_damaged_files_total > 0 and time() - process_start_time_seconds < 86400) or arcstore_quarantine_directories > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged or differing data within a day, or has a quarantined store. Check its disk, run 'arcstore cluster scrub', and look for files in its directory saved/."
      - alert: ArcstorePagesOverBudget
        expr: histogram_quantile(0.99, sum by (le) (rate(arcstore_reported_call_duration_seconds_bucket{operation="page"}[2m]))) > 0.015
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Clients measure a p99 above 15 ms for pages. Look for slow nodes in 'arcstore status', and for 'Slow request' in the logs."
      - alert: ArcstoreSlowNode
        expr: avg by (node, zone) (avg_over_time(arcstore_cluster_node_slow[2m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} in zone {{ $labels.zone }} is slow. 'arcstore status' says whether its process, disk or network is the cause."
      - alert: ArcstoreCallsFail
        expr: sum(rate(arcstore_reported_call_failures_total[2m])) > 0.1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Pages or writes fail after all retries. See 'arcstore status'."
      - alert: ArcstoreOverloaded
        expr: rate(arcstore_request_errors_total{code=~"OVERLOADED|429"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests as OVERLOADED. Add capacity or reduce the load."
      - alert: ArcstoreDiskAlmostFull
        expr: arcstore_stored_bytes > 0.8 * arcstore_capacity_bytes or arcstore_disk_free_bytes / arcstore_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is almost full. Add nodes or disk space."
      - alert: ArcstoreDiskFull
        expr: max_over_time(arcstore_disk_full[1m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "The arcs of {{ $labels.instance }} refuse writes that add data. Delete data, or add nodes or disk space."
      - alert: ArcstoreMigrationBlocked
        expr: max(arcstore_cluster_problems{kind="migration_blocked"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A migration waits for a faulty node or for the controller. 'arcstore status' names it."
      - alert: ArcstoreMigrationStalled
        # Deletes of clients lower the backlog too, so a decrease alone does not show progress.
        expr: >-
          sum by (job) (arcstore_backlog_records) > 0 and (
            resets(sum by (job) (arcstore_backlog_records)[30m:1m]) == 0
            or sum by (job) (increase(arcstore_migrated_bytes_in_total[30m])) == 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The migration backlog of {{ $labels.job }} makes no progress. Look for unreachable nodes and full disks in 'arcstore status'."
      - alert: ArcstoreNodeOnOldEpoch
        expr: arcstore_epoch < scalar(max(arcstore_epoch offset 2m))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is on an old epoch and would block a resume. Check its connections to its peers."
      - alert: ArcstoreConnectionLimit
        expr: arcstore_busy_connections > 0.75 * arcstore_connection_limit
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse further clients. Share clients within each application, or raise its memory and its limit of open files."
      - alert: ArcstoreLongDrain
        expr: max(arcstore_draining) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A drain has refused writes for an hour. Run 'arcstore resume' when the maintenance is over."
      - alert: ArcstoreAuthenticationFailures
        expr: rate(arcstore_request_errors_total{code=~"UNAUTHENTICATED|401"}[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing tokens. Look for an application with a revoked token."
      - alert: ArcstoreCertificateExpires
        expr: arcstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Renew it with 'arcstore certificates create' and copy its directory to the host."
      - alert: ArcstoreFeedLag
        expr: min by (feed, shard) (arcstore_feed_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} of feed {{ $labels.feed }} is over a minute behind. Check its consumer and 'arcstore status'."
      - alert: ArcstoreFeedNearExpiry
        expr: min by (feed, shard) (arcstore_feed_lag_seconds / arcstore_feed_retention_seconds) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} of feed {{ $labels.feed }} is behind by half of its retention. Its consumer will lose changes unless it catches up."
      - alert: ArcstoreArchiveLag
        expr: max(arcstore_archive_enabled) == 1 unless min(arcstore_archive_lag_seconds) < 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The archive is over a minute behind, or has no coordinator. See 'arcstore archive status'."
      - alert: ArcstoreArchiveFailing
        expr: max(arcstore_archive_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The archive cannot write or delete objects. 'arcstore archive status' has the error."
      - alert: ArcstoreArchiveBaseOld
        expr: min(arcstore_archive_base_age_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The newest base of the archive is over two days old, so a restore takes longer. See 'arcstore archive status'."
