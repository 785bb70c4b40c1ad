# Two bugs in lowering the replication factor

**Found by** an independent tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a change from 5 to 3, the controller kept five owners. | The planner shrank its arc only for lack of nodes. | A rebalancing gives it the documented size. | `ReplicaCountRepairTest` |
| With one of three nodes dead, the refusal of factor 1 suggested a removal, which was refused too. | A removal needs as many remaining nodes as the old factor. | It suggests a start on an empty directory, or a replacement. | `ClusterScrubTest` |

**Cost.** A cluster that shrinks below 50 nodes also returns to three owners of the controller.
