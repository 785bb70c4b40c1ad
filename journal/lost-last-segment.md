# A lost last segment went unnoticed without the manifest

**Found by** an independent tester, who deleted the last segment and the manifest of a single node's log. After a reboot the node reported no loss and served overwritten values.

**Cause.** The manifest was rebuilt from the file names alone. `durable-end` named the lost segment only by its salt, and an unknown salt is ignored, because the file can be outdated.

**Fix.** `durable-end` also holds the sequence number, and a rebuilt manifest reaches at least to it. An outdated number is lower, so it reports no false loss. No release has the file in another format, and there is no cost.

**Twins.** A real node without its first segment and its manifest already reported lost entries for every replica. A log without any segment counts as lost.

**Limit.** If `durable-end` is lost as well, the directory equals an old copy; see rolled-back-watermark.md.

**Test.** `SegmentLogStoreTest.missingLastSegmentIsReportedWithoutTheManifest`.
