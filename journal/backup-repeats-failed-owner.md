# A backup sent every attempt to the owner that had failed

**Found by** an independent tester. One of three owners had a hung table read, and the backup failed after ten attempts at it.

**Cause.** A capture reads no table, so the client chose the same owner again. The failed read ran on another event loop, and changed no score.

**Fix.** `PartCapturer` counts the failed copies of each node. If the client's choice has more than another owner of the arc, the command asks that owner directly for the snapshot.

**Rejected.** The exclusion of a route: it lasts 1 s, for one arc and one loop, so every part would first wait for the timeout of 20 s.

**Remains.** The partitions of a split root are captured at their leaders, so a hung read there still fails the backup.

**Test.** `BackupWriterTest`.
