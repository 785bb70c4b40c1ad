# An accepted loss undid a write from before the finalization of an upgrade from 0.2.0

The manual listed it as a limit, and an independent reader of it counted it as a bug. It needs a conditional write that was acknowledged in format version 4, a crash of every owner before their next
flush, and the loss of a document that the write read on all of them. It is fixed for leaders of this release, and cannot be for earlier ones.

## Cause and fix

0.2.0 cannot decode a `RecordOutcomes`, so no leader logged outcomes before the finalization. It does skip unknown optional fields, and a `SetFence` with epoch 0 has no effect on it.
So a leader now logs the outcomes in such an entry, and answers once that is applied. Until then they are only in memory: a replay computes them again, and a stored state has their effects.

Reads do not wait for them, because a follower cannot tell whether its leader logs any. A salvage can therefore still undo a write of that period that a read has seen and no leader has acknowledged.

Test: `ReplayAfterLossTest.acknowledgedBatchFromBeforeTheFinalizationKeepsItsEffects`. Cost: such a write takes its second commit before the finalization too.

A flush before each such acknowledgement needs no new field, but creates one table file for each write. Not built.

## Why no fix exists for a log of an earlier leader

A leader of 0.2.0, or of 0.3.0 before the finalization, acknowledges a batch `check X if version 7; put Y` once the entry is committed, and logs no outcome. Take two histories: in one X has version 7, and the batch is acknowledged; in the other it has version 6, and the batch is refused.
After the crash and the loss of X, and once the result of X's last write has expired, the disks of both are equal. Any rule gives both the same result, so it either drops an acknowledged write or applies a refused one.
The other partitions of a batch do not decide it either: they keep only the id of their last finished transaction, not its decision.

The salvage chooses no effect, counts the write and saves it, so that the operator can apply it.

Test: `batchThatALeaderOfFormatVersion4HasAcknowledgedKeepsItsEffects`, an expected failure. `batchesFromBeforeTheFinalizationAreCountedAndSaved` shows that the write is reported and saved.
