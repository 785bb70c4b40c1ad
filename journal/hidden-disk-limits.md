# Inodes, quotas and deletes on a full disk

An independent tester **found** the first case, and a review reported the others. We reproduced the first three on a node of 0.3.0.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| No free inode, on a tmpfs | Puts and deletes timed out. | Only free bytes were measured, and the log waited for its next segment. | `InodeBallast` keeps 96 inodes. The node is full while it cannot refill them. |
| A quota, on btrfs | The same | The free space does not show it. | After a blocked write the node is full until it can allocate a probe file. |
| One `EDQUOT` on the manifest, injected | No write ever succeeded again. | RocksDB recovers only from `ENOSPC`, and its Java binding lacks `Resume`. | The node closes and opens its stores and sockets, as in a restart. |
| `DELETE` with `If-Match: *` | `DISK_FULL` | The gateway tests existence by a patch of one byte, which counted as growth. | Such a patch before a delete of its document does not count. |

**Tests.** `FullDiskIT.growthIsRefusedAndDeletesAndRestartsWorkWithoutAFreeInode`, `DataDiskTest.diskIsFullWhileAQuotaRefusesAllocations`, `RocksErrorsTest` and `FullOwnersTest`.

**Not a bug.** One full owner refuses every put of its arc, also a shrinking one. Each put takes space in the log and in a new table until a compaction, and each owner must store it. An independent tester confirmed that.

## A lost log on a full disk

A review **found** that a start which recorded a lost `stores/log` exited with `IO_ERROR` if that write found no space or no inode. The rename and the new identity of a quarantine had the same gap.
All three now release ballast and wait, like the other writes of a start.

**Tests.** `DataDirectoryTest.lostLogIsRecordedOnAFullDisk` and `quarantineChangesTheDirectoryIdOnAFullDisk`.

## Open: deletes free nothing under a quota

A review of the documented limits found this. The ballast holds the temporary space only below 16 GiB of spare bytes, and a quota does not show there.
We filled a btrfs quota of 900 MiB and deleted a third of the documents. No put succeeded in 100 s. `DataDiskTest.compactionGetsItsTemporarySpaceUnderAQuota` is an expected failure.

**Failed attempt.** The ballast held the temporary space on every disk, a compaction that failed at a quota got it, and the node stayed full until the whole ballast fitted again.
Puts resumed within 7 s of the deletes, but that node was full at 423 MiB of tables instead of 812 MiB.
An independent tester then upgraded a node of 0.3.0 with 427 MiB under that quota. Its own ballast exhausted the quota, and every put got `DISK_FULL` from then on. At 393 MiB the state alternated.

We reverted the attempt, so the bytes of the ballast and the quota probe are those of 0.3.0. `DataDiskTest.ballastDoesNotGrowWithTheTablesWhileFreeSpaceIsAmple` fails with the larger ballast.

**Not tried.** A best-effort ballast. Its allocation can still leave too little of the quota for the next write, and a refused write of the manifest reopens the stores.

## What no fix can free

Without its ballast, on a disk with no free byte, deletes free nothing. A table may go only after its surviving documents and the new manifest are stored, which takes space first.
All that the node then holds is data, or the copies and parity that protect it. Deleting those would let one flipped bit lose documents, and the other program could take
that space too. A second ballast would be lost like the first. `FullManifestTest.deletesFreeSpaceAfterAnotherProgramHasTakenTheBallast` stays an expected failure.
