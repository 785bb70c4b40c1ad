# The memory of reads and of the process

All figures come from three nodes on one shared machine with a load average of 20 to 215 on 32 cores. Byte counts are reliable; times are not.

## Problem

Reads were limited by count, and `--memory` limited only the heap and the block cache.

| Case, on 95c767b | Result | Cause |
|---|---|---|
| 16 readers of 32 subrings, on a root with 32 pieces and 3,200 documents of 128 KiB, at 4g | Two nodes out of heap; no read succeeded | Each piece returned up to 16 MiB, and the coordinator kept all of it. |
| 64 readers of one 16 MiB root, at 512m | Two nodes out of heap after 48 reads | 2,048 store reads of 16 MiB each were allowed. |
| 3 minutes of pages, 12 MiB reads and puts of up to 4 MiB, at 1g | 1,134 to 1,314 MiB resident | See [the allocator](#the-allocator). |

Reading the code found more of the kind. A cache fill kept the document after each of 200 scans. A cache hit could repeat 256 KiB for each scan, up to 12 MiB.
Equal cross-arc reads encoded one result for up to 2,048 connections at once. A frame stopped counting slice by slice, but stayed on the heap until its last one.
A document counted 16 bytes of overhead and took about 110. The gateway counted a response only after rendering it, and then refused small requests.

## Reads

The size of a result is unknown before its scan. Only the last option was built.

| Option | Why not |
|---|---|
| Reserve 16 MiB for every read | One cold page at a time on a small node. |
| Return a shorter page when memory is scarce | Whether a root is read as one snapshot would depend on the load. |
| Let the reader thread grow its reservation | It must still give up and start again to avoid a deadlock, and the budget and the state of each socket would be shared between threads. |
| Reserve 256 KiB, 2 MiB, then the maximum, with a new scan for each | Chosen. A large read wastes up to 2.25 MiB and two documents, so one 4 MiB document is read twice. A cache hit reserves nothing. |

- A reservation ends when its connection takes the result, and the next large one is granted only when that connection has sent it. So a client that stops reading gets no further results built.
- A wait ends after 1.5 s with `UNAVAILABLE`, because clients retry that until their own timeout and give up on `OVERLOADED`. After a longer wait, a client with the default timeout would have sent the same node a duplicate.
- A coordinator holds memory while its pieces wait for theirs, so the two have separate budgets. Pieces precede new reads, or a root of 32 pieces would queue 32 times; every fifth grant goes to a new read.
- A large cross-arc read takes its pieces one at a time and discards what lies beyond the reply, in 32 MiB. Equal shares of the limit cannot replace that, since each of 16 stripes may return a 4 MiB document.
- The gateway learns the size when the result has arrived. If it does not fit, the gateway drops it, waits for that size and reads again.

| Case, afterwards, 20 s with the default timeout of 5 s | Large reads | Small pages beside them | Peak resident MiB |
|---|---|---|---|
| 16 readers of the split root, 4g | 491, none failed | 1,464, none failed, p99 15 ms | 2,545 |
| 64 readers of the 16 MiB root, 512m | 689, one timeout | 749, none failed, p99 69 ms | 445 |
| 100 concurrent HTTP reads of that root, gateway with 512 MiB of heap | 84, and 16 timeouts | | 820 in the gateway |

Without `-Xmx`, a gateway on a large machine still reached 5.7 GB under such reads, because its limits follow its heap. The default heap is now at most 1 GiB:
64 readers took it to 910 MiB, and 7 of 320 reads got 503.

## The allocator

The first suspects were the JVM and Netty. Native memory tracking showed 81 MiB outside the heap, direct buffers included. The rest was freed memory in glibc:
it makes up to 8 arenas per core, and after the first large `free` it serves blocks of up to 32 MiB from them instead of mapping each.

One run of 65 s for each row, on 95c767b at 1g:

| Environment | Peak resident MiB of three nodes |
|---|---|
| Default | 1,117; 1,123; 1,206 |
| `MALLOC_ARENA_MAX=2` | 936; 949; 981 |
| `MALLOC_MMAP_THRESHOLD_=131072` | 930; 933; 969 |
| Both | 899; 907; 914 |
| Two arenas, threshold of 1 MiB | 911; 923; 950 |

The launcher sets both, with one more arena for each GiB of heap. Server CPU was 2.8 to 3.4 cores in all rows. Below 2g the JVM also trims the arenas every second;
that was not measured alone, and larger nodes skip it because a trim locks each arena.

## The smallest node

One batch of patches needs 85 to 130 MiB of heap, and an idle JVM has 125 MiB outside its heap, so 256m cannot be safe and is refused.
At 512m, `WorstCaseRequestsIT` showed that the heap was not the scarce half.

| Variant at 512m, cumulative | Peak resident MiB |
|---|---|
| Allocator settings, 256 MiB of heap, 32 MiB for the store | 583 |
| 3 readers instead of 8, 1 compaction instead of 3, memtables limited by bytes, large write batches freed, arenas trimmed | 516, where the test stopped |
| 216 MiB of heap | Up to 507 in ten seeds, which looked sufficient; then 521 and 528 in seeds 13 and 14. Live heap was up to 189 MiB. |
| No optimizing compiler below 768m, and a full memtable is flushed before the next large batch | 437 to 492 in seeds 1 and 13 to 17. Seed 13 began with a full cache and 230,000 recent writes, and had 177 MiB of live heap. |

The changes within a row were not measured separately. With the serial collector's default generations, the live data overflowed the old one,
and a node ran 25 full collections in 3 s. It now has four fifths of the heap.

The seeded test missed one case. Every RocksDB cursor holds a block of each file in level 0, outside the cache's limit, and a block can be a 4 MiB document.
A minute of such writes on two busy cores built a compaction backlog and took a node to 624 MiB. Batches with a large document now wait while level 0 has
more files than the budget allows: 428 MiB, and 49 batches instead of 62. That wait then stalled writes, because compactions had the lowest CPU priority:
ten minutes of mixed load on one node each of 512m, 1g and 4g had 2,337 elections and 3,828 errors, against 91 and 19 before it, although at twice the load average.
Below 1g, compactions now keep their priority, and 1g allows 12 files instead of 6. Two minutes of that load then had 4 elections and 30 refused writes. Blob files would remove large blocks altogether, but change the stored format.

A node holds few unsent large results by closing a client that does not read them. The first version let one connection reserve the whole budget, and so closed
a lone slow client after 3 s, which an existing test caught. A connection now gets half.

## What remains

- The native side is a measured budget, not a proof: the sum of all worst cases exceeds it at 512m.
- A client hedges a slow large read to all three owners, and [cancels the other two](abandoned-reads-keep-running.md) only when the call has ended.
- A small page waits for a large result that is ahead of it on the same socket.
- A client or gateway can be receiving one frame of 16 MiB from each node at once.
