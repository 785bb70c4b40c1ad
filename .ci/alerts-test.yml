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
