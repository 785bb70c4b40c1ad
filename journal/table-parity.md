# Parity for table files

## Problem

A block of a level-0 table hides an unknown set of keys between its neighbours, and in a small table those span the whole store. Repair by key range
therefore turned one bit into a mark between every two documents.

| Damage on 0.2.0 | Result |
|---|---|
| One bit in a different small level-0 table on each of three nodes | 54 of 60 arcs had no intact copy. |
| One such bit on one node with a million documents | The repair took 7 minutes and failed 39 writes. On a single node, `--accept-loss` deleted 712 documents of other tables: the false positives of the damaged table's filter. |
| 40 flips in 29 tables | The salvage deadlocked. |
| `EIO` in the manifest, a metadata table, `CURRENT` or `identity` | The node exited at every start. The code that compares a file with its copy could not read the file. |

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Narrower marks | The keys of a lost block are unknown, whatever the marks cost. A single node still loses them. |
| Fetch the block from another owner | Each node compacts by itself, so no other node has that file. |
| Copy each level-0 table whole | It doubles the writes of every flush, and a bit in the last level still costs documents. |
| Reed-Solomon over a stripe | It would restore any 20 pages, not one of each residue. It needs field arithmetic and a second code beside the log's XOR, for damage that the other owners cover. |
| Page checksums and interleaved XOR parity in a sidecar | Chosen. It needs no peer and no knowledge of the table format, and adds nothing to a read that succeeds. |

A stripe has 996 data pages, because their checksums and those of 20 parity pages fill one page. That page is stored twice, since without it nothing locates the damage.
The log shares the XOR, but not the layout: its blocks carry their own checksums, and it grows by appends.

## Decisions

- **The thread that meets the damage restores it**, and repeats its operation. Threads that fail together share one attempt. A cursor opens a new iterator after its last document,
  because a RocksDB iterator keeps its error.
- **Pages are rewritten in place, with direct I/O.** RocksDB holds the file open, so a renamed replacement would not reach it. The page cache hides damage on the disk, and reads a page before it changes a part of it.
- **A table that passes its own checksums is never overwritten**, and a restored page must match its recorded checksum. So a stale sidecar cannot harm an intact table.
- **The sidecar is written in the creation callback**, before the manifest names the table, for the same reason as the [copies](table-salvage.md#what-went-wrong).
- **Its name starts with that of the copy.** Release 0.2.0 deletes such files with their table, so a rollback leaves no deleted text behind.
- **An intact table that fails eight reads is salvaged.** Otherwise an unreliable sector would repeat an operation forever.

## The deadlock

A salvage flushes, and compactions are suspended meanwhile, so level 0 can pass the limit at which RocksDB stops writes. The reopened database had compactions, and so the stall, enabled again.
The salvage's last write then waited under the write lock for a compaction that failed on the next damaged table. Now the reopened database stays suspended, and the
last writes of a round run with automatic compactions off. `SalvageTest` has this case, and times out without the second change.

## Measurements

Real processes that shared three cores of a machine with a load of up to twice its cores, one run each unless noted.

| Case | Result |
|---|---|
| One bit in a different level-0 table on each of three nodes, then 10 s of the marketplace at 200 pages/s | Three pages restored, no wrong answer. No error in one run; in another, which shared the cores with a second cluster, a node refused 4 writes as overloaded. On 0.2.0 the benchmark and an export ended with `DATA_DAMAGED`. |
| A million documents, one bit in a small level-0 table and one in a 64 MB table, on one of three nodes and on a single node | An import of 2,000 documents succeeded, a scrub took 11 s and 6 s, and all 1,002,100 documents were exported. |
| 40 flips in 29 tables of 2 MB, one of three nodes | All restored. |
| The same on a single node | 28 tables restored, one salvaged, and two arcs had a lost range. Eleven tables had two flips, which share a parity page in at least one of them in 43% of runs; the offsets were not recorded. |
| The same without sidecars, one of three nodes | One salvage of 13 s, during an import of 20,000 documents that succeeded. |
| One bit in a small level-0 table without its sidecar, a single node with 100,400 documents, `--accept-loss` | The 100 documents of that table were lost. Another 768 lay under the marks; they were saved, and `import` brought all back. |
| `EIO` from btrfs in every file of the document store, stopped and running (`BadSectorIT`) | Nothing lost, no salvage. |
| 0.2.0, this release, 0.2.0 with compactions, this release, on one directory | Every document, a sidecar for each table, and no sidecar without a table. |

| Table | Sidecar | Writing it, CPU | Restoring one page, without the two passes of RocksDB's checksums |
|---|---|---|---|
| 64 MiB | 2.3% | 33 to 47 ms; 108 ms the first time | 190 to 300 ms |
| 16 KiB | 24 KiB | 1 to 4 ms; 3 to 9 ms with its two syncs | 1 to 5 ms |

## What went wrong

- **A failed restoration also asks for a repetition**, since it may have restored the page that the caller needs. The ingestion of a snapshot did not repeat, but fell back to the memtable, so its damage
  never reached the salvage. Every caller now repeats.
- **RocksDB's own `IDENTITY`** survives a flipped bit and its deletion, so it seemed to need nothing. With `EIO` the database does not open. It is now deleted before each start.
- **The first deadlock test did not reach the deadlock.** It damaged the first block of a level-0 table, which every seek reads, so that table was salvaged first.

## A sidecar of damaged bytes

`SalvageFuzzTest` once met damage right after a verification had found none in that table. The read failed as damaged, and no answer was wrong. By the code, an ingested table was checked
first and encoded afterwards, so damage in between entered its sidecar, and a verification trusts a sidecar that matches. A live table is now checked after it was read, before the sidecar gets its name.
That costs one more read of each ingested table. A table that RocksDB has just written is encoded from the page cache, and is not checked again. We did not reproduce that run's schedule.
