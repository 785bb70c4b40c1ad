# An unfinished commit outlived its participant

**Found** as a lead, and confirmed in the simulator.

**Symptom.** An entry of `Transactions.unfinishedCommits` stayed in the coordinator arc's state forever. No request was affected.

**Cause.** Only a vote of the same extent removed it. If the participant finished late and split before the root's next transaction, that extent never voted again.

**Fix.** A vote of any overlapping extent removes it. An arc does not split while it is prepared, so that vote proves the finish too.

**Cost.** None. Only format version 6 has such entries.

**Test.** `RefusingParticipantTest.unfinishedCommitIsForgottenAfterItsParticipantHasSplit`.
