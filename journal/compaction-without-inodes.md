# Without a free inode, deletes freed nothing

**Found by** an independent tester. A node grew to the last of 220 inodes, and half of its documents were deleted. In three of five runs puts still failed two minutes later.

**Cause.** Only blocked writes and flushes got inodes from the ballast, and `DataDisk` took all free ones back each second. A compaction needs new files before it frees any.

**Fix.** The ballast grows by four inodes for each table that compactions can write at once. A compaction that fails without inodes gets all but 48, which stay for the log, flushes and starts.
The refill pauses until no compaction runs and none has failed for 3 s. A full disk also makes a compaction of little garbage due, whatever its free bytes.

**Result and cost.** On a tmpfs with 300 inodes, puts stayed refused in 3 of 3 runs before, and resumed within 8 s in 3 of 3 after. That node is full at 35 MB instead of 135 MB.
On a large disk the ballast holds about 400 inodes.

**Test.** `FullManifestTest.compactionGetsInodesFromTheBallast`.

## Restarts used up the remaining inodes

An independent tester let another program take the inodes that a node had released for a compaction. In three of four runs, the sixth or seventh start then never served.

**Cause.** Each start added two tables with copies and sidecars, and compactions got none of the remaining 48 inodes to merge them. At 24, the refill took back what the start had released, and a blocked flush got none of those.

**Fix.** Until the ballast is complete again, writes may use the 24 inodes that the start has released, and compactions 16 of them. That alone failed at the fifteenth start in one of three runs.
So such a compaction also leaves the copies and sidecars of its document tables to the background. With both, four of four runs served after 24 restarts.

**Cost.** Those tables have no parity until their inputs are deleted and inodes are free.

**Tests.** `FullManifestTest.firstFlushOfAStartGetsTheLastInodesOfTheBallast`, `compactionGetsInodesThatTheStartHasReleased` and `compactionSucceedsWithOneInodePerTableAfterARestart`.

**Limit.** A compaction needs all its outputs before it frees an input, so one of more than about 16 tables should still fail. We did not reproduce that: a store of 40 tables emptied its level 0.
