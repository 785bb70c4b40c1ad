# A removal put two replicas into one zone

**Found by** an independent tester, who removed one node of a zone while its other node was down. Half the arcs then had two owners in one zone.

**Cause.** `OwnerRepair` gave a leaving node's replicas to the best node that was reachable at that moment.

**Fix.** A leaving node keeps a replica while a node that is down would be a better owner, so the removal waits. The replicas of a node that has been down for the rebuild delay still go to any zone, since that adds a copy.
The first fix made that exception for any unreachable node, and a second tester merged the zones with a restart of 8 s.

**Elsewhere.** Raising the factor and rebuilding a failed node also choose among the reachable nodes. Both only add copies, and `separateOwners` corrects them when the zone returns.

**Test.** `RebalancingTest.removalWaitsWhileTheRestOfItsZoneIsDown`.
