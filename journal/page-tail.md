# The tail and the cost at 12,000 pages/s per node

With [compressed replies](compressed-replies.md) no allocation stalled at that rate, but the worst window still missed 15 ms. `scripts/benchmark-page-cost` prints each second's p99 beside the threads' running and waiting times.
All runs are single ones of the production profile, with three nodes on 12 of 32 EPYC cores, and 60 s after a warm-up of 65 to 70.

## The cause

At 038fe1b1, on a quiet host, a page took 220 µs and the p99 was 15.3 ms, with no error. The p99 of each second, in ms:

```
28 7 7 7 36 8 8 7 8 9  71 49 11 9 8 9 8 11 12 9  41 14 11 7 7 10 19 10 24 7  8 10 9 9 12 13 7 8 8 7  73 12 7 7 7 7 7 7 10 8  12 12 7 7 8 8 8 7 9
```

We had suspected the collector, then compactions on the disk. But seconds with large compactions had 8 ms, and the worst second had none. **Four of the five worst spikes are multiples of 10 s apart**, which is the interval at which the JVM trimmed the native heap.
A trim locks each of the two arenas, and every TLS record and every miss allocates. In those seconds the readers took half more, presumably for hedged pages, which miss on the other owner.

| Change | By itself |
|---|---|
| A node trims only above 31/32 of its `--memory` | See below. It had 901 of 1,024 MiB with trims. `WorstCaseRequestsIT` at 1g peaked at 855 MiB without them. |
| Only a writer that is busy for a third of its time compresses on every core | At this rate ordinary batches had reached the size of a bulk load's. The common pool's 3 µs moved to the writer. |
| Misses that wait behind a slow one move to the next reader | Not measured by itself. It is in the run above. |
| A client's unused loop for large calls no longer polls the topology | Each poll was a TLS handshake, 20 per second from 100 clients. Their threads had 1.1% of the samples at 750 pages/s. Not measured afterwards. |
| A leader's tick builds no list of nodes | It had 0.6% of the samples at 750. Not measured afterwards. |

## After

At 47fd5c05 **the host withheld up to 9 cores**, so the run does not decide the target:

```
13 11 9 61 34 21 9 9 11 9  19 7 7 9 7 9 7 6 6 6  7 6 6 7 8 7 7 7 7 6  6 7 7 7 7 7 12 8 8 10  10 10 45 6 7 190 233 946 1057 1491  1868 2040 ...
```

For 31 s in a row no second exceeded 12 ms, and the period of 10 s is gone. The second with 61 ms lost 1.5 cores to the host, and those near 2 s lost 7 to 9; 165,796 requests then failed. We did not examine the one with 45.
No answer was wrong. **A run on a quiet host is still needed.** In that overload allocations stalled again, and readers took more than the I/O threads, so a node has little room above this rate.

The run at 3,000 pages/s per node that followed took 303 µs, against 220 earlier, with a p99 of 6.3 ms. Its nodes kept an I/O thread, because both loops together had 0.61 cores and the thread retires below 0.55.
They took 205 µs, where one loop had taken 137. That host was still disturbed, so a part of the difference is its own.

## What stands in the way of 140 µs

| Threads, at 038fe1b1 | µs per page | By async-profiler, in % of a node's samples |
|---|---|---|
| I/O | 101 | Sending 14, of which 5 wake the load generator; receiving 4; TLS 10; codecs 6; the cache 3 |
| Readers | 44 | RocksDB's seek 7, and its disk read 6; copying and packing 4 |
| Event loop | 27 | |
| Compactions | 19 | |
| Store writer; collector; log | 9; 9; 5 | |

The I/O threads need 44 µs for each of a page's 2.3 exchanges. With 100 clients a connection rarely has two frames in one poll, so little is batched, and three fifths of that time are the kernel and TLS.

| Not built | Estimate |
|---|---|
| The reader probes for all clients in one message | Saves about 25 µs, and adds four delays of a poll to each page |
| A root contiguous on disk | A miss already takes one disk read. At most the readers' 7% of seeks. |
| One direct write per sync | The log has 2% here and 9% at 750, of which the data's write-back is a third |
| A level multiplier of 12 | About 9 µs less in compactions, and up to 6 more in readers, from [an earlier trial](page-cost.md#not-kept) |
| Spreading a hot root's reads | Saves no CPU time |

## Misses that overflow

[On a quiet host](page-comparison.md), 12,000 pages/s still had bursts of 2 to 8 s with a p99 of 150 to 1,500 ms. In µs per page:

| Second | Readers | Collector | I/O threads | Compactions |
|---|---|---|---|---|
| Ordinary, 10 ms | 50 | 8 | 108 | 0 |
| Early in a burst, 181 ms | 78 | 27 | 100 | 22 |
| In a burst, 291 ms | 113 | 46 | 91 | 17 |

So a burst makes each page more expensive, and thereby sustains itself.

**A wrong guess, or at least an unconfirmed one:** that clients leave a slow reader for an owner whose cache is cold. We built a client that ignores the tail scores when it selects a reader. In four alternating pairs on four overloaded cores,
it missed the cache for 19 to 22% of the pages. The usual client missed for 18, 22 and 18%, and for 39% in a first run on cold nodes. It was not kept.

**One cause.** A node of 1 GiB has read memory for 64 misses at once, which arrive within 25 ms at this rate. Further ones go to the event loop's queue, whose scans decompressed every document and cached the text,
at three times the size. They now keep the compression. By itself, in two alternating pairs on four busy cores, at 3,000 pages/s per node without writes, with the nodes stopped for 200 ms in each second:

| | Readers, µs per page | Collector | Misses, % |
|---|---|---|---|
| Before | 48, 43 | 5, 5 | 21, 19 |
| After | 40, 29 | 5, 3 | 19, 18 |
