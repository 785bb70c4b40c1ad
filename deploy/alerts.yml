# Example Prometheus alerts. They assume the scrape job "arcstore" of docs/monitoring.md, and one cluster.
groups:
  - name: arcstore
    rules:
      - alert: ArcstoreProcessDown
        expr: up{job="arcstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Read its log and restart it; if the machine is lost, run 'arcstore node remove'."
      - alert: ArcstoreArcWithoutLeader
        expr: arcstore_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Arcs on {{ $labels.instance }} have no leader. 'arcstore status' names the nodes that they wait for."
      - alert: ArcstoreUnderreplicated
        expr: sum(arcstore_underreplicated_arcs) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} arcs lack a voter. Stop no further node until this clears."
      - alert: ArcstoreDamagedData
        expr: arcstore_damaged_replicas > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair its damaged replicas. Run 'arcstore cluster scrub'."
      - alert: ArcstoreDamageFound
        expr: increase(arcstore_damage_detections_total[1d]) > 0 or increase(arcstore_damaged_files_total[1d]) > 0 or increase(arcstore_checksum_mismatches_total[1d]) > 0 or (arcstore_damage_detections_total + arcstore_damaged_files_total > 0 and time() - process_start_time_seconds < 86400) or arcstore_quarantine_directories > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged or differing data within a day, or has a quarantined store. Check its disk, run 'arcstore cluster scrub', and look for files in its directory saved/."
      - alert: ArcstoreSlowReads
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(arcstore_request_duration_seconds_bucket{operation="read"}[5m]))) > 0.015
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of reads on {{ $labels.instance }} exceeds 15 ms. Check its CPU, disk and cache misses; add nodes or lower its weight."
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
