# Scans and disk space after mass deletions

RocksDB deletes by writing tombstones. A scan steps over each one until a compaction removes it, and an idle store never compacts.
The first and last 10 orders must cost the same after a million were deleted, and the disk space must be released.

## Method

`DeletionBenchmark`, in the tests of `storage`, deletes a million of a seller's 1.2 million orders as fast as the store allows (11 to 44 s, one by one), beside
writes to shoppers. It scans once immediately, and then every 2 s, without the node's cache of roots. Before the deletion a scan takes 10 to 80 µs. A single scan takes 0.2 to 0.8 ms even at the
end without deletions. The ranges cover three runs on an overloaded virtual machine, alternating except for the recursive column.

| Design | First scan, newest deleted | Oldest deleted | Recursive delete | Background CPU, one by one | 532 MB down to 131 MB after |
|---|---|---|---|---|---|
| A flush every 4,096 deletions in a root (commit e36279b) | 570-1,200 ms | 200-480 ms | 10-37 ms | 14-18 s | 2-4 s |
| Rounds of range compactions (commit d82878f, one run) | 600 ms | | | 11 s | 4 s |
| **Rounds, and empty intervals** | 0.5-0.6 ms | 0.5-0.8 ms | 0.6-3.8 ms | 9-13 s | 4-18 s |

## What we learned

We first believed that compacting sooner would keep scans fast. It does not: deletions arrive faster than any compaction, and both of the first
designs were slow during the deletion and for up to 4 s after it. The first one also had no rule for scattered deletions.

The scan has to avoid the tombstones. After every 64 deletions in a root, `EmptyIntervalTracker` finds the empty ends of the deleted span, and cursors
seek past them. Each probe skips what the last one found, so it visits only new tombstones. A put into such an interval discards it.
The first use of this path in a process took 40 to 120 ms, and no longer did after a warm-up on another root, so the benchmark has one.

Compaction then only has to release space, so it can be slower and cheaper. `SpaceReclaimer` pauses after each round for as long as the round took. It compacts:

- a range that was deleted whole;
- 4,096 or more deletions in a root, if they removed a quarter of their span;
- an arc that has lost a quarter of its bytes, which covers many small roots and a few large documents;
- more than 128 tombstones that a scan met, using at most 5% of the time. This is the fallback for deletions in random order, a restart, or a discarded interval,
  and such scans are slow until it has run.

We did not try RocksDB's `min_tombstones_for_range_conversion`, which lets a read write range tombstones. The first reader would still step over the whole run.
