# Concurrent puts blocked replication

Found by a tester on release 0.3.1. All figures are from processes that shared four cores of a busy machine, one run each.

## Symptom

4,000 concurrent puts of 60 KB stopped the commits of three nodes with `--memory 512m`, and puts still timed out after the load.
In 0.4.0 a leader shrinks its window after a dropped append, which lets small appends through. So the outage was gone, but its cause was not.

## Cause

A leader logged writes of up to 64 KiB without asking `WriteBudgets`, but counted them against the limit above which it drops appends as a follower.
Only the other nodes can free those entries, and they dropped appends for the same reason.

One admission in 2 s ignores uncommitted entries. New large writes could take it too. They ask every 10 ms, and a leader repeats an append every 100 ms.

## Fix

- A node refuses small writes once its own uncommitted ones reach the limit. Each arc keeps 64 KiB.
- Those entries do not count against an append, as long as all unapplied entries stay below twice the limit.
- A new write gets no admission after the timeout while the node drops an append for which a commit waits.

| Option | Result |
|---|---|
| Subject small writes to the limit of large ones | Not built: one write of 16 MiB would refuse the small writes of every busy arc. |
| Never count a node's own entries against appends | Not built: three times the limit could be in the heap, which 512m does not have. |
| Only limit small writes | Not enough: writes of any size can fill the limit, and a new leader inherits entries. |

| Load | Before | After |
|---|---|---|
| Three nodes of 512m, 4,000 writers of 60 KB, 30 s | 13,882 commits | 34,386 |
| Three nodes of 1g, the same writers, one node killed and three pauses, 35 s | 37,096 commits, 26 unknown outcomes | 34,547 and 17 |

## Cost

A busy arc makes one pass over the replicas of its node for each MiB of small writes. With large writes, the unapplied entries can reach twice the limit.

## Test

`ReplicationProgressTest` has one case for each rule, on both write paths. All fail without the fix.
Its first versions filled all three nodes at once. They ran out of heap when they released the resent appends, and later passed without the fix.
