# A grown fork quarantined the valid disk

**Found by** an independent tester on real processes, after [two](guessed-order-of-histories.md) [changes](unrecorded-fork-proof.md) of the same rules. Release 0.3.0 passed the case, by its wall clocks.

**Symptom.** A single node is powered off, copied and booted, and takes writes. The copy boots by mistake and grows to three nodes. When the valid disk returned, it quarantined its stores.
The fork recorded that as a proof, and a gateway switched to it and returned overwritten documents.

**Cause.** Both histories had their first recovery in the same epoch, and `HistoryConflicts` let the moved controller decide. A cold copy and its original are the same disk.
Whatever one does, the other can do, so only the wall clocks show which ran first. The same holds if one side removes the nodes of the other.

## The remaining rules

A rule must hold against the swapped run, which produces the same two topologies in the other order. The valid history is the one that ran first from the last common epoch.

| A history gives up its stores if | Why the swapped run does not exist |
|---|---|
| Only the other has an override. | The operator has chosen, so the order is irrelevant. |
| Its first recovery since the common epoch is at least two epochs before that of the other, or the other has none. | In the swapped run the other starts on a copy, so its controller records a recovery before any new epoch. At most one uncommitted epoch of the copy precedes that. |
| The other has recorded it as superseded. | Only the two rules above produce that record. |

**The second rule has a premise:** no machine is restored together with `/dev/shm/arcstore-*`, which the manual tells operators to delete. Such a machine records no recovery, and then every pair of topologies has a swapped run.
So the rule applies only where a promise needs it. The other history must have moved its controller since that recovery, and one of these must hold:

- The recovered controller has a single owner, a member of the other history, whose controller has its majority elsewhere. This is one restored disk of a replicated cluster.
- The other history has removed a majority of the recovered controller's owners, and the removal is not mutual.

**Deleted.** Any proof between recoveries in the same or adjacent epochs, and the proof from a controller of several owners that were not removed.
The latter also let a fork of snapshots quarantine a valid cluster that had moved its controller. The witnesses of a proof served only that rule, and are gone too.

## Cost

In the deleted cases both sides keep their stores and stop serving, until an operator stops one side and runs `cluster recover` on the other. During an upgrade, that command needs `--finalize-upgrade`.
`status` and the refusal of that command no longer assume that the other history is the valid one.

## Open

| Case | Why it stays | Expected failure in `HistoryConflictsTest` |
|---|---|---|
| The first disk of a grown cluster is restored from a copy that was taken between two boots, and [no member reaches it within 5 s](#a-restored-first-disk-stopped-a-running-cluster). The cluster stops. | It is the swapped run of this bug. Serving would be a guess. | `coldCopyOfTheFirstDiskDoesNotStopTheGrownCluster` |
| Release 0.3.0 has healed such a fork, and an upgraded gateway that once reached it stops the cluster during the upgrade. | The same two histories. | `reportOfAColdCopyDoesNotStopTheGrownClusterBeforeTheFinalization` |
| A fork of machines with their `/dev/shm` grows from one node, or removes the owners of the controller. The valid disks, rebooted since the snapshot, quarantine their stores. | It breaks the premise. Without the second rule, every restored first disk and every old disk of a removed controller would stop the cluster. | `grownForkOfASnapshotDoesNotSupersedeARebootedSingleNode` |
| Before the finalization, such a fork that has moved its controller ignores a client of the valid history, as in 0.3.0. That client still never uses it. | See below. | `reportStopsAGrownForkOfASnapshotBeforeTheFinalization` |

## A report stopped a healed cluster before the finalization

The same tester restored the first disk of a grown cluster, and connected a gateway to it. The node quarantined its stores, but no proof can be recorded before the finalization.
After a power cut, or an upgrade from 0.3.0, the gateway's report stopped the cluster, and `cluster recover` needed the irreversible `--finalize-upgrade`.

Until the finalization, a node now ignores a report if the second rule holds against it and the controller has moved since. That quarantines nothing and moves no client.
From then on only an override or a recorded proof answers a report. So restart a client of an unrecorded fork before the finalization, or its report stops the cluster until `cluster recover`.
The test is `reportOfARestoredFirstNodeDoesNotStopTheGrownClusterBeforeTheFinalization`.

## A restored first disk stopped a running cluster

**Found by** an independent tester on real processes, as a regression against 0.3.0. The first node of a grown cluster started without `--seeds` on a copy from between two boots.
It recorded its recovery at once, before the next heartbeat of the running members. Both sides then stopped serving, while `/ready` returned 200.

**Fix.** No rule can order the two histories, so the node avoids the second one. The only owner of a controller waits 5 s before its first recovery in a process that started on a stored topology.
Meanwhile a member contacts it, and it adopts the later epoch. Members that share an arc with it send a heartbeat at least every 3 s.
The controller now queries each down member every 2 to 3 s, and its owners announce themselves to removed addresses every 3 s. Both intervals were 10 s.
`NodeReadiness` includes the conflict, so `/ready` returns 503 and `status` shows the node as `conflicted`.

**Cost.** After a reboot, a single node serves 5 to 8 s later. So does a cluster with replication factor 1 after a reboot of its controller's owner. A restart of the process and `cluster init` do not wait.
A healthy cluster sends no further query. By calculation, 80 down members of 240 cost the controller's leader 40 small frames per second instead of 8.
Each owner of the controller dials at most 64 removed addresses per round, so 21 per second instead of 6.

**Limits.** A fork that already exists stays one, also if 0.3.0 started it and only a client remembers it. A member that shares no arc counts as down only after several missed reports.
With more than 64 removed addresses, an announcement can come too late.

**Tests.** `RestoredFirstDiskTest` and `ForkedHistoryTest.nodeIsNotReadyWhileHistoriesConflict`.

## Tests

`HistoryConflictsModelTest` enumerates one step before a copy and three on each side: power cuts, settings, joins, moves of the controller and removals. The side that ran first must never be superseded,
and must always stop the other. It fails on the previous rules. `HistoryConflictsTest` and `ForkedHistoryTest.forkOnFormerOwnersOfTheControllerStopsBothSidesUntilAnOperatorChoosesOne` cover single cases.
