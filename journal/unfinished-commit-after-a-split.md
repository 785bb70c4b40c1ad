# An unfinished commit outlived its participant

**Found** as a lead, and confirmed in the simulator.

**Symptom.** An entry of `Transactions.unfinishedCommits` stayed in the coordinator arc's state forever. No request was affected.

**Cause.** Only a vote of the same extent removed it. If the participant finished late and split before the root's next transaction, that extent never voted again.

**Fix.** A vote of any overlapping extent removes it. An arc does not split while it is prepared, so that vote proves the finish too.

**Cost.** None. Only format version 6 has such entries.

**Test.** `RefusingParticipantTest.unfinishedCommitIsForgottenAfterItsParticipantHasSplit`.

## It also blocked the switch to change sets

**Found** by `scripts/simulate --change-sets switch --seed 2601444` at 047d9b10, as an index that was never built. No other check of that seed wrote a transaction to the arc.

**Symptom.** After the finalization of 0.4.0, an arc with such an entry refused transactions, increments and batches across partitions forever. One late finish under 0.3.1 was enough.

**Cause.** An arc switches only without unfinished commits, and only a later transaction of the old protocol removes one. None begins after the finalization. The children of a split also inherit the entries, and can never remove them.

**Fix.** `LockResolver` requests the transaction without changes that already ends locks, so no new command is needed. An arc ignores the entries of roots that it does not contain.
The switch waits while that participant is unavailable.

**Tests.** The two `…SwitchesToChangeSets` cases of `RefusingParticipantTest`.
