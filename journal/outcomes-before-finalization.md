# An accepted loss can undo a write from before the finalization of an upgrade from 0.2.0

The manual listed it as a limit, and an independent reader of it counted it as a bug. It is open. It needs a conditional write that was acknowledged in format version 4, a crash of every owner before their next
flush, and the loss of a document that the write read on all of them.

## Why no fix exists for a log of that format

A leader of 0.2.0 acknowledges a batch `check X if version 7; put Y` once the entry is committed, and logs no outcome. Take two histories: in one X has version 7, and the batch is acknowledged; in the other it has version 6, and the batch is refused.
After the crash and the loss of X, and once the result of X's last write has expired, the disks of both are equal. Any rule gives both the same result, so it either drops an acknowledged write or applies a refused one.
The other partitions of a batch do not decide it either: they keep only the id of their last finished transaction, not its decision.

The salvage chooses no effect, counts the write and saves it, so that the operator can apply it.

| Option for the leaders of this release, before the finalization | Result |
|---|---|
| Log the outcome | 0.2.0 cannot decode the entry, and a rollback must stay possible. |
| Flush the store before each such acknowledgement | One table file for each conditional write during an upgrade. It leaves the leaders of 0.2.0. Not built. |

A cluster that was created or finalized with format version 5 or later is not affected.

Test: `ReplayAfterLossTest.acknowledgedBatchFromBeforeTheFinalizationKeepsItsEffects`, an expected failure. `batchesFromBeforeTheFinalizationAreCountedAndSaved` shows that the write is reported and saved.
