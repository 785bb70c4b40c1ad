# The proof against a fork was guessed or forgotten

**Found by** independent testers on real processes, after [the previous change](guessed-order-of-histories.md). The last three rows come from reading the code.
[A third change](symmetric-histories.md) replaced the rules for a proof, and removed its witnesses.

**Invariant.** A divergent history stops a node until an override or a proof has answered it. Only such an answer quarantines a store or moves a client.

| Symptom | Cause | Fix |
|---|---|---|
| A fork from a cold copy, grown to three nodes, ignored a client's report, served old documents and acknowledged writes. | A moved controller counted as an answer, but a fork can move it too. | The case is gone. Reports are compared with the `History` alone. |
| After one restored disk of three, a gateway that had used it answered 503 until its restart. | The proof needs the fork's running nodes, and nothing kept it. | The valid controller records the fork in `Recovery.supersededIds`. Clients follow that record. |
| A fork's node that was down while the others quarantined never yielded. | Its witnesses had left. | The same record. The valid controller may wait for that node, so members also keep the id in memory and send it with their topology. |
| One start of a removed node with an earlier override stopped the cluster. | Two overrides always made both sides wait. | A history with its own override ignores a node that it has removed, unless the removal is mutual. |
| A gateway that had seen an override under a fast clock stopped the cluster after each later one. | The epochs after an override came from the wall clock alone. | An override also skips every epoch in the evidence that the controller's leader has. |
| `node remove` on a fork could quarantine the nodes to which the valid controller had moved. | Any removal of a majority of the owners counted as proof. | It counts for the owners from before the fork, or if the remover went on without a recovery and moved its controller. |
| A grown fork of snapshots could quarantine nodes that had joined the valid history later. | Their controller counted as handed over. | The rival must list them, as members or as removed. |
| A fork waited for the owners in an outdated topology of its rival. | It kept the first topology. | A later one with other owners replaces it (`RivalTopologyTest`). |

A node of the valid history gets the proof from the frames of the fork's owners, or from the report that a node sends before it quarantines its stores. That report needs `admin`.
It is sent once, to one owner, and [can be lost](lost-fork-report.md). The simulator therefore omits it; a review removed its direct delivery to all owners, which no fault could interrupt.

## A fork's client still stops a cluster that never met the fork

Three nodes boot on old disks, and a gateway uses them. The operator puts the current disks back. The gateway's report stops the nodes until `cluster recover`. No rule can avoid that, as two runs show.
Both begin with stopped nodes at epoch 1, whose machines are copied.

| | First | Then |
|---|---|---|
| Valid nodes | The nodes restart on the same boot, and reach epoch 4. | The copies boot, record a recovery in epoch 2, and serve the gateway. |
| Forked nodes | The nodes boot, record a recovery in epoch 2, and serve the gateway. | The copies resume with their `/dev/shm`, and reach epoch 4. |

The nodes at epoch 4 then boot, and get the gateway's report. Their disks and the report are the same in both runs, except for the wall clocks. In the second, serving would return documents that the gateway has overwritten.
Release 0.3.0 served in both. A restart of the gateway answers nothing, so the stop remains after it. `status` now names this case and its remedy.

## Limits

- Before the finalization, a proof is only in the memory of the members. The fork's clients then need a restart, and [can stop](symmetric-histories.md) a member that has restarted since.
- Of two overrides, a client's report stops only the one with the lower epoch. The clocks decide that if the later override had no evidence of the earlier one.

An override lasts a minute on a node. `cluster recover --lost` still succeeded when an emptied owner needed two minutes for its copy, so that is unchanged.

**Cost.** One epoch and about 60 bytes of topology per proven fork. A client of a fork that never met the valid history now also stops one whose controller has moved.

**Tests.** `HistoryConflictsTest`, `ForkedHistoryIT`, and in `ForkedHistoryTest`: `forkOfAColdCopyStopsAtAClientsReportAlsoAfterItHasMovedItsController`, `forkKeepsItsDocumentsAndStopsServingWhenItMeetsTheValidHistory`,
`lateNodeOfAForkYieldsAfterTheOthersHaveLeft`, `removedNodeWithAnEarlierOverrideStopsNoOtherNode` and `overrideIsFinalForAClientThatHasSeenAnOverrideUnderAFastClock`.
