# A log lived only as long as its state machine

## How it showed

The simulator found it in seeds 17201, 54350 and 56836. An independent tester then showed each case on real processes.

| Case | Effect |
|---|---|
| A suspended parent moves away, or is rebuilt past a split (56836) | The intact log of the child was emptied. With damage on the third owner, 36 acknowledged puts were lost. |
| A crash between the deletion of the old state and the storing of a snapshot (17201, 54350) | The log was dropped, and an arc with no damaged log waited for `--accept-log-loss`. |
| Any rebuild | The old documents went up to 2 s before the installation began. |

## Cause

A replica without a state machine was modelled as having no entries. Three places replaced its log by an empty one that reported a loss.
`DurabilityMonitor` had an allowance for each.

## Fix

Entries go only when a durable state covers them, when their own arc has moved away, or when an operator accepts their loss. `ReplicaLifecycle` enforces that.

- Recovery and checkpoints keep all entries of a replica without a state. A split that is applied again continues the child's log.
- Such a replica votes by its log, as Raft requires. It cannot stand, so it asks each candidate that it refuses for a snapshot, and takes only one that connects to its log.
- If no candidate has its committed entries, it reports a log loss. `--accept-log-loss` saves its entries and discards them.
- The old documents go when the installation begins. Between its two flushes, a crash still leaves only the source's copy.

No format changes. After a rollback, the previous release drops such a log and reports the loss, as it always did.

## Twins

With its own allowance removed, `ExhaustiveRecoveryTest` found that the position of a snapshot could be in neither the log nor the store, if a second snapshot
followed before the first one's record was synced. A state now stays until then, and a start logs the record again.

## Rejected

- Keeping the old state as a frozen replica during an installation. It does not cover a snapshot that skips a split, and 0.2.0 would serve that replica without its documents.
- Granting the vote and reporting the kept entries as lost. After an accepted loss, the replica could resume with a commit index above the new leader's log, and diverge.

## Tests

`InterruptedRebuildTest` and `ReplayedSplitTest` script the three seeds. `DurabilityMonitor` and `ExhaustiveRecoveryTest` now excuse no snapshot, rebuild or skipped split.

## Cost

An election that needs such a replica's vote waits for its snapshot. Its entries stay in the log, and in memory up to the usual limit, until then; above that limit they postpone checkpoints.
