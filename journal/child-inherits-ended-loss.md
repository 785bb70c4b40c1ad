# A child inherited a loss that had ended

Found by the simulator (seed 15414 at 8afbc2df): an arc never elected a leader, although only one of its three logs was damaged.

1. A node started with a damaged end of its log. Its listing of replicas recorded an unbounded loss and an old copy.
2. Its replicas were admitted again, and the records that end both marks became durable. The next listing was not yet due.
3. Its log stalled. It applied a split, whose child reached the store but no log record.
4. The log of a second owner was damaged, and all nodes lost power.

`Recovery` derived the marks of a replica without a record [from the last listing](child-forgets-loss.md), and ignored the later records. So the child
reported a loss that it never had. With two such votes of three, the arc waited for `cluster recover --accept-log-loss`. No write was lost.

`Recovery` now takes both marks from the replicas as they are at the end of the log. This is safe because a creation is logged when it happens:
a child that was created before its parent's loss ended has a record before the one that ends it. After a gap that follows the last listing, nothing changes.

Tests: `LogLossTest.childDoesNotInheritALossThatEndedAfterTheLastListing`, and `childWithoutARecordInheritsALossThatHasNotEnded` for the opposite case.
The case was not run on real processes. Cost: none.
