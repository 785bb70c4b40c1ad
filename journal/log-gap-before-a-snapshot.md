# A crash during a snapshot dropped the entries after an old log gap

**Found by** the simulator, in two of 100,000 seeds. No release had it: it came with [log-gap-after-a-split.md](log-gap-after-a-split.md).

**Symptom.** A node with a repaired gap in its log crashed while a snapshot replaced its state. Its log then ended at the gap, without entries that it had acknowledged since. It reported
them as lost, so no answer was wrong.

**Cause.** After log damage, a replica without a stored state kept the entries before the gap. Only a child whose parent has yet to apply the split can use those.

**Fix.** Every other such replica keeps the entries after the gap. An accepted loss saves all of its slices, as before.

**Test.** `DurableReplicaTest.replicaWithoutAStateKeepsTheEntriesAfterALogGap`.
