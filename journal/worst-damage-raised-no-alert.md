# A quarantined store and lost log records raised no alert

**Found by** an independent tester. One page that parity repaired fired `ArcstoreDamageFound`, while a node that had lost its whole store, or a part of its log, fired nothing.

**Cause.** Only the detector of damaged documents and the scrub counted damage. The other two cases were logged.

**Fix.** Lost log records count in `damage_detections_total`. The alert also follows `quarantine_directories`, so it stays on until the operator has deleted the directory.

**Tests.** `LogLossTest.lostRecordsCountAsDamage`, and `.ci/alerts-test.yml`.
