# Backups, restores and exports gave up early

Independent testers saw a backup fail when a node was removed, and refuse a directory with only `lost+found`. A restore of 16 parts at a time overloaded an idle cluster. An export gave up after an outage of 5 s, and ended in half a line.

**Cause.** A call to a former member gets INVALID_REQUEST, which was not retried. Each restored part had its own 8 MiB in flight. Only backups had retries. A failed export skipped its flush.

**Fix.** All three commands share `Retries`. The removal counts as transient. `ThrottledWriter` gives all parts 8 MiB together, which can slow a restore of large documents; that was not measured. A lasting outage is reported later.

The client also coordinated every capture of a split root, which failed under constant writes if its round trip exceeded the commit pause of 256 ms. After a conflict with round trips above 128 ms, it now sends `CaptureInterval`
(format version 6) to the leader of the first partition, which runs the same code near the other leaders.

**Tests.** `PartCopyTest`, `ThrottledWriterTest`, `CommandOutputIT`, `DistantCaptureTest` and `BackupCaptureTest`. The flush has no test.
