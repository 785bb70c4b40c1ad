# A deleted manifest took its copy with it

**Found by** an independent tester, who deleted `MANIFEST` under a running node. A scrub reported nothing, and the start after a kill quarantined the store.

**Cause.** RocksDB keeps appending to the unlinked file. The next update of the copy could not read it, and deleted the copy as outdated.

**Fix.** `OpenManifest` holds a descriptor, and restores the path from it at each update. A scrub reports any restoration since the previous one.

**Twin.** Damage to a record that had no copy yet quarantined the store; a unit test reproduced that report. The start now drops the records beyond the copy.
That was already safe for a flush, whose log stays until the copy is written. A compaction deleted its input first, so its listener now updates the copy before it returns.

**Tests.** `ManifestDamageTest`. Both cases failed before.
