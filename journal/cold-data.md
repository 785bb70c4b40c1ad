# Cold data

The first cold runs wrote each root's orders together and repeated one schedule, and Arcstore reached 0.9 times PostgreSQL. That load
puts a shopper's rows side by side in PostgreSQL's heap, which a real order history does not.

## Method

`scripts/benchmark-cold` loads the accounts and then the orders in 64 rounds, without a memory limit, and restarts the servers under the limit with
an empty page cache. Every figure is from one run. [one-client-figures.md](one-client-figures.md#cold-data) has the comparison. PostgreSQL's run at
800,000 shoppers stored 55 GiB and hit the timeout of the measurement before its first result. At 400,000 its disk reads were still falling from step
to step, so a longer warm-up may raise its figures. The peers have the schemas of the in-memory runs; a covering index and `CLUSTER` were not tried.

## The restart ran out of memory

After the first load at full speed, nodes with 256 MiB of heap died at every start. We found three causes by reading the code, without a heap dump, and fixed them together.

| Cause | Fix |
|---|---|
| Replay held every stored entry, applied or not. The log directory had about 150 MiB. | Replay frees applied commands beyond the usual retention. It keeps their terms: if it compacted the log instead, a slice repeated by an interrupted checkpoint would discard later entries. |
| Write results were bounded for each arc but not for the node, at about 2.4 MB per busy arc. | Above twice their budget, leaders trim them by count (`TrimResults`). |
| The stored results stayed in memory while their index was built. | They are released arc by arc. |

The same load and restart then succeeded. Entries that the document store had not flushed must still fit in the heap. Checkpoints and the store's
backpressure limit them, but no explicit bound does.

## Profile

One node of 512 MiB at 8,000 pages/s in all, on a busy machine, with 75% hits in the cache of roots and 0.64 disk reads per page.

| Part | Share of CPU |
|---|---|
| Event loop | 45%: `send` 11, `epoll` 5, filling the cache 1.1 |
| Readers | 27%: point lookups 15 (`pread` 6.5, decompression 1.9, filters 1.1), reverse seek 5.7 |
| Compiler | 10% |
| Log | 8% |
| Size lookups, size scans, collector | 3%, 2%, 2% |

We expected storage to dominate. Most of the cost is per wake-up and falls as the rate rises, so the limit is the rate at which the tail holds.
Layout, filters, blocks and compression are compared in [storage-documents.md](storage-documents.md).

## Collector and cache

400,000 shoppers, `--memory 512m`, in this order on the same data. Rows after the first also use Netty's pooled allocator, because the adaptive one
allocated unpooled output buffers on this heap; its gain alone was not measured. The first row ran on a contended host, just after the load.

| Variant | Pages per CPU-second and p99 at 18,000/s | At 30,000/s |
|---|---|---|
| Serial, the default at this size | 4,010 and 78 ms | 5,450 and 150 ms |
| G1, pause goal 5 ms | 4,600 and 29 ms | 5,590 and 80 ms |
| ZGC | 5,070 and 5.7 ms | Overload: 19,300 pages/s served |
| G1, 24 readers, reads do not fill the block cache | Overload: 5,600 pages/s served | Overload: 4,900 |

Serial pauses averaged 14 ms in the young generation, and 110 ms in a full collection. Only ZGC meets the budget, but with 256 MiB of heap it
failed at a rate that the others served, so the default stays and the benchmark uses `--memory 1g` with twice the data. We guessed that the cache of
roots makes the block cache redundant. The last row probably collapsed because indexes and filters were no longer cached either.
