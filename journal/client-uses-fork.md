# A client that had seen a later epoch read from a fork

**Found by** an independent tester.

**Symptom.** All nodes rebooted on old disks, one later than the others. A gateway with a prefix token then returned deleted documents, and the fork acknowledged its writes.

**Cause.** A client recognized a fork only in a topology, one node at a time. It had reconnected before the controller recorded its recovery, when the nodes were merely behind.

**Fix.** A `ResponseFrame` carries the node's history whenever that differs from the previous frame's. `IdentityCheck` compares it with the known one before
it sends an attempt, and again for the response. A write that a fork may have applied in between counts as `OUTCOME_UNKNOWN`. A fork's topology no longer completes
`fetchTopology`, so it neither makes a gateway ready nor keeps its cache of tokens fresh. The cost is about 120 bytes per connection and epoch, and 30 more per past recovery. Nodes of older releases send no history.

**Rejected.** Refusing every response with a lower epoch needs no new field. But nodes that restart without the controller can stay behind a client for as
long as it is down, and their arcs must serve.

**Twin.** Snapshots of all machines, `/dev/shm` included, continue without a recovery, so their history never diverges. A node that stays behind a
[signed report](invented-history-report.md) for 1 s now asks the controller. If that lacks the epoch too, the node stops serving until `cluster recover`.
Until then, for some seconds, the client can read old documents: it cannot tell such a node from one that is behind. With a prefix or `read` token [that has no end](prefix-token-cannot-report.md).

**Tests.** `ForkedHistoryTest.clientThatHasSeenALaterEpochGetsNoAnswerFromAForkThatIgnoresItsReports`, whose first version passed without the fix, because a ping marked the
nodes; `RolledBackDisksTest.snapshotsOfAllMachinesStopServingAtTheReportOfALaterEpoch`.
