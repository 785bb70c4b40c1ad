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
`RocksDocumentStoreTest.scanFindsAPutIntoAnEmptyIntervalThatARangeDeletionHasEvicted` is the minimal case.
