# The CPU of a page in the production profile, by cause

[production-profile.md](production-profile.md) ended with 511 µs per page at 750 pages/s per node and 298 at 3,000, and without a profile. This entry has the profile, and what we tried.
**The profile is flat. The changes gain about 5% at 750 and nothing measurable at 3,000, so all three CPU requirements are still missed.**

## Method

Copies of one loaded cluster of the production profile ran side by side, each in its own memory cgroup, for 40 to 90 s after 50 to 80 s of warm-up. Times are from the scheduler's counters, in µs per page over
three nodes. Rates are per node. Unless stated, a comparison is one simultaneous run. Machine Q was otherwise idle. Machine B had a load average of up to 80 on 32 cores, so its latencies mean nothing.
Differences of 2% are noise, and compactions add 0 to 50 µs to a short run.

## The profile

The threads of 51dbc58 on Q. Compactions at 3,000 are the range of all runs.

| Thread | 750 | 3,000 |
|---|---|---|
| Event loop | 268 | 156 |
| Readers, for 0.20 to 0.21 misses per page | 68 | 64 |
| Log | 61 | 20 |
| Optimizing compiler, 80 to 150 s after the start | 33 | 23 |
| Store writer | 11 | 8 |
| Daily verification | 10 | Under 4 |
| Compactions | Under 6 | Up to 52; about 20 |
| **Total, with the collector and the rest** | **487** | **291** |

async-profiler with kernel stacks, on B at 1,200 pages/s, with less inlining, huge pages for code and no proactive collections:

| Cause | Share of all samples |
|---|---|
| Loop: `send`, including the receiver's half of loopback TCP and its wake-up; `recv` | 11.7%; 2.4% |
| Loop: Netty's pipeline and buffers, sessions, timers | 10.1% |
| Loop: codecs | 8.5% |
| Loop: TLS | 6.8% |
| Loop: writes, Raft and applying | 5.7% |
| Loop: polling and sleeping; waking workers | 3.2%; 1.3% |
| Loop: the cache of roots; routing and confirming reads | 2.9%; 2.6% |
| Readers: RocksDB; the kernel's reads | 11.3%; 3.8% |
| Readers: decompression; scans and hand-offs | 5.3%; 4.2% |
| Log. A sync is three disk operations here: data, inode and flush. | 9.4% |
| Store writer | 3.1% |
| Compilers; collector; verification | 2.6%; 2.1%; 1.6% |

A page takes 2.9 sends at 750: its reply, the probe's, 0.2 for writes and 0.7 between nodes. A session has five requests, so the misses are first reads, which no cache avoids.
Reaching 204 µs at 3,000 would take over half of the loop, or more than all the work of the readers.

## Kept

| Change | By itself |
|---|---|
| The daily verification of a busy node reads 1 MiB/s instead of 8, or what ends it in 12 hours | 1.6% of the samples to 0.3%, and 14.6 KB read per page at 750 to 6.0. **This moves work and saves none**: the verification starts a minute after each start, and so filled every run. |
| One page scan in 16 fills a full block cache | A variant that also bypassed a cache with room: readers 104 to 92 and total 488 to 464 on B, readers 76 to 73 on Q. With the kept one, a trim of the native heap takes 10 to 13 ms instead of 17 to 22. |
| No proactive collections of a preallocated heap | Old collections 11 to 4 on B at 750 |
| The reader packs a root for the cache | 1.1% of the samples leave the loop, and 1.3% appear on the readers. No gain in total. |
| The size scan of an arc does not decompress | Decompression was half of that scan. Not measured afterwards. |
| `InlineSmallCode=1000` | The compiler took 7 to 8 instead of 13 to 17 on Q at 3,000, in four runs, and the loop the same. The stricter [limits](node-overload.md) of the launcher include it. |

**The launcher's compiler options cost CPU.** They [inline even less](node-overload.md) and [compile unused branches](moments-of-change.md), for the tail through faults. Against `InlineSmallCode=1000` alone, in three runs on B at 1,200,
the loop took 387, 409 and 389 instead of 345, 362 and 344, and the total 646, 675 and 648 instead of 621, 620 and 605. The final runs below lack these options.

## Not kept

| Tried | Result |
|---|---|
| Polls every 1.2 ms | 449 to 434 on Q at 750, but the median write rose by 0.3 ms, and by 0.5 at 3,000, which is all of its allowance. |
| A finished sync ends the loop's sleep, with polls of 1.3 or 1.5 ms | 455 and 444 against 449. We had expected 7%: the cost follows the messages, not the wake-ups. |
| G1 with huge pages | 468 to 438 on Q at 750. On B it paused for 3 to 13 ms each second. |
| Generational Shenandoah with huge pages | 718 against 673 on B |
| Huge pages for compiled code | The loop took 396 against 417 on B, but the same within 2 in four runs on Q. |
| Lower thresholds of the optimizing compiler | The loop 408 to 380, the compiler 63 to 120 |
| 64 `malloc` arenas | 501 to 490, for 23 MiB more per node |
| Huge pages or no fast bins in `malloc`; no readahead; Netty's pooled allocator; ordinary object headers; no loop unrolling | The loop and the readers stayed within 3%. |
| One method handle for the optional fields of a record | 1.95% of the samples against 1.91% |
| Flushes and compactions at 32 MiB/s in steps of 256 KiB (commit 8713289) | The median window's p99 at 3,000 was 12 ms against about 9.7, in two alternating runs of three clusters on Q. |

## The tail at 3,000

We first blamed the disk, and then the load generator. Pacing compactions did not help, nor did four client threads instead of two. ZGC logged no allocation stall.
Sampling the state of the threads about every millisecond for 55 s, in one run on B, gave these stalls above 10 ms:

| State | Count | Longest, ms |
|---|---|---|
| A loop runs or is runnable, without a sleep | 100, and 1,221 above 4 ms | 35 |
| A loop; a reader waits for a native lock, presumably an arena during a trim | 8; 15 | 18 |
| A reader waits for the disk | 3 | 11 |

So the tail is mostly that of the event loops, which are 47% busy on average on Q, and of which a page needs two. We did not profile their long runs. ZGC's entry barriers are a candidate, since they
[filled 15% of long iterations](tail-latency.md) before.

## Final runs

The method is that of [production-profile.md](production-profile.md#method). The build is 94e8adf with the kept changes and the method handle above. No answer was wrong, and there was no election.
**The host withheld 2.3 cores on average in the first two runs at 3,000**, and 0.1 in the third. The tails of the two unchanged systems were far worse than before in all three.

| Per node | System | CPU per page, µs | Page p50, ms | Page p99 | Median window | Worst window | Write p50 | Write p99 | Errors |
|---|---|---|---|---|---|---|---|---|---|
| 750 | **This build** | 447, 493, 522 | 1.37, 1.40, 1.42 | 4.9, 5.8, 3.6 | 3.1, 3.2, 3.4 | 13.1, 13.3, 6.1 | 4.0, 4.1, 4.2 | 36, 42, 7.5 | 0 |
| | 0.2.0 | 674, 742, 771 | 0.70, 0.75, 0.77 | 7.2, 10.9, 3.6 | 3.1, 3.3, 3.5 | 35, 193, 5.7 | 1.5, 1.6, 1.6 | 36, 42, 4.3 | 0 |
| | PostgreSQL | 408, 460, 391 | 0.45, 0.48, 0.48 | 4.0, 10.9, 2.0 | 1.6, 1.8, 1.9 | 65, 148, 35 | 6.0, 6.2, 6.1 | 98, 143, 9.3 | 0 |
| 3,000 | **This build** | 335, 343, 312 | 2.4, 2.5, 1.8 | 28, 29, 18 | 22, 24, 17 | 124, 70, 36 | 13.5, 10.6, 6.3 | 130, 128, 92 | 0 |
| | 0.2.0 | 467, 479, 463 | 5.3, 4.6, 1.6 | failed | failed, failed, 1,171 | failed | 23, 17, 6.5 | 860, 586, 174 | 109,657; 73,356; 29,107 |
| | PostgreSQL | 322, 330, 305 | 8.7, 2.8, 0.6 | 5,865; 2,359; 369 | 627, 389, 165 | 6,095; 2,621; 573 | 7,078; 79; 7.7 | 20,710; 10,350; 848 | 0 |

Pages per CPU-second are 1.50 times 0.2.0's and 0.83 times PostgreSQL's at 750, where they were 1.43 and 0.77. At 3,000 they are 1.39 and 0.96 times, where they were 1.41 and 0.95.

## In memory

One client, plain sockets, 50,000 shoppers, on B. **No run of the first two rows kept its windows within 15 ms**, so they do not decide the requirement of 2.6 times PostgreSQL. They suggest a miss, and a loss since 0.2.0 whose cause we have not profiled.

| Pages/s on three nodes | System | Pages per CPU-second | Errors |
|---|---|---|---|
| 38,000, alternating | 7960e03, which lacks the changes above | 11,711; 10,925; 12,111 | 0; 84,809; 0 |
| | PostgreSQL | 6,693; 6,885; 5,760 | 74,473; 84,044; 866,575 |
| 15,000, side by side | With the changes above | 5,725; 6,193; 6,479 | 0 |
| | The same with `InlineSmallCode=1000` as the only limit of the compiler | 6,143; 6,322; 7,640 | 0; 0; 3,238 |
| | 0.2.0 | 7,613; 7,537; 9,025 | 0 |
