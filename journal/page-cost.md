# The CPU cost of a page, with I/O threads

With [I/O threads](io-threads.md) a page cost the servers 490 to 590 µs at 750 pages/s per node, 350 at 3,000 and 330 at 12,000, where they
[saturated 12 cores](where-the-time-goes.md#three-nodes-before-and-after-the-io-threads). The targets are 350, 225 and 140.

## Method

The production profile with half of its data: 270,000 shoppers, three nodes of 1,024 MiB under one limit of 3,300 MiB, TLS, 100 clients, and change sets.
The nodes had 8 virtual Xeon cores and the load generator 4, on a machine with a load average of 25 to 60, so **tails mean nothing here**.
Times are from the scheduler's counters, in µs per page over all nodes, without the compiler and compactions unless stated. Rates are per node.

## The load generator

Each of its 100 clients had a thread, so every request and every response woke one: 5.2 context switches and 335 µs per page at 1,500 pages/s.
The clients now share `--io-threads`, and keep their own connections and routers. Every answer is still checked. A page takes 123 to 132 µs at 6,000, where it took 290.

## The profile

async-profiler with kernel stacks, at 6,000 pages/s per node, where a page took 223 µs and 0.22 pages missed the cache:

| Thread | Share | Of which |
|---|---|---|
| I/O threads | 31% | Sockets 8, TLS 7, codecs 5, the cache 2 |
| Readers | 30% | RocksDB's own code 13, Zstandard 5, `pread` 3, packing 2, waking 2 |
| Event loop | 21% | Peers' sockets and TLS 5, Raft and applying 5, validating and evaluating 3, timers and sleeping 3 |
| Collector; log; store writer; dictionary | 5%; 4%; 4%; 1% | |

Compactions add 15 to 20% over time. No function has 3% by itself. A miss took 300 µs of CPU time, five times its [microbenchmark](compressed-values.md), although the disk's share is a tenth.
The same holds everywhere: encoding the 30 bytes of a probe's answer took 3.5 µs at 1,500 pages/s. **The cost is that of the cache lines and pages that a request touches**, since little survives a sleep of the thread.

## Each change

Where possible, one cluster switched a setting every 2 s for several rounds, or its nodes ran different settings at once.

| Change | By itself |
|---|---|
| Misses that arrive within 1 ms share a reader thread | At 6,000, the readers took 68 µs with one miss per thread, 57 with 4 and 51 with 16. The limit is 8, because their disk reads then wait for each other. |
| A sync every 8 ms instead of 4, under a light load of mostly reads | At 750, the log took 28 µs instead of 49, and 24 at 10 ms. From 1,500 pages/s on it returns to 4 ms, because the longer polls take that share of a write's 10 ms. A load of mostly writes now keeps the log's own 2 ms, since its transactions wait for each other; that was not measured. |
| The heap and the compiled code get huge pages, by `MADV_COLLAPSE` | Against a third node, the loops took 4% less with the heap and 6% with both. All anonymous memory gave 8%, but added 30 MiB. Earlier trials of `UseTransparentHugePages` had never reached ZGC's heap. |
| The last I/O thread retires at 55% of a core for both loops, not 45% | A node without a thread took 80 µs at 6,000, beside two whose loops took 100 to 106. Starting the first thread at 70% instead of 60% **failed**: a loop that shared its core never reached that, and refused pages. |
| The dictionary is checked after writes of a 64th of the store, not of 4 MiB | 1.1% of the samples to 0 |
| One `Mac` per thread signs the positions of writes | 0.5% of the samples to 0.2% |
| A miss copies each document once into the cache, not three times | No gain in time. The dropped copy was 8% of all allocated bytes. |

## Not kept

| Tried | Result |
|---|---|
| G1 with huge pages and a goal of 5 ms | **12 to 17% less** than ZGC beside it, before the huge pages above. It paused for 3 to 13 ms four times a second at 6,000, which the budget of 15 ms cannot afford. |
| Generational Shenandoah with huge pages | Its threads took 44 to 49 µs, and ZGC's 12. |
| The parallel collector with default inlining | No better than G1, and the compiler took three times as long. |
| A hidden class per record, in which its codec's method handles are constants | The codecs fell from 9.1% of the samples to 8.4%. We had expected half; the calls were not the cost. |
| Polls of 3 or 4 ms on the I/O threads; of 3 ms on the event loop | 76 to 76 and 71 µs; 48 to 41. Not worth a millisecond or two in each page, or three in each write. |
| Tables of 16 MiB instead of 64; also a level multiplier of 12 instead of 25 | Under the writes of 8,500 pages/s, compactions took 12, 10 and 6 µs. With the multiplier, that node's readers took 10 to 14 µs more than the first node's, of which about 8 is its usual excess. |
| No readahead in the scan of a root | Readers 59 to 61 µs, and 29% more bytes from the disk |
| `usleep` instead of `parkNanos` between polls | 262 to 269 µs at 750, although parking has 6% of the samples there |
| ZGC with a tenuring threshold of 14; without class unloading | No difference |
| 16 `malloc` arenas | No difference. `malloc` has 4% of the samples, a third of it for BoringSSL's buffer of each record. |

LZ4 takes 23% of a compaction, for blocks of compressed values that it cannot shrink. It stays, because blocks of tiny, equal or large documents need it, and the Java binding cannot decide by block.
Spreading the reads of a hot root over its owners was not built.

## The production profile

One run of c6c029ae, which has the changes above, on a quiet machine of 32 cores with the nodes on 12. It measured 30 s at each rate and 60 s at the last. Compiler and compactions are included.
No request failed and no answer was wrong. The earlier figures are from [three runs](where-the-time-goes.md#three-nodes-before-and-after-the-io-threads) with the old write path and the old load generator, whose threads the servers paid to wake.

| Pages/s per node | CPU per page before, µs | After | Target | Median page, ms | p99 of the worst window | Median cart put | Disk reads per page |
|---|---|---|---|---|---|---|---|
| 750 | 489 to 590 | 391 | 350 | 1.4 | 3.8 | 7.2 | 0.19 |
| 3,000 | 347 to 360 | 297 | 225 | 2.5 | 6.8 | 8.1 | 0.23 |
| 8,000 | 292 to 296 | 251 | | 2.6 | 11.3 | 9.0 | 0.22 |
| 12,000 | 326 to 333, with errors | 263 | 140 | 3.1 | **120** | 10.5 | 0.32 |

**Every target is missed.**

## The cache must hold the active sessions

The cost rose from 8,000 to 12,000 pages/s, and so did the disk reads per page. We had taken that for a page cache under pressure. But at 12,000 a node starts 2,400 sessions per second, which last 4 s, and its 128 MiB hold 11,800 roots.
A root is then evicted between two pages of one session. At 1,000 pages/s, three nodes with caches scaled to that rate missed as follows:

| Cache | Stands for, at 12,000 | Misses |
|---|---|---|
| 11 MiB | 128 MiB | 38% |
| 16 MiB | 192 MiB | 25% |
| 64 MiB | 768 MiB | 21% |

The heap reserves 64 MiB of that node for log entries, which it needs only while a replica is behind. Commit 922c0a01 lent that to the cache. **It was reverted**, because the collector needs the same room.
One run of each at 12,000, on 12 cores of a machine whose host withheld so much time that both were overloaded:

| Cache | Misses per page | Readers, µs | Collector | All threads | Allocation stalls in 25 s | Failed requests |
|---|---|---|---|---|---|---|
| 128 MiB | 0.29 | 102 | 60 | 402 | 334 | 325,936 |
| 192 MiB | 0.26 | 97 | 66 | 403 | 2,534 | 312,534 |

With the smaller cache, 340 of the heap's 512 MiB were in use after a major collection. With a heap of 640 MiB and a smaller block cache, a node's process ended, probably at the memory limit.
So at that rate the node lacks memory twice, for sessions and for garbage, and only smaller cache entries would help both.

## The limit, and compressed replies

| Part, at 6,000 pages/s | Measured, µs | Estimated floor of this design | How the floor was counted |
|---|---|---|---|
| A page and its probe | 62 | 30 | Two exchanges of 12 µs, as on a saturated loop, and 6 for TLS and copies of 9 KB |
| 0.22 misses | 55 | 20 | The microbenchmark's 60 µs, and 30 for a disk read |
| 0.19 writes on three replicas, with the log and the store | 56 | 25 | 45 µs per replica |
| Compactions | 12 to 25 | 10 | |
| Collector | 12 | 5 | |
| **Sum** | **about 200** | **90** | |

**Compressed replies are the largest gain that remains.** As a bound, a node sent stored values as if they were JSON. Without writes, at 5,000 pages/s, a page then took 84 and 86 µs instead of 128 and 115, in alternating phases.
The cache would also hold three times the roots, with a third of the garbage per miss. It was not built, for what it costs elsewhere:

- The client decompresses every page, where a node decompresses only its misses. That took a reader 57 µs per page, more than the node saves.
- [Each node has its own dictionary](dictionary-erasure.md) of 512 KiB, so a client of 240 nodes would hold 120 MiB of them, all cold.
- The client's jar would need Zstandard, whose JNI library [cannot be relocated](java-client-dependencies.md).

It would pay for a connection with thousands of pages per second, or where the network is the limit. It was [built later](compressed-replies.md).
