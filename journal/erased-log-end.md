# A rebooted single node missed the erased end of its log

**Found by** a review of the documented limits, and reproduced by zeroing a segment from one of its groups to its end.

**Cause.** All evidence of a sync was in the blocks that follow it. Without them the groups looked as if they had never been written, and a reboot removes the watermark.

**Fix.** After each sync, and before its callbacks, the writer puts the synced offset into the file `durable-end`. A replay that ends before it reports lost records. The file is
only a lower bound, so it needs no sync of its own for safety. It gets one every 100 ms while the log grows. The cost is those syncs, and one buffered write per group.

**The last groups.** A review found that this still lost the writes between the last sync of that file and a power cut, then up to a second. We reproduced it on ext4: a single node on a copy of
its loop device, with the end of its log zeroed, served an overwritten value. Now the entries of an arc with one voter go through `LogStore.appendOnlyCopy`, which syncs the commit block
and `durable-end` before the callback. The same node then reports the loss. The syncs cannot overlap with that of the group, or a plain power cut would look like damage.

**Cost.** Three syncs instead of one, for an only replica. The median of sequential HTTP puts on a single node rose from 2.4 to 5.0 ms, on a shared virtual disk.

**What no fix can detect.** If damage erases the last groups and `durable-end` too, the files equal those after a power cut during a sync with a damaged `durable-end`, where nothing is lost.
A further copy would only add a file to the damage.

**Twins.** The end of every earlier segment is in the header of the next one, and the manifest names the last segment.

**Tests.** In `SegmentLogStoreTest`, `erasedEndOfTheLogIsReportedAtEveryRestart` and the tests of an only copy, of which the undetectable case is an expected failure. `DurableReplicaTest`.
