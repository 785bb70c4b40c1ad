# A scrub did not compare extents

**Found by** a reader of `ReplicaComparison`, and confirmed in the simulator with a changed state. No known fault makes the extents of one arc differ.

**Cause.** Each replica hashed the interval that the first owner had named. One with another extent and the same documents counted as intact.

**Fix.** A checksum carries the extent, and a replica that differs from the majority is rebuilt. Extents are not compared while an owner runs an earlier release.

**Test.** `ScrubTest.comparisonRepairsAReplicaWithAnotherExtent`.

**Cost.** One optional field in each checksum.
