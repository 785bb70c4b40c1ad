# Scans skipped documents in an evicted empty interval

**Found by** an independent tester, without any fault. Releases 0.1.0 to 0.3.0 have it.

**Symptom.** After deletes in more than 256 roots, acknowledged puts were missing from a page, a get of them returned 404, a put-if-absent overwrote
one, and a stripe split left them in no arc.

**Cause.** `EmptyIntervalTracker` gives each snapshot a cached copy of its intervals. The eviction of the 257th root did not discard that copy. A put
into the evicted root found no interval to remove, so readers kept the interval until another change discarded the copy, or the node restarted.
A probe always discards the copy, so the evicting batch had to hold a range tombstone and no probe: a recursive delete of more than 1,024 documents, or
one that follows about 30,000 deleted documents in the same batch of the store.

**Fix.** The eviction discards the copy. That costs one more copy of 256 references for each evicting batch.

**Why no test found it.** The simulator runs an in-memory store, and the model test of the real one used four roots. `StoreLimitsModelTest` now derives its
workloads from the limits of the store. It has no step that is aimed at this bug, and failed on its first run with the old tracker, in two workloads.
We then dropped its four slowest workloads, and it missed the bug with four seeds of four: only a few random batches exceeded the limit on the point deletes of a batch.
Each workload now has one batch that deletes all roots, and the old tracker fails with three seeds of three.
`RocksDocumentStoreTest.scanFindsAPutIntoAnEmptyIntervalThatARangeDeletionHasEvicted` is the minimal case.

## Replicas could diverge

Each node has its own tracker, so an interval is usually stale on only some owners. Lookups ignore the tracker, but a scan caches the interval as empty, and
conditions and patches read that cache. Stripe splits and seals scan for the last position on each replica. Backups, moves and scrubs read snapshots without the intervals.

We ran 0.3.0 on three nodes, cleared the tracker of one or two by a restart, sent one request, and upgraded.

| Request | Stale owners | Result | Repair |
|---|---|---|---|
| A batch of 300 KB with a put-if-absent | 1 | It got 412 and took effect on one replica. Reads alternated. | `cluster scrub` found it, and restored the right document. |
| The same | 2 | It got 412 and took effect on two. | `cluster scrub` made all equal to the wrong majority. |
| `split --stripes 4` | 1 or 2 | The replicas of one partition had different extents, and no read found the three hidden documents. | `cluster scrub` exited with 1 and `cannot read arc`, each time. It passed once the two owners that did not lead had been rebuilt from empty directories. The documents had to be put again. |

## Twins

We read each cache and hint that decides an answer for what happens at its limit, and found no second bug: `PrefetchedRange`, `RootIteratorPool`, the cursor's
tombstone limit, the choice between point and range deletes, `DamageTable`, `RootCache`, `CachedRoot`, `OverlayView`, the known intervals of `ScanExecutor`, and `WorkingSet`.
