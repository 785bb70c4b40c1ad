# Documents in RocksDB: layout, filters, blocks, compression and usage

The store must make a write cheap in CPU, and a cold page cheap in disk reads, when a shopper's orders arrive interleaved with everybody else's.

## Method

`PageBenchmark`, in the tests of `storage`, makes 2 million writes to 100,000 random shoppers: a profile and billing each, then 60% orders,
20% cart puts, 10% cart deletes and 10% profiles. Documents are drawn from 100,000 of the marketplace workload, 790 bytes on average. The memory budget
is 256 MiB. After each of the last four rounds it reads and checks pages, which bypass the node's cache of roots. "Cold" is after the table files
were evicted from the page cache. Times are CPU per write or per page, except in the last column. "Background" is flushes and compactions.

This is reduced data with two levels below level 0, on a virtual machine whose load was up to twice its cores. Compare rows; do not take the times as limits.
Ranges cover three alternating runs. The designs are in commits e36279b and 1753ce0, and the benchmark as it was run is in c414d8c.

Our first benchmark read pages once, at the end. A change that leaves the files alone (no usage accounting) then seemed to cut disk reads from 3.3 to 1.9,
because the run ended in another phase of the compaction cycle. Four samples reduce that error, but rows with other compaction or compression still have some.

## Layout, blocks and compression

| Design | Writer µs | Background µs | Page µs, block cache | Page µs, page cache | Page µs, cold | Disk reads | Disk KB | Stored MB | Cold write, elapsed µs |
|---|---|---|---|---|---|---|---|---|---|
| **Ascending keys, 16 KiB blocks, LZ4, leveled** | 13.9-15.8 | 6.5-7.8 | 56-65 | 118-121 | 415-475 | 2.63-2.65 | 30 | 565 | 138-198 |
| Newest order first, forward scan | 14.1-15.6 | 6.7-7.6 | 48-53 | 103-110 | 385-394 | 2.53-2.54 | 29 | 565 | 119-203 |
| The same, 16 KiB readahead | 14.1-15.7 | 6.5-8.0 | 52-63 | 115-125 | 385-413 | 2.29-2.31 | 29 | 565 | 125-211 |
| 4 KiB blocks | 11.6-14.6 | 6.8-8.8 | 58-64 | 103-115 | 487-587 | 3.55-3.57 | 21 | 675 | 151-227 |
| 32 KiB blocks | 13.8-16.1 | 5.9-6.8 | 49-70 | 122-152 | 405-468 | 2.34-2.38 | 44 | 532 | 196-286 |
| 8 KiB blocks, 32 KiB dictionary | 13.7-15.8 | 11.5-14.1 | 50-66 | 107-141 | 374-476 | 2.84-3.00 | 19-21 | 511-517 | 154-281 |
| No compression | 12.0-14.2 | 3.3-3.7 | 54-63 | 92-125 | 365-437 | 2.24-2.27 | 43 | 1096 | 155-296 |
| ZSTD 1 on the last level | 15.4-17.3 | 12.2-14.1 | 46-48 | 103-108 | 331-335 | 1.72-1.74 | 15 | 368 | 116-157 |
| Compaction at 2 files in level 0, not 4 | 12.4-15.2 | 9.3-12.3 | 52-54 | 101-112 | 359-432 | 2.35-2.37 | 26 | 557 | 128-176 |
| Universal compaction | 13.7-15.7 | 6.4-7.1 | 52-58 | 89-112 | 325-450 | 2.18-2.19 | 24 | 536 | 110-310 |

- A disk read costs about 120 µs of CPU here, so their number matters and their size hardly does. That rules out small blocks. 32 KiB blocks
  save 0.3 reads and lose it in decompression.
- Storing the newest order first saves about 10 µs of a cached page and 0.1 reads. We expected a factor of two. It would make every ascending scan
  (exports, snapshots, measurements) a reverse one, and hot pages come from the cache of roots, so keys stay ascending.
- No compression saves 4 µs per write and doubles the disk space, which halves what the page cache holds.
- Universal compaction is as good at this size, but a full compaction needs twice the space, and it cannot compact one deleted arc.
- ZSTD looked like the winner for cold data, so we tried it only from the third level down, which a store in memory never reaches (commit 2bbed4c).
  With a 32 MiB budget and 120,000 shoppers, two runs each, it stored 447-503 MB against 635-642. But a write cost 49-51 µs against 40, a page from the
  page cache 120-125 µs against 103-106, and disk reads were about equal (2.4 against 2.4-2.7). LZ4 stays. Those runs also show what small memtables cost: compactions took 22 µs per write, not 4.
- Setting the compression level to 1 for ZSTD doubled the cost of flushes: in RocksDB 11.8 a positive level also turns LZ4 into LZ4HC.

## Filters

From the first benchmark, two runs each (one for direct reads).

| Design | Writer µs | Disk reads | Page µs, cold |
|---|---|---|---|
| **Bloom filter on the root prefix and the whole key** | 14-15 | 3.3 | 534-607 |
| Root prefix only | 35-36 | 3.2 | 623-729 |
| No filter | 37-40 | 3.5 | 663-775 |
| Both filters, direct reads | 41 | 3.0 | 686 |

The filters were meant for pages, but pay off in writes: the whole-key filter tells the usage accounting that an order is new.

## Usage accounting

Exact document and byte counts need the size of whatever a write replaces. We guessed that compactions were the largest cost of a write. It is this lookup.

| Design | Writer µs | Background µs | Page µs, block cache | Page µs, page cache | Page µs, cold | Disk reads | Disk KB | Stored MB | Cold write, elapsed µs |
|---|---|---|---|---|---|---|---|---|---|
| Lookup in the documents | 13.9-15.8 | 6.5-7.8 | 56-65 | 118-121 | 415-475 | 2.63-2.65 | 30 | 565 | 138-198 |
| No accounting, as a lower bound | 4.4-5.2 | 6.4-7.1 | 50-58 | 103-145 | 434-490 | 2.73-2.75 | 31 | 565 | 11-18 |
| Lookup in a column family of sizes | 11.8-13.3 | 8.1-9.9 | 57-59 | 126-132 | 406-452 | 2.81-2.83 | 32 | 580 | 29-51 |
| Lookup in the documents, 2 GiB budget | 12.4-13.7 | 4.7-6.1 | 51-65 | 83-132 | 201-251 | 0.87-1.00 | 10-11 | 545 | 39-94 |
| Column family of sizes, 2 GiB budget | 12.4-13.8 | 6.0-7.2 | 55-59 | 109-132 | 335-419 | 2.18-2.20 | 25 | 563 | 27-86 |

The index of sizes only moves CPU to the background, and an ingested snapshot would need a second file. Its real gain is in cold writes, where
the one writer thread waited for each disk read in turn. `SizeReader` gets that gain without a new format (alternatives in commit fe8d3c4):

| Lookups of a batch, in key order | Writer µs | Cold write, elapsed µs |
|---|---|---|
| One thread | 12.3-14.1 | 141-192 |
| One thread, `MultiGet` | 11.8-14.1 | 80-165 |
| One thread, **without filling the block cache** | 10.7-12.3 | 146-200 |
| **Up to 8 threads** | 12.5-14.9 | 47-60 |

A replica's write now costs about 22 µs in storage, summed from these runs: 4 in the log, 5 in the batch and memtable, 7 in the lookup and 6 in the background. Only inexact
counts would remove the lookup, and `status` reports exact ones.

## Idle stores

`IdleStoreBenchmark` opens 260 data directories in one process and writes once to each. Each adds 1.4 MiB of resident memory, 104 KiB of disk and no thread
(one run). Workers exit after 10 s, RocksDB does not preallocate, and the log preallocates at most what it has written. RocksDB's background threads exist once per process.
