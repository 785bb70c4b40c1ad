# The CPU of a page

The goal is 6 times PostgreSQL's pages per CPU-second. PostgreSQL served 5,600 at 30,000 pages/s here, so a page may cost about
30 µs, with its 0.19 writes on three replicas. **We did not get there.** At 70,000 pages/s a page costs 61 µs. The final figures
are in [docs/performance.md](../docs/performance.md).

## Method

`scripts/benchmark` with 3 nodes of 8 GiB on 6 virtual cores of an AMD EPYC, and the load generator on 10 others. Two such
lanes ran side by side on an otherwise idle virtual machine. There were 50,000 shoppers unless stated. No run had a wrong answer.
The variants are in commit fe561c6.

## Where the time goes

From the scheduler's per-thread counters at 70,000 pages/s, in three runs of 30 s with one lane. The split of the event loop
applies the proportions of one sampling profile, taken at 45,000 pages/s on a busier machine.

| Part | µs per page | Our estimate beforehand |
|---|---|---|
| Event loop: socket calls and buffers | 8.5 | 4 |
| Event loop: cache lookup and copying the reply | 10 | 4 |
| Event loop: decoding, routing and confirming the read | 6 | |
| Event loop: writes, on three replicas | 10.5 | 6 for all rows on writes |
| RocksDB batches, and the lookups for exact document counts | 10.1-10.6 | |
| Flushes and compactions, over half of it LZ4 | 7.0-9.6 | |
| Cache misses, and patch targets on followers | 3.1-4.7 | |
| The log | 3.1-3.6 | |
| Collector and compiler | 1.7-2.7 | |

The wrong guess was the write. Its share of a page is about 33 µs, which alone exceeds the whole budget: with free reads we
would still miss. The first roofline, 14 µs, used microbenchmarks with warm CPU caches. Here the first touch of a page's 9 KB
misses them, and the kernel copies it again.

What remains, by estimate: approximate counts would save 4 µs, replicating the effects of a patch instead of the patch 2 µs, and
separating values from keys up to 7 µs, at the price of ten disk reads for a cold page. Together that is about 48 µs. Reaching 30
needs a replica write of about 15 µs instead of 55, which means a storage engine of our own or a third replica that only logs.

## Trade-offs

At 70,000 pages/s, 36 s of warm-up and 15 s measured, in rotation. Each row changes one thing.

| Variant | Pages per CPU-second | Page p99, ms |
|---|---|---|
| **Witness, cache of roots, epoll, paced loop, ZGC** | 16,002; 16,092; 16,424 | 75; 399; 87 |
| Leader lease instead of a witness | 16,293; 16,263; 16,468 | 50; 80; 22 |
| Block cache alone (saturated at 45,000 pages/s) | 7,673; 7,353 | Failed |
| io_uring | 15,547; 16,534; 16,760 | 62; 63; 36 |
| No pacing | 14,032; 15,228; 15,721 | Failed; 124; 36 |
| G1 with a 3 ms goal and huge pages | 16,779; 16,999; 17,206 | 81; 104; 70 |
| Generational Shenandoah and huge pages | 15,703; 15,930; 16,204 | 130; 68; 95 |

- **Leases gain 1%.** We expected 15%. Probes share frames with replication, so the safe read is nearly free. A lease does
  shorten the tail, because a read then waits for one busy loop, not two.
- **The cache of roots doubles the result.** Each root is one array of encoded documents. Packing it cut the lookup from 15% of
  the event loop's samples to 11%. Its end-to-end gain was inside the noise: 8,503 to 9,549 pages per CPU-second against 5,761 to
  10,105 before, in three runs each at 50,000 pages/s with 100,000 shoppers and a cold cache.
- **io_uring equals epoll.** The cost is in copies and TCP, not in entering the kernel.
- **Pacing** sleeps up to 0.4 ms between polls under load, and gains about 6%. At 40,000 pages/s, 0.8 ms gave 13,200 to 13,600
  against 10,800 without pacing, but raised p99 from 4.0 to 7.4 ms.
- **Collectors are within 6%.** The serial one gave 13,089 at 40,000 pages/s, against 11,377 to 11,899 for G1 and Shenandoah (one run
  each). ZGC stays for heaps from 512 MiB on, because its pauses do not grow with the cache fills of a cold workload.
- Reno instead of BBR, Netty's older pooled allocator and huge pages for `malloc` each stayed inside the spread (one run each).
  A second run of the first two collapsed to 8,000 pages/s in both lanes, just before the virtual machine failed.
- **Thread model.** Only one loop per node was built. It is 80% busy at 23,000 pages/s, 30 times a node's share of the
  marketplace's peak, so a large machine should run several nodes.

## The tail

With 12 cores instead of 6, the same 70,000 pages/s had a p99 of 6.7 ms. On 6 cores the loops waited for a core for up to 28% of
a second whenever all three replicas compacted together, which they do because they take the same writes. We lowered the priority
of compactions, doubled the largest memtable and enlarged output buffers in one step, and did not measure these separately; the
figures above include them.

The first version hedged a probe after 4 ms by the clock. A saturated loop took its own delay for that of the witness, and up to 98%
of pages touched three nodes, which added to the load. Counting the loop's own sweeps instead left 5 to 10% at 70,000 pages/s, and
under 0.5% at 40,000.

At 25,000 writes/s on a shared machine, writes stalled for 1.0 to 1.5 s every 13 s, once per checkpoint. Our first guess, the deletion of
log segments, was wrong: recycling 64 instead of 16 changed nothing. The larger memtable now fills just as the checkpoint asks for a flush,
and RocksDB stops writes while two memtables are unflushed. With three, three of the four stalls of a 45 s run were gone, and the slowest
write after the fourth second took 0.4 s. One stall remained, with 3,552 refusals against 155 to 209 before. That run shared the machine with
the simulator, and each variant ran once.
