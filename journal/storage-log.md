# The shared log: segment files or RocksDB

A page has about 35 µs of server CPU, and carries 0.2 writes on three replicas. Each microsecond of an append therefore costs the page 0.6 µs.

## Method

`LogBenchmark`, in the tests of `storage`, appends 900-byte records in an open loop for 12 s and truncates every 32 MiB. CPU is that of the log's
threads and of RocksDB's background threads, kernel time included, over the last 8 s. Work in kernel threads is not counted. The designs
alternated, three runs each, on a virtual machine with ext4 whose cores and disk were busy with other work. The p99 was 9 to 23 ms in every
design, and measures that other work.

The log in RocksDB has one key per record, recycled write-ahead files, no compression, and the same group commit and pacing. All designs are in commit e36279b.

| Design | µs per record at 35,000/s | p50, ms | µs per record at 2,000/s | p50, ms |
|---|---|---|---|---|
| **Segments, a sync every 2 ms** | 3.4-4.1 | 2.4-3.4 | 52-75 | 2.7-3.1 |
| RocksDB, a sync every 2 ms | 7.0-7.8 | 2.8-3.6 | 67-94 | 3.0-3.5 |
| Segments with `O_DIRECT` | 3.3-3.5 | 2.8-3.4 | 43-75 | 2.7-2.9 |
| Segments, no pacing | 5.2-6.8 | 1.4-1.6 | 75-92 | 1.6-2.8 |
| Segments, a sync every 4 ms | 2.7-3.0 | 3.2-4.5 | 42-46 | 4.0-5.2 |

## Decision

- Segments take half the CPU of RocksDB, which also inserts each record into a memtable and flushes it.
- The sync dominates. The log thread uses 10 to 15% of a core at either rate, which is 200 to 300 µs per group whether it holds 4 records
  or 70. Faster encoding or checksums would gain nothing; only fewer syncs do.
- Pacing at 2 ms saves about 40%. The interval grows with the record rate, so an idle log syncs at once. 4 ms would save another 0.5 µs per page,
  and take 2 ms more from the 10 ms budget of a write.
- We expected `O_DIRECT` to win by skipping the page cache. Its gain is within the spread, and some file systems refuse it.

## Torn tail or corruption

A group is written only after its predecessor is durable, so a valid group header after an invalid group proves corruption. Checksums cover a
per-segment salt and the offset, so neither a recycled file nor a document that contains a log can supply such a header. `SegmentFuzzTest` tries
random subsets of the last write's sectors, changed bytes, misdirected blocks and copied groups. It found no defect.
