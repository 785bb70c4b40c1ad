# A removal put two replicas into one zone

**Found by** an independent tester, who removed one node of a zone while its other node was down. Half the arcs then had two owners in one zone.

**Cause.** `OwnerRepair` gave a leaving node's replicas to the best node that was reachable at that moment.

**Fix.** A leaving node keeps a replica while a node that is down would be a better owner, so the removal waits. The replicas of a node that has been down for the rebuild delay still go to any zone, since that adds a copy.
The first fix made that exception for any unreachable node, and a second tester merged the zones with a restart of 8 s.

**Elsewhere.** Raising the factor and rebuilding a failed node also choose among the reachable nodes. Both only add copies, and `separateOwners` corrects them when the zone returns.

**Test.** `RebalancingTest.removalWaitsWhileTheRestOfItsZoneIsDown`.

## Two removals at once

**Found by** an independent tester, who removed one node each of z1 and z2 while z1's other node was down. About 45 of 120 arcs then had two replicas in z3. A full node had the same effect as one that was down.

**Cause.** `Copyset.countConflicts` ignored evacuating owners. The replica from z1 went to z2 at no cost, beside the leaving one, and that conflict then entitled the leaving one to go to any zone.
Balancing could likewise move a replica into the zone of a leaving owner that was still waiting.

**Fix.** Every owner counts. This cannot block an accepted removal: the other owners of an arc never fill all the room that the staying zones have.

**Test.** `RemovalZoneSeparationTest`, which also checks every move of random removals with nodes that are down or full.

**Cost.** Such a removal waits, as that of a single node does.
