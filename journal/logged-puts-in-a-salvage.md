# A salvage lost puts that two logs held

An independent tester found it. Three owners were damaged at three different keys. Two were suspended at a patch, and had the 80 later puts only in their logs. The third had 36 of those in a damaged table.
`scrub --accept-loss` emptied the 36, and saved their overwritten values. With a split after the patch, the rebuild of the parent arc left the same puts in logs without a state, with the same result.

## Cause

A source supplied no position that its unapplied entries write. It saved those entries only from the first one that read a lost document, and plain puts read none.

## Fix

Invariant: every value in an emptied interval that an owner can read, in its store or its log, is in a saved file. `UnappliedLogReader` now saves every logged mutation of the lost intervals,
also from a log without a state. `SavedDocumentsCheck` compares the saved values with the stores and logs in the simulator.

Saving alone would still lose the puts from the arc. Nothing in a log says whether a put took effect or which version it got, so `ReplicaCatchUp` makes the source apply it.
The log and the unlogged outcomes of a replica that is ahead decide every entry, even one that reads a marked document. A patch of such a document is skipped, and it stays marked.
A replica catches up only before its log would be discarded: in a salvage, and before a rebuild that would skip a split.

| Option | Result |
|---|---|
| Take each put's version from the salvaged replica's table of results | Results expire after 5 minutes, and an operator comes later. Not built. |
| Derive the effects from the log in the repair code | It repeats the rules for retries, fences, locks and seals. Not built. |
| Catch up whenever a replica is suspended | Simpler, but it would change every rebuild in order to serve through damage on a majority. Not built. |

Twins: the documents of [damaged tables](readable-blocks-of-damaged-tables.md) were deleted unsaved too.

A replica cannot catch up if its log ends before the other's applied entry, or before the finalization of an upgrade from 0.2.0. Its logged puts are then only saved.

Cost: during a catch-up, each entry that reads a document is evaluated alone on a worker thread. `CatchUpReplica` is new in format version 6.

Wrong guess: that saving the applied entries of every log was harmless. An undamaged owner then saved each document twice, so only replicas with marks do it.

Test: `LoggedPutSalvageTest`.
