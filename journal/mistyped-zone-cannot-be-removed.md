# A node with a mistyped zone could not be removed

**Found by** an independent tester.

**Symptom.** In a cluster of one or two zones, a node that had joined with another zone could be neither removed nor replaced, even when it was dead and held no replica. It then blocked every `resume`.

**Cause.** `AdminEdits.removeNodes` took the separation that the members allow for the one that the arcs have.

**Fix.** `ZoneSeparation` compares the separation that the members allow before and after a removal, without the failed ones. A member has failed if it has been down for the rebuild delay, or is silent and in no arc, since a failover restarts that delay.
A failed member still cannot be removed while the replicas of a leaving one wait for its zone. The error names the way out: add a node, or stop the zone's nodes and wait for the rebuild.

An independent tester found two more faults. A running replacement without arcs counted as failed until a new leader of the controller had its first report; `ControllerSession` now delays a removal until such a member has reported or is down.
A failed member still counted towards the replication factor, so the removal of a live one was accepted and never completed; `AdminEdits.removeNodes` now refuses it.

**Test.** `ZoneRemovalTest`.

**Cost.** A zone that has been down for the rebuild delay can now be removed. A running node that is alone in its zone must still be stopped first, which leaves its arcs without that copy until the rebuild.
The removal of a zone's last live node is refused beside a failed one, where it used to wait. After a failover, a removal beside a silent member without arcs waits for four report intervals, about 4 s.

## Failed attempts

Both inferred the failed zones from the arc table, and independent testers broke them.

| Attempt | Result |
|---|---|
| Require only the separation that some arc has | A dead zone still counted as a replacement. The removal of a live zone was accepted and never completed, and the dead node could then not be removed. |
| Count only the used zones while the arcs span fewer zones than the members | The same happened with a dead fourth zone, and with the replicas per zone at a factor of 5. Zones that had joined within 3 s counted as failed, so the removal of the former zone was refused. |
