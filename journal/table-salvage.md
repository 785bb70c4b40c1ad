# Salvaging damaged tables

A salvage now runs only for damage beyond [parity](table-parity.md).

## Problem

One flipped bit in a different block of each node's largest table made all three nodes quarantine their stores: 36,840 of 200,000 documents
remained. RocksDB offers nothing between the two extremes. With its paranoid checks, the first compaction that meets the block makes the database
read-only. Without them that compaction fails every second, level 0 grows, and writes stop. So the table has to leave the database, but simply
removing it brings back every document that it had deleted or overwritten.

## Options

Only the last one was built. The others were rejected from the source of RocksDB.

| Option | Why not |
|---|---|
| `RepairDB`, or `best_efforts_recovery` | Both drop whole tables or go back in time without saying which keys changed. |
| `deleteFilesInRanges` | It skips level 0, and takes every table inside the range. |
| Overwrite the block with an empty valid one | It needs a writer of the table format, and a second mechanism for tables that do not open. |
| Delete and rewrite the table's key range | A table of level 0 spans all keys, so that rewrites the whole store. |
| `ReadOptions.table_filter` for the view without the table | The range tombstones of a filtered table still apply, and the table must open. |
| A shadow database of hard links, and an edit of the manifest | Chosen. One path for every level and kind of damage. It writes only what the table contributed, and knows one record of RocksDB's formats. |

## Steps

1. Compactions stop. That also lifts the write stall of level 0, which would block the salvage's own writes.
2. The database and the shadow are scanned over the table's keys. Where they differ, the current content is written again.
3. Where the scan fails, a binary search over seeks finds the end of the block. Each key that another table has there is looked up: a newer table or
   the filter of the damaged one usually answers. The positions between the proven keys are marked.
4. Under the write lock: flush, close, append a `DeletedFile` edit, open. A hard link keeps the table until no mark remains.

Older documents stay under the marks, because on a single node they can be the last copy. The usage counts them, so it is measured once after step 4
and is exact when the repair has replaced them.

## Second copies

A damaged data block costs about 16 KiB of documents. A damaged index, footer or range tombstone block costs the whole table, which in level 0 is every key.
A damaged metadata table or manifest costs the node. The first plan was a second column family for the metadata. That doubles the metadata writes of every batch,
and helps with none of the rest. File copies cover all of it with one mechanism, off the write path: 6.1 MB for 590 MB of tables.

The copy of the tail also gives a truncated, zeroed or missing table its index and filter back, so those become cases of damaged data blocks. And it tells a
flipped format version from a newer release, which RocksDB reports alike: only in the first case does the copy differ.

## Measurements

One store with 3 million documents in 590 MB, one run each, on a machine with a load of about twice its cores. The CPU time includes the verification of all files, 0.5 s.
A read and an empty write were sent every 5 ms.

| Damage | Salvage | CPU | Longest read | Longest write | New marks |
|---|---|---|---|---|---|
| None | | 0.5 s | 14 ms | 11 ms | 0 |
| One bit, 68 MB table in the last level | 4.6 s | 4.0 s | 15 ms | 103 ms | 1 |
| A 68 MB table zeroed | 4.0 s | 3.8 s | 16 ms | 92 ms | 1 |
| One bit, 7.5 MB table in level 0 | 5.3 s | 5.3 s | 10 ms | 50 ms | 4,027 |

With `pread` failing with `EIO` for one 4 KiB page (a preloaded library), a scan, a verification and a compaction each started the salvage, and two blocks were lost.
`EIO` in the write of a flush stopped the store.

## What went wrong

- **An iterator repeats its error.** After a failed seek, the next seek on the same iterator can fail alike in an intact block. Three damaged blocks cost 235 documents
  instead of at most 48. Each failure now gets a new iterator.
- **The zeroed table did not finish in 6 minutes**, because the search found the exact end of each of its blocks. The error names the offset, so a probe that fails in the
  adjacent block now ends the search.
- **A flush returned before the metadata was durable.** `SalvageFuzzTest` lost two or three metadata-only batches in 5 of 48 histories with frequent restarts. The first guess,
  a compaction that took a missing table for an empty one, was wrong, and damage played no part. In an atomic flush, RocksDB 11.8 pairs the column families with memtable
  ids from an unordered map, so it can return with an earlier flush. Version 11.14 has the fix. The store now flushes again if an immutable memtable remains, and 80 such histories pass.
- **Copies written after the flush were too late.** The fault harness killed a node between the two and flipped a bit in the new metadata table. A table is now copied in the
  callback of its creation.
- **`onBackgroundError` cannot report a failed flush** without a write-ahead log, because the Java enum lacks that reason. The results of the jobs are used instead.

## Limits

- The salvage of a table in level 0 scans the whole store twice, about 9 s per GB here, without compactions. The Java binding cannot list a table's tombstones, which would avoid that.
- A read error that lasts through a salvage leaves its marks. Only [an accepted loss](readable-blocks-of-damaged-tables.md) reads the table in `damaged/` again.
- The last record of the manifest has no copy for some milliseconds. A crash then, and damage to that record, quarantines the store.
- A table that was damaged before it got its copy, as in a directory of format 2 or on a full disk, has no such protection.
