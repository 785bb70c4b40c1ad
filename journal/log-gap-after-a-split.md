# Log damage after a split also dropped the writes before it

An independent tester found it on real processes. No release had it: it came with [log-without-state.md](log-without-state.md).

A node was killed after a split, before its store had the child, and its log was damaged at a later write. `cluster recover --accept-log-loss` took the child back to the
split: 20 intact puts were gone, and a deleted document returned.

## Cause

A replica without a stored state may skip a gap only in an intact log, where a snapshot or a checkpoint has left it. `ReplicaHistory.hasMissedRecords` was never set, so
every gap counted as such, and the replay dropped the entries before it.

The seeds with `--accept-loss` missed it, because they accept any written value in a root with a reported loss.

## Fix

Lost records set the flag. Such a child also saved all its writes, including those that it keeps, so an operator would have repeated their patches and deletes. It now saves
only the slices that its log lacks. The other fields of `ReplicaHistory` and `Recovery` are all assigned.

Test: `LostCommitsTest.childWithoutAStoredStateKeepsTheWritesBeforeALogGap`. Cost: during a start, one position in memory for each slice of a replica without a stored state.
