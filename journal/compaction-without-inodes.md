# Without a free inode, deletes freed nothing

**Found by** an independent tester. A node grew to the last of 220 inodes, and half of its documents were deleted. In three of five runs puts still failed two minutes later.

**Cause.** Only blocked writes and flushes got inodes from the ballast, and `DataDisk` took all free ones back each second. A compaction needs new files before it frees any.

**Fix.** The ballast grows by four inodes for each table that compactions can write at once. A compaction that fails without inodes gets all but 48, which stay for the log, flushes and starts.
The refill pauses until no compaction runs and none has failed for 3 s. A full disk also makes a compaction of little garbage due, whatever its free bytes.

**Result and cost.** On a tmpfs with 300 inodes, puts stayed refused in 3 of 3 runs before, and resumed within 8 s in 3 of 3 after. That node is full at 35 MB instead of 135 MB.
On a large disk the ballast holds about 400 inodes.

**Test.** `FullManifestTest.compactionGetsInodesFromTheBallast`.

## Open: restarts use up the remaining inodes

An independent tester let another program take the inodes that a node had released for a compaction. Each restart then added tables, which took about 6 of the remaining 48.
In three of four runs the sixth or seventh start never served. At 24 inodes, the refill takes back what the start has released, and a blocked flush gets none of those.
Keeping more from compactions would only delay that. `FullManifestTest.firstFlushOfAStartGetsTheLastInodesOfTheBallast` is an expected failure.
