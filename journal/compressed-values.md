# Compressed values, and the cost of a cold page

With data five times the memory, a page cost 2.6 disk reads and 102 µs of storage CPU with its writes, and the files took 52% of the JSON bytes. A model of five layouts favoured
compressing each value once with a shared dictionary, so that compactions and moves copy bytes.

## Method

`PageBenchmark` as in [storage-documents.md](storage-documents.md), with 100,000 shoppers, 1 GB of live JSON, 400,000 sample documents of the marketplace and a budget of 128 MiB.
This is reduced data, on four cores of a machine whose load was twice its cores. Times drifted by a third between runs; counts did not. A page has 0.58 replica writes.

| Three runs, side by side | Page from the page cache, µs | Write with its flush and compactions, µs | Page with its writes, µs | Cold page: reads; KB | All files over JSON |
|---|---|---|---|---|---|
| 0.2.0 | 90, 99, 85 | 26, 27, 27 | 105, 115, 101 | 2.38-2.46; 26 | 54% |
| All changes but the dictionary | 33, 42, 36 | 25, 26, 25 | 48, 58, 51 | 1.24; 15 | 58% |
| **All changes** | 54, 79, 58 | 20, 21, 20 | **65, 91, 70** | **1.35-1.37**; 18 | **32%** |

The last two rows have 2% of parity files, and the first has none. **The dictionary costs CPU**: 1.7 µs for each of a page's 13 documents, which is more than it saves in compactions. We had expected a gain,
but had compared it with the old read path. It stays, because the page cache holds 1.8 times as many documents and a page from the disk takes 180 to 240 µs instead of 55 to 80.

## Each change

Single runs, in the order of the work. Each row adds to the one above.

| Change | Page, µs | Writer; compaction, µs | Cold reads; KB | Files |
|---|---|---|---|---|
| 0.2.0 | 102 | 17; 14 | 2.32; 26 | 54% |
| Level multiplier 25, level 0 compacted at 2 files | 94 | 17; 16 | 2.03; 23 | 55% |
| One forward scan with 16 KiB of readahead, past the block cache | 69 | 16; 15 | 1.76; 26 | 55% |
| Sampled usage and the dictionary | 90-92 | 14; 5 | 1.89-1.94; 40 | 34% |
| A base level of one memtable instead of four | 86 | 15; 5 | 1.37; 30 | 31% |
| Blocks of 8 KiB with one block of readahead | 73 | 13; 5 | 1.19; 16 | 32% |

- The scan alone, with the old levels and no readahead, took 78 µs and 2.71 reads.
- Sampled usage alone took the writer from 14 to 5.4 µs; see the first table's runs without a dictionary. Compression adds 7 µs back.
- The dictionary first **raised** the disk reads. Levels are sized in bytes, so the upper ones held three times as many documents, and more roots had a part in them.
- The smaller levels cost write amplification. With LZ4, as before a finalization, compactions take 17 µs per write instead of 9.
- Without reused iterators a page took 81 µs against 73, in a run that also had a base level of two memtables. The gain is within the drift.
- Pinned indexes and filters with blocks of 4 KiB took 88 µs. They showed no gain, and would leave the memory budget, so they stay in the block cache.
- Turning LZ4 off saved 2 µs per write and nothing per page. It stays on: RocksDB stores a block as it is unless LZ4 shrinks it, and plain values would otherwise double at their next compaction.

## The block cache must be filled

The figures above are of a scan that bypassed the block cache, as the model had advised. **That was a bug.** RocksDB applies `fill_cache` to filters and indexes too, and only new tables have theirs cached.
After a restart, each scan and each size lookup read them again: 44 GB in a minute from a store of 100 MB, while writes timed out. The size lookups had always done so, but page reads had filled the cache for them.
The benchmark never restarts, and so did not see it. Both now fill the cache.

| Three further runs, side by side | Page from the page cache, µs | With its writes, µs | Cold reads |
|---|---|---|---|
| 0.2.0 | 77, 87, 78 | 92, 101, 93 | 2.16-2.59 |
| Bypassing the block cache | 56, 58, 52 | 67, 68, 62 | 1.20-1.37 |
| **Filling it** | 55, 65, 61 | **66, 76, 71** | 0.82-0.83 |

The last count is not that of a page in no cache, because the block cache holds a third of this small store; the row above it is. In one more run, with the machine at four times its cores, the three took 87, 81 and 86 µs with their writes.
Pinning every filter and index would allow bypassing again, but the Java binding has no setting that also charges them to the cache.

## The dictionary

Compressed bytes over JSON bytes on 10,000 held-out documents, without keys and headers:

| Sample, MiB | Dictionary, KiB | Level | Ratio |
|---|---|---|---|
| 16, unfiltered | 256 | 3 | 26.6% |
| 16 | 256; **512**; 1,024 | 3 | 27.5%; **26.4%**; 24.5% |
| 32 | 512; 1,024; 2,048 | 3 | 25.7%; 23.8%; 23.6% |
| 32 | 1,024 | 1; 5 | 29.5%; 22.9% |

Larger dictionaries mostly learn the generator's finite catalogue, and every one stays in memory for good. Training on 16 MiB took 2 to 4 s.

The model dropped every token that fewer than five roots share, which cost 4 points. We suspected the entropy tables, which then see no random digit or identifier. Replacing those tokens with random characters of
the same classes costs 0.9 points. Keeping shared *words* of a private string was rejected: a common first name and a common last name make an address.

On the 19 MB of real orders of the UCI Online Retail data, tables fell from 34.3% with LZ4 to 13.3%, and all files, with the dictionary and its copy, from 36.2% to 16.7%. Most of that data was also the sample, so this is optimistic.

| Who holds which dictionary | Verdict |
|---|---|
| Each node trains its own | No protocol, but moves would spread up to one per node to every node |
| In the topology | Consensus, but half a megabyte in every full topology, which clients fetch |
| **The first member trains; the others ask, and snapshots carry what is missing** | No answer depends on agreement, so a race between two trainers only costs a dictionary |

Compressing on the leader, once for the log and all replicas, was not built. It would save two of three compressions, 2.7 µs per page, but a follower would need the dictionary before it could apply an entry.

One dictionary is not enough: an interleaved load starts with accounts only. So the trainer measures the ratio of a fixed holdout after every 4 MiB of writes, at most for a sixth of the time, and trains when it has moved.

## Usage without a lookup

Dropping the lookup and measuring arcs periodically would have scanned every arc, and made the estimate of garbage lag. Looking up a random sixteenth of the writes drifts without bound.
Counting exactly, but only the keys whose hash is a multiple of 16, does neither. Small arcs and arcs with documents from 256 KiB stay exact, because their sample would be too small.
The estimate of garbage subtracts six deviations, since noise alone would otherwise repeat full compactions on a nearly full disk. The cache of recent sizes was deleted.

## Readers and verification

Five reader threads saturated at 3,000 pages/s on a busy disk. Their limit assumed that each holds blocks of 4 MiB. The usage now counts large documents, and a store without any gets one reader per 4 MiB of its budget, up to 64.

Verification read each file in one burst and then paused. It now compares the page checksums of the sidecar, 256 KiB at a time. A requested scrub is limited to 32 MiB/s on a node that serves reads. None of these changes was measured.

## Open

`SteadyDeletesIT` failed once, on a machine at three times its cores: after a clean stop, its single node came back without a topology, as after a quarantine. The log was not kept.
It did not recur in 46 runs of that test or in 18 restarts of a similar load, and 120,000 such documents survived a round trip through the codec. We do not know the cause, nor whether compression has a part in it.
