# The backlog was zero before a returned zone had its replicas

**Found by** an independent tester, on real processes. The only node of a zone was rebuilt in the other two, and then returned. `cluster wait` and `resume` succeeded while every arc had two owners in one zone. During a drain the replicas did not move back at all.

**Cause.** Only a change of the members set `isRebalancing`. A return looked like an ordinary imbalance, which the planner corrects after 5 s, and not during a drain.

| Option | Result |
|---|---|
| Set the flag when the controller hears the node again | Not enough: the node is ready before its first report, and a new leader of the controller does not know that it had failed. |
| Count each arc whose owners could be in more zones | Rejected: the planner may leave it so, for example beside full disks, and then no wait would end. |
| Reuse `failedNodeIds` | Rejected: it exempts a node from the rule that the outage of a zone starts no rebuild, and a maintenance clears it. |
| A list of its own in the cluster state | Chosen. |

**Fix.** The controller records each failed member in `evacuatedNodeIds`. A listed member that answers counts as a backlog. The epoch that removes it from the list sets `isRebalancing`, and the planner waits for other nodes as it does after a join. A member in maintenance stays listed until that ends.

**Cost.** One epoch at a failure, and one at the return. The list needs the finalization, so the bug remains during an upgrade from 0.3.1.

**Test.** `ReturningZoneTest`.
