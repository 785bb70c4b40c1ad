# A power cut made a new member look like evidence of old disks

**Found by** an independent tester, on real processes. A node joined, the seeds were updated to name it, and all nodes lost power. That node stayed down. Every read failed although it owned nothing, and `cluster recover --lost` called it unknown.

**Cause.** A node kept the epoch of a join only in its memtable. A silent seed that the stored topology lacks is evidence of a later history. That list was also fixed at the start of the process, so one node that had missed the join stopped the others for good.

**Fix.** A node flushes its store when a member is added. A seed stops being evidence once the node has adopted a topology that lists it. The same happened before at its next restart, so no disk is trusted that was not trusted before.

**Cost.** One flush on each node for a join. Joins during a flush share the next one.

**Test.** `RecoveryEvidenceTest.silentSeedThatHasJoinedIsNoEvidence`.
