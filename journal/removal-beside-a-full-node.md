# A removal merged zones if the zone's other node lacked space

**Found by** reading the planner.

**Cause.** A leaving node kept its replicas for a better placed node only if that node was down. If it was full, they went to a zone that already had one.

**Fix.** `OwnerRepair` considers every remaining node. A command that waits names nodes above 85% of their capacity.

**Test.** `DiskReliefTest.removalWaitsForSpaceInItsZoneInsteadOfMergingZones`.

**Cost.** The removal waits until the zone has space. The replicas of a failed node still go to any zone.
