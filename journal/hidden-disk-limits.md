# Inodes, quotas and deletes on a full disk

An independent tester **found** the first case, and a review reported the others. We reproduced the first three on a node of 0.3.0.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| No free inode, on a tmpfs | Puts and deletes timed out. | Only free bytes were measured, and the log waited for its next segment. | `InodeBallast` keeps 96 inodes. The node is full while it cannot refill them. |
| A quota, on btrfs | The same | The free space does not show it. | After a blocked write the node is full until it can allocate a probe file. |
| One `EDQUOT` on the manifest, injected | No write ever succeeded again. | RocksDB recovers only from `ENOSPC`, and its Java binding lacks `Resume`. | The node closes and opens its stores and sockets, as in a restart. |
| `DELETE` with `If-Match: *` | `DISK_FULL` | The gateway tests existence by a patch of one byte, which counted as growth. | Such a patch before a delete of its document does not count. |

**Tests.** `FullDiskIT.growthIsRefusedAndDeletesAndRestartsWorkWithoutAFreeInode`, `DataDiskTest.diskIsFullWhileAQuotaRefusesAllocations`, `RocksErrorsTest` and `FullOwnersTest`.

**Not a bug.** One full owner refuses every put of its arc, also a shrinking one. Each put takes space in the log and in a new table until a compaction, and each owner must store it.

**Open.** Without its ballast, on a disk with no free byte, a node cannot flush or compact, so deletes free nothing. We know of no way to shrink a table without writing another.
`FullManifestTest.deletesFreeSpaceAfterAnotherProgramHasTakenTheBallast` shows it. A quota that the free space does not show has the same effect, because the node learns of it too late to reserve its temporary space.
