# The order of two histories was a guess

**Found by** an independent tester, on real processes.

| Symptom | Cause |
|---|---|
| A cluster grew from one node to three. The first was restored from an image, with a clock 2 minutes behind. The other two quarantined their stores. | Both histories had a recovery in the same epoch, and the wall clock broke the tie. It also ordered two overrides. |
| A gateway that had seen epoch 8 served old documents from restored machines at epoch 2. | The history that recovered first lost. Restored machines record no recovery, so they beat any cluster that had a power cut. |
| After a power cut, one restored disk of three left every arc unavailable. | The fork waited for the valid controller, which waited for the vote of that node. |

**No order exists.** Old disks that recover beside a running cluster leave the same two histories as restored machines beside a cluster that recovered.

**Fix.** `HistoryConflicts` separates stopping from giving up data.

- A client changes its history only for an override that its own history does not oppose with another. A gateway that reloads its token follows the same rule.
- A node quarantines its stores for such an override, or if its controller recovered on nodes that the rival has removed or taken the controller from. In the latter case a majority of them must
  run on the node's history: they took part in the rival, so their disks went back.
- Otherwise both sides stop serving until an operator chooses one.
- A majority of the rival controller's owners suffices for the quarantine, also without a leader.
- A node that has met a rival confirms no topology, since nodes of 0.2.0 and 0.3.0 would yield to it.

**Rejected.** Letting a client follow a moved controller, or the nodes that it knows. Restored machines can move their controller too, and have the same ids.

**Cost.** A client that has used a fork needs a restart. Its report also stops a cluster whose controller has not moved since the fork, until `cluster recover`. Of two histories with an override each,
the operator must empty one. Clients of 0.2.0 and 0.3.0 still guess. [A second change](unrecorded-fork-proof.md) revised the rules for reports and late nodes, and [a third](symmetric-histories.md) those for a quarantine.

**Tests.** `HistoryTest`, `HistoryConflictsTest`, `ForkedHistoryTest.clientThatHasSeenARecoveryStopsAForkOfSnapshotsUntilAnOperatorChoosesIt` and `ForkedHistoryIT.restoredFirstDiskYieldsToOwnersThatWaitForItsVote`.
