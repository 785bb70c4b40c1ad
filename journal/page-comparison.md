# Pages against 0.3.1 and PostgreSQL, alternately

Every earlier figure of 0.4.0 was one run, and PostgreSQL had run on another day. `scripts/benchmark-comparison` loads the three systems once, and then restarts and measures each in turn, in the production profile
with three replicas on 12 of 32 EPYC cores. **All three CPU requirements and 12,000 pages/s per node are missed.**

## Method

- Each rate ran for 10 to 30 s, not 5 minutes, to keep a run within half an hour. The order was 3,000, 750 and 12,000 pages/s per node, after 50 s of warm-up (PostgreSQL 20).
  PostgreSQL therefore had no timed checkpoint, and wrote a full image at the first change of each block. Arcstore's compactions fall into a run by chance.
- The current load generator drove both Arcstore builds. The one of 0.3.1 had a thread per client, which the servers paid to wake, so **0.3.1 is cheaper here than in its own runs** (314 to 329 µs at 3,000).
- PostgreSQL was loaded in key order instead of interleaved, which `CLUSTER` makes irrelevant.
- *Steal* is the CPU time that the host withheld, in cores. No answer was wrong in any run.

## Every run

Runs 1 to 3 are of c0712fd9, on one machine. Its time ended before the third runs of the other two.

| Per node | System | Run | CPU per page, µs | Of which flushes and compactions | Page p50, ms | p99 of each 10 s | Put p50 | Errors | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 750 | 0.4.0 | 1 | 527 | 27 | 1.7 | 5.6, 5.7 | 8.4 | 0 | 0.5 |
| | | 2 | 573 | 97 | 1.5 | 4.8, 4.6 | 7.6 | 0 | 0 |
| | | 3 | 693 | 216 | 1.5 | 4.6, 4.8 | 7.7 | 0 | 0 |
| | 0.3.1 | 1 | 543 | 64 | 1.4 | 4.3, 4.3 | 4.1 | 0 | 0 |
| | | 2 | 581 | 13 | 1.5 | 4.5, 4.5 | 4.5 | 0 | 0 |
| | PostgreSQL | 1 | 452 | | 0.5 | 2.1, 1.4 | 5.9 | 0 | 0 |
| | | 2 | 613 | | 0.7 | 7.6, 6.9 | 7.6 | 0 | 1.2 |
| 3,000 | 0.4.0 | 1 | 322 | 0 | 3.4 | 10.8, 22.9 | 10.3 | 0 | 3.2 |
| | | 2 | 235 | 0 | 2.7 | 6.4, 6.4 | 8.4 | 0 | 0 |
| | | 3 | 243 | 0 | 2.7 | 7.0, 6.7 | 8.4 | 0 | 0 |
| | 0.3.1 | 1 | 276 | 0 | 1.6 | 5.6, 4.8 | 5.1 | 0 | 0 |
| | | 2 | 249 | 0 | 1.6 | 4.6, 5.3 | 5.0 | 0 | 0 |
| | PostgreSQL | 1 | 308 | | 0.5 | 3.3, 2.1 | 6.1 | 0 | 0.3 |
| | | 2 | 298 | | 0.5 | 1.5, 4.8 | 5.7 | 0 | 0 |
| 12,000 | 0.4.0 | 1 | 511, for 6,251 served | | 2,163 | Failed | 1,155 | 559,434 | 8.4 |
| | | 2 | 237 | 15 | 3.1 | 39, 224, 11 | 10.7 | 0 | 0 |
| | | 3 | 266 | 25 | 3.6 | 9.3, failed, 27 | 11.9 | 18,866 | 0.1 |
| | 0.3.1 | 1 | 205 | 15 | 17 | 49 | 35 | 0 | 0 |
| | | 2 | 249 | 14 | 71 | Failed | 119 | 14,261 | 0 |
| | PostgreSQL | 1 | 262, for 7,248 served | | 4,915 | 7,111 | 11,928 | 0 | 0.9 |
| | | 2 | 536, for 2,712 served | | Failed | Failed | 23,593 | 249,759 | 11.4 |

## What they show

- **The 370 µs that we had published for 750 pages/s did not repeat in the alternating runs.** Without compactions these runs took 476 to 500. The loop takes about 295, as that of 0.3.1 does.
  A new connection gets compressed replies only after 1 MiB of results, which is 16 s at that rate, and these runs had a warm-up of 6 s.
- **The I/O threads buy latency, not CPU time.** At 12,000 the median page takes 3 ms instead of 17 to 71, and costs no less than on the saturated loop of 0.3.1.
- **12,000 fail in bursts, on a quiet host too.** An ordinary second has a p99 of 7 to 13 ms and uses 7.5 of the 12 cores. [A burst](page-tail.md#misses-that-overflow) uses all of them, for 2 to 8 s.
- **PostgreSQL's tail came from our set-up.** [Direct I/O](postgresql-tail.md) had left 48 ms. In these runs, without a checkpoint, it has 1.5 to 4.8 ms at 3,000, which is better than Arcstore.
  Its three replicas write 85 MiB/s to one disk there, and Arcstore's 18. Its slowest second, of 24 ms, had 128 MiB and disk reads of 0.58 ms instead of 0.11.
  At 12,000 the one disk bounds it: about 18,000 reads/s beside 180 MiB/s of writes, at 1.2 ms each, with under 6 of 12 cores in use. So no tail here is a win for Arcstore.

## A later run

b314a43a keeps [overflowing misses](page-tail.md#misses-that-overflow) compressed. It ran once, on another machine without steal, with 20 s of warm-up at 750. The time again ended before the other systems. No request failed.

| Per node | CPU per page, µs | Loop and I/O threads | Readers | Flushes and compactions | Page p50, ms | p99 of each 10 s | Put p50 |
|---|---|---|---|---|---|---|---|
| 750 | 398 | 259 | 51 | 8 | 1.4 | 3.7, 3.6 | 7.2 |
| 3,000 | 236 | 147 | 47 | 0 | 2.7 | 6.4, 6.2 | 8.4 |
| 8,000 | 196 | 122 | 43 | 6 | 2.6 | 6.8, 6.5 | 8.7 |
| 12,000 | 189 | 109 | 41 | 16 | 2.8 | 7.6, 20.9, 7.3 | 9.8 |

At 12,000, two seconds had 35 and 36 ms, one of them during a compaction, and each ended by itself. The others had at most 13. One run cannot credit that to the fix: its ordinary seconds were a fifth cheaper too, which the fix does not explain.

## One node with 8 cores

`scripts/benchmark-cached-pages` on that machine, in runs of 10 s. The host withheld 916 CPU-seconds in its 212 s. The load generator's send delay shows which runs that hit.

| Pages/s | CPU per page, µs | p99, ms | Send delay p99, ms |
|---|---|---|---|
| 50,000 | 40, 55, 64 | 3.4, 25, 31 | 0.2, 14, 19 |
| 80,000 | 50, 53, 52 | 64, 26, 42 | 23, 8, 15 |

Every page was served. At 40 µs, 8 cores would allow 200,000 pages/s; the node's own limit was not reached.

## HTTP

We guessed that the p99 of 22 to 166 ms at 36,000 pages/s came from the load generator, which had six threads and the default collector. **That was wrong.** With 15 threads and ZGC it was 442, 26 and 16 ms, at a send delay of 0.3 ms,
beside 4.1, 6.6 and 3.8 for native pages. The nodes took 120, 114 and 98 µs. Both fall from run to run, and each run opens up to 1,200 TLS connections 7 s before it measures, so compilation and handshakes are the next candidates. Neither was examined.

## The roofline

async-profiler at 750 pages/s per node, on a busy machine with the data in the page cache, found nothing to remove. The loop has 76% of the samples: system calls 18, codecs 14, writes and Raft about 12, TLS 9, sleeping 5, the cache 2.
The largest Java function has 1.6%.

[The floor of this design](page-cost.md#the-limit-and-compressed-replies) is about 90 µs with full batches, and a node reaches 2.1 to 3 times that at 12,000. 100 clients that each send a frame every 4 ms or less often form no batch,
so each of a page's 2.3 exchanges pays for its own system calls and TLS record. What was built and measured against that: [longer polls and other collectors](page-cost.md#not-kept), [I/O threads](io-threads.md),
[compressed replies](compressed-replies.md), [compiler and allocator options](cpu-by-cause.md#not-kept). [What is not built](page-tail.md#what-stands-in-the-way-of-140-µs) is estimated at about 35 µs together, which does not reach 140 either.
