# Three bugs in lowering the replication factor

**Found by** an independent tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a change from 5 to 3, the controller kept five owners. | The planner shrank its arc only for lack of nodes. | A rebalancing gives it the documented size. | `ReplicaCountRepairTest` |
| With one of three nodes dead, the refusal of factor 1 suggested a removal, which was refused too. | A removal needs as many remaining nodes as the old factor. | It suggests a start on an empty directory, or a replacement. | `ClusterScrubTest` |
| With three of five owners damaged, a change from 5 to 3 deleted both intact copies of some arcs, and 135 of 12,000 documents were lost. | The planner does not know of damage, and the command verified the files only for a factor of 1. | Every lowering verifies them, and is refused if the remaining owners of an arc could all be damaged or unverified. | `ClusterScrubTest` |

**Cost.** A cluster that shrinks below 50 nodes also returns to three owners of the controller. A change from 5 to 3 takes as long as a verification of all files, and any repair.

**Rejected.** Refusing 3 for a single faulty node, as for 1: five nodes of which one is dead can neither remove it at factor 5 nor lower the factor then.

## Damage after the check

Only the command checked, once, so damage that was found before an arc's move could leave it without an intact owner.

Each node now reports its damaged replicas to the controller. A move that only drops owners is requested only if a remaining owner has reported since the change of the factor, is reachable, and is intact.
A pending one is withdrawn otherwise. The backlog stays above zero until the repair, and `cluster wait` names the node. Letting the planner choose an intact owner was rejected: it would unbalance the nodes for damage that a repair ends within seconds.

The first version accepted any recent report, and its test failed: the plan ran before the next one. Damage that is found in the last second before a move is still missed, like damage just after it.
Test: `LoweredFactorTest`.
