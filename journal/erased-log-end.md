# A rebooted single node missed the erased end of its log

**Found by** a review of the documented limits, and reproduced by zeroing a segment from one of its groups to its end.

**Cause.** All evidence of a sync was in the blocks that follow it. Without them the groups looked as if they had never been written, and a reboot removes the watermark.

**Fix.** After each sync, and before its callbacks, the writer puts the synced offset into the file `durable-end`. A replay that ends before it reports lost records. The file is
only a lower bound, so it needs no sync of its own for safety. It gets one when the log becomes idle, and once per second under load. The cost is those syncs, and one buffered write per group.

**Limit.** Damage that erases only groups of the last second before a power loss is still not reported. To close that window, every write would have to wait for a second sync.

**Twins.** The end of every earlier segment is in the header of the next one, and the manifest names the last segment.

**Test.** `SegmentLogStoreTest.erasedEndOfTheLogIsReportedAtEveryRestart`.
