# A node with a mistyped zone could not be removed

**Found by** an independent tester.

**Symptom.** In a cluster of one or two zones, a node that had joined with another zone could be neither removed nor replaced, even when it was dead and held no replica. It then blocked every `resume`.

**Cause.** `AdminEdits.removeNodes` took the separation that the members allow for the one that the arcs have.

**Fix.** A removal is refused only if some arc has the separation that would be lost, among its owners or the targets of its move. The error names the way out: stop the zone's nodes and wait for the rebuild.

**Rejected.** Ignoring the zones that hold no replica. It would accept the removal of an empty node for which the replicas of a leaving zone are waiting.

**Test.** `ZoneRemovalTest`.

**Cost.** A zone that has been down for the rebuild delay and rebuilt elsewhere can now be removed. A running node that is alone in its zone must still be stopped first, which leaves its arcs without that copy until the rebuild.

## A failed zone then permitted the removal of a live one

A second tester removed the last node of one of two live zones, beside a dead node in a third. That was accepted and never completed, because the dead zone still counted as a replacement.
While the arcs span fewer zones than the members, only the zones that they use now count. The test is `ZoneRemovalTest.failedZoneDoesNotPermitTheRemovalOfALiveOne`.

## Open

A third tester showed that unused zones are a poor substitute for failed ones. A fix should count the zones of the members that the planner does not avoid, which `AdminEdits` does not know. It was not attempted.

| Case | Expected failure in `ZoneRemovalTest` |
|---|---|
| With four zones, one of them dead and rebuilt, the removal of a live one is accepted and never completes. The dead node can then not be removed. Release 0.3.0 merged zones instead. | `failedFourthZoneDoesNotPermitTheRemovalOfALiveOne` |
| In the 3 s before the first moves to new zones are planned, the removal of the only former zone is refused. Release 0.3.0 accepted it. A retry succeeds. | `zoneCanBeRemovedJustAfterItsReplacementsHaveJoined` |
