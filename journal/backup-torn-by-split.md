# A backup during a split held half a batch

**Found by** an independent tester, without a fault. Batches moved orders to an archive, and the backup had some in both places, while it claimed `is_cluster_snapshot`.

**Cause.** A node reuses a retained snapshot for the same arc, snapshot id and last version. A split shrinks an arc without changing its version. After a split between two attempts of
`IntervalCapture`, the parent served its old snapshot with the old extent, beside the newer snapshot of its child.

**Fix.** The snapshot id of an arc includes its split epoch. This is in the client, so `backup` of 0.3.1 is also correct against older nodes. A new id for each attempt was rejected:
20 attempts would retain 20 snapshots of each idle partition, against a node's limit of 1,024.

**Other state that outlives a retry.** `SplitRootReader` keeps partitions, but each step names its split epoch. `ReadRound` and `ExportStep` look the arcs up for each attempt. `TransactionCoordinator` and `EmptyIntervals` key their state by extent.

**Test.** `BackupCaptureTest.splitBetweenTwoAttemptsDiscardsTheEarlierSnapshot`.
