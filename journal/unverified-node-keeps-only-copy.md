# An unverified node kept the only copy

An independent tester found it. A node with unread bad sectors crashed as `cluster set --replication-factor 1` began, and restarted right after it.
The command succeeded, that node kept a third of the arcs, and the two intact copies were deleted.

## Cause

`ClusterScrub.requireReadableFiles` refused only for nodes that answered its last status request. It assumed that the planner avoids the others,
but the controller counts a node as reachable for 4 s after its last report, and a node can return at any time during the moves.

## Fix

Every member that is not leaving must answer the verification, the repair pass and the status. The repair pass counts because a restarted node reports
its damaged replicas only after one. This also refuses the command just after a node has died, which left a third of the arcs waiting for that node.

Cost: the factor cannot be lowered to 1 while a member is down. The message says to start, replace or remove it.

## Twins

We read every caller of `NodeReport.isReachable`, and every use of a response in `cluster scrub` and `node/repair`.

| Code | Result |
|---|---|
| `SavedFileReport` omitted the files of a node that did not answer, so the list looked complete. | Fixed. It names the node, also as `nodes_with_unlisted_files`. |
| `cluster scrub` | It names an unverified node, and exits with 1. |
| `ReplicaComparison`, `OwnerCalls` | An error of any owner fails the comparison, and proves no loss. |
| `OwnerCalls.isRemoved` skipped a silent owner in the freeze of a salvage. | See [salvage-entry.md](salvage-entry.md). |

## A paused node made a scrub take minutes

Each arc of the paused node waited 5 s for its checksum, one after the other on each leader, and each step on that node waited 10 s. A leader now refuses a comparison
while an owner is unreachable, and the command sends no step to a node that has not answered the status request.

## Tests

`ClusterScrubTest`, and `ScrubTest.comparisonDoesNotWaitForAPausedOwner`.
