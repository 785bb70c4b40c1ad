# The event loop with many clients

[page-path.md](page-path.md) tuned the loop for one client at 30,000 pages/s per node. A fleet has 750 per node, from a hundred clients, over TLS.
There the loop's pacing never started, since it needed 8,000 frames/s, and each packet woke the thread: three wake-ups per page over the three nodes.

## Method

Three nodes of `--memory 1024m` and the load generator on one virtual machine of 8 cores, TLS, 100 clients, 300,000 shoppers in the page cache. Times are from the
scheduler's counters per thread, in µs per page over all nodes, for 30 to 60 s after 80 to 90 s of warm-up. Each row is one run. The four machines differ by a factor of 1.5,
so only rows of one machine compare. Totals leave out compactions, which a short run either contains or not.

| Machine | Pages/s per node | Variant | Total | Loop | Log | Median page, ms | Median write, ms |
|---|---|---|---|---|---|---|---|
| A | 750 | 0.2.0 | 870 | 508 | 123 | 0.8 | 1.7 |
| A | 750 | Pooled buffers, no trimming | 813 | 460 | 125 | 0.8 | 1.6 |
| A | 750 | Also polls of 1 ms and syncs of 1.5 ms | 587 | 301 | 95 | 1.4 | 3.6 |
| B | 750 | 0.2.0 | 588 | 332 | 78 | 0.5 | 1.1 |
| B | 750 | Pooled buffers, no trimming | 533 | 299 | 79 | 0.5 | 1.1 |
| B | 750 | **Also polls of 1 ms and syncs of 2.5 ms** | 459 | 236 | 59 | 1.3 | 3.5 |
| C | 750 | 0.2.0 | 914 | 542 | 131 | 0.9 | 1.8 |
| C | 750 | Pooled buffers and polls of 1 ms | 743 | 402 | 122 | 1.5 | 3.7 |
| C | 750 | Also syncs of 3 ms | 670 | 376 | 93 | 1.5 | 4.6 |
| D | 3,000 | 0.2.0 | 366 | 203 | 29 | 5.0 | 7.9 |
| D | 3,000 | Pooled buffers and polls of 1 ms | 308 | 175 | 30 | 1.7 | 4.9 |
| D | 3,000 | Also syncs of 3 ms | 285 | 165 | 22 | 1.7 | 5.4 |

- **Buffers gain 7 to 9%.** Netty pools nothing in a heap of 512 MiB, so each reply allocated and zeroed 32 KiB. The first buffer is now 16 KiB, the allocator's largest size class.
- **Polls gain 10 to 25%**, and add 0.6 to 0.8 ms to the median page. A write passes four polls, so they add 2 ms to it.
- **Syncs gain up to 10%.** An interval of 4 ms took the median write from 1.9 to 5.5 ms, beyond the 3 ms that batching may add. 2.5 ms stays within that.
  The writer waits after a sync instead of before the next, so that the loop need not wake it.

## When to batch

A rule by rate cannot tell 100 independent clients from one that waits for each answer: both send a few thousand frames per second, and a delay of 1 ms makes the second five times slower.
`ClientConcurrency` counts the connections that sent a frame in the last 100 ms instead. The intervals start at 8 of them and are full at 32.

## What did not help

| Tried | Result |
|---|---|
| Generational Shenandoah with huge pages, beside ZGC on one machine | The loop took 251 µs against 261, and the collector 58 against 21. |
| G1 with huge pages and a goal of 5 ms, likewise | The loop took 382 against 411, and the total 759 against 795. That does not pay for [its pauses](garbage-collector.md). |
| Huge pages for compiled code and `malloc` | The loop took 165 against 165, and 408 against 376. ZGC's heap gets none unless the kernel allows them for shared memory. |

We expected cold caches and page tables to dominate a loop that runs for 100 µs at a time, and huge pages to gain 10% or more. They do not.

## What remains

In a sampling profile at 3,000 pages/s per node, `send` takes about 30% of the loop. Half of that wakes the receiving client's thread, which is an interrupt between virtual cores. TLS takes 11%,
sleeping 7% and the codec 10%. Nothing else exceeds 5%.

## The gateway

A request crossed from the HTTP loop to the client's loop and back. They now share their loops, so one thread serves it. On a busy machine a page took 108 and 121 µs in the gateway before, and 118 and 94 after.
That is within the noise, and **the target of 40 µs is missed**. [gateway-cpu.md](gateway-cpu.md) has the profile and the later attempts.
