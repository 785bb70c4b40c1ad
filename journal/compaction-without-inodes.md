# Without a free inode, deletes may free nothing (open)

**Found by** an independent tester. A node grew to the last of 220 inodes, and half of its documents were deleted. In three of five runs puts still failed two minutes later.

**Cause.** Only blocked writes and flushes get inodes from the ballast, and `DataDisk` takes all free ones back each second. A compaction needs new files before it frees any.

**Not fixed.** Failed compactions could get ballast inodes while the refill pauses. But the number of their output files has no bound, so they could take the inodes that the log needs for deletes.
That needs a budget like the one for bytes, which we have not tried. Until then an operator must free inodes.

**Test.** `FullManifestTest.compactionGetsInodesFromTheBallast` is an expected failure.
