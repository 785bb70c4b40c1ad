# The CPU of a page

The goal is 6 times PostgreSQL's pages per CPU-second. PostgreSQL's best is 7,000 here, so a page may cost 24 µs, with its 0.19 writes
on three replicas. **We did not get there.** The first design took 61 µs, and the [second](#the-second-design) takes 33. The final figures
are in [docs/performance.md](../docs/performance.md).

## Method

`scripts/benchmark` with 3 nodes of 8 GiB on 6 virtual cores of an AMD EPYC, and the load generator on 10 others. Two such
lanes ran side by side on an otherwise idle virtual machine. There were 50,000 shoppers unless stated. No run had a wrong answer.
The variants are in commit fe561c6.

## Where the time went in the first design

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

## The second design

We had estimated that anything below 48 µs needed a storage engine of our own. That was wrong: much of the storage cost came from how we fed RocksDB.

| Finding in the profile | Change |
|---|---|
| A batch was cut every 50 ms, and by each cache miss on a root that it changed. Each wrote 3 or 4 keys per arc, and every insert into the skip list missed the processor's cache. | Batches of up to 1 s. Reads see unwritten changes through `OverlayView`. |
| The lookups for exact counts took 8% of the CPU. | `SizeCache`, and one seek for a run of appended keys. |
| Followers read the target of each patch from RocksDB, and the arc's reads waited for that. | `WriteResolver`: the leader logs the result. Its reads wait only for entries of their own root. |
| A search and ten backward copies in a cached root waited for memory one miss at a time. | One loop loads its cache lines first, and another the table entries of a whole round. |
| The kernel copied replies that had already left the processor's cache. | Replies are sent once 96 KiB of buffers are full. |
| A probe and its answer each waited for a whole iteration of page copies. | Peers are flushed before pages are served. |

Single runs of 25 s after 24 s of warm-up, alone on the machine, in order of time. The first two measured 40 s on a contended host. The last three contained no compaction,
which raises their figures by about 10%.

| Step | Pages/s | Per CPU-second | p99, ms |
|---|---|---|---|
| The first four changes, without the loop over a round | 90,000 | 25,187 | 154 |
| Pacing of 1.5 ms instead of 0.4 | 90,000 | 25,712 | 5% refused |
| A pipelined read window, early replies, 1.2 ms | 100,000 | 29,428 | 54 |
| The same, heap allocated at the start | 70,000 | 27,174 | 9.4 |
| The same | 130,000 | | 17% refused |
| Peers flushed first, heap on demand | 90,000 | 30,267 | 78 |
| **The same, heap allocated at the start** | 90,000 | 32,633 | 8.8 |
| The same, pacing of 2 ms | 90,000 | 34,279 | 11.4 |

- **The refusals at 70% load were ours.** Once requests queued, a node started all 512 permitted reads in one round, and idled until a witness in
  an equally long iteration answered. The queue then never drained. Now 2,048 may be active, and each poll starts 256.
- **The stalls 35 s after the start were the heap.** It grew from 64 MiB, and the loop took the page faults. Without a preallocated heap 7 of 25 seconds had a p99
  of 29 to 193 ms; with one, none exceeded 13. It costs about a second per GiB at the start.
- **Thread model.** Two shared-nothing loops per replica's cores, as six nodes of 4 GiB, served 110,000 pages/s at 22,630 per CPU-second and a p99 of 24 ms. They use more of
  the cores, but each has five peers and smaller batches. One loop per node stays.
- Without pacing, 40,000 pages/s gave 11,110 per CPU-second and a p99 of 8.4 ms. Single seconds had 1 to 18 ms.
- Not kept: an uncompressed level 0 cut flushes from 1.0 to 0.4 µs per page, but doubles that level's size. Netty without accessibility checks showed no gain.
- In the write-only mix, reader threads took 0.66 of 3.8 cores for patch targets, because no page had cached them. The leader now loads the target before it logs the patch.
  We expected 11,900 writes per CPU-second instead of 9,262, and measured 8,974 to 10,380, though on a larger store.

### Each change alone

Commit 9f27d96 has a switch for each. One run of 20 s per row, in this order, at 70,000 pages/s beside another cluster.

| Disabled | Pages per CPU-second | p99, ms |
|---|---|---|
| Nothing | 25,333 | 9.7 |
| Pacing above 0.4 ms | 21,172 | 29 |
| Batches above 50 ms (the overlay stays) | 23,420 | 6.5 |
| Size cache and seek | 24,655 | 12 |
| Resolving patches on the leader | 22,545 | 8.8 |
| Both prefetch loops | 27,605 | 7.3 |
| Early replies | 27,995 | 8.5 |
| Flushing peers first | 29,120 | 9.8 |
| Compression of level 0 | 25,872 | 9.8 |
| Nothing | 27,625 | 7.7 |

The two unchanged runs differ by 9%. Against their mean, pacing gains 25%, the resolver 17% and large batches 13%; the size cache's 7% is inside that spread.
The prefetch loops and early replies shrank their rows of the profile, but **show no gain here**, and neither does flushing peers first at this load. Its
evidence is only the step from a p99 of 25 ms or more at 100,000 pages/s to 8.8 ms at 90,000. We then ran each beside an unchanged cluster, which cancels the host's noise, once for 25 s at 70,000 pages/s on a contended host.
Without the prefetch loops the event loops took 2.28 cores against 2.18. Without early replies and flushing peers first, the median page took 6.4 ms against 3.8, and the p99 34 against 18. All three stay.

Five smaller changes were made from the profile and never measured alone: read quorums as bit sets (0.8% of the samples before), `Position.compareTo` by words instead of
`Arrays.compareUnsigned` (2.7%), decoding from a `ByteBuffer` (1.8%), hash chains in `ResultRing` (1.7%), and skipping the choice of seats when all are live (0.5%).

## What stands in the way

Per-thread CPU at 100,000 pages/s, in a run of 31.4 µs per page. The loop is split by a sampling profile of its busiest node in the same run.

| Part | µs per page | Estimated floor of this design |
|---|---|---|
| Sockets and wake-ups: 9 KB through loopback TCP, with the receiver's half of the stack | 6.7 | 6 |
| Cache lookup and copying the reply | 4.7 | 2.5 |
| Decoding, routing and confirming | 2.6 | 1.5 |
| Validating JSON with Jackson | 1.6 | 0.5 |
| Replicating and applying, on three replicas | 3.8 | 3 |
| Log syncs | 2.2 | 1.5 |
| RocksDB batches and size lookups | 3.1 | 2 |
| Flushes and compactions | 5.1 | 4.5 |
| Collector, compiler, readers | 1.6 | 1 |
| **Sum** | **31.4** | **22.5** |

The floor is the goal, and the profile is flat: its top entries are the kernel's copy (6.3% of the loop), our copy (4.5%) and the prefetch (4.3%). Closing the gap
would take every row at once, including a JSON validator of our own beside Jackson and replies sent from off-heap memory without a copy. The only large row left is
compaction, which grows with the data, and whose cure is to store it uncompressed.

The busiest loop, which leads the top seller, limits three nodes to about 100,000 pages/s, while three of the six cores idle.

[tail-latency.md](tail-latency.md) has the profiles of the tail, at half load and through faults, and [compaction.md](compaction.md) why storing less compressed was reverted.

**A write** costs 108 µs against a goal of 101. In the write-only mix the loops took 53 µs, readers 19, batches and lookups 15, flushes and compactions 13 and the log 7, before
the last change above. Its median is 3 to 4 ms: up to 2 ms of group commit, a sync and three polls. In that run 7 of 20 seconds had a p99 of 10 to 20 ms, with all three
replicas flushing to one disk.

## The cost of the bounds on memory, disk and damage

Three alternating runs at 60,000 pages/s gave 26,645, 25,621 and 23,975 pages per CPU-second for 95c767b, and 23,805, 24,083 and 22,091 for 2039906.
CPU time and page faults per thread, and the list of table files over time, showed two causes.

- **The checkpoint interval counted padding and parity.** A sync of a few small writes ends in a half-empty block. A flush therefore wrote 75 to 84 MB instead of 95 to 108,
  and compactions came sooner. The interval is again 256 MiB of records, and written bytes may be half as much again. That raises the log's worst case on a large disk by the same factor.
- **glibc mapped every block above 128 KiB**, so each memtable block and each compilation faulted its memory in again. From 4g the threshold is 2 MiB, and an arena keeps up to 32 MiB at its top.

Each row is one run of 60 s at 25,000 pages/s, with both builds on the same eight cores at once, on a machine with a load average of about 40. Times are for three nodes.

| Change | Pages per CPU-second, without and with it | Evidence |
|---|---|---|
| The allocator's thresholds | 10,213; 10,295 | Page faults of the store's threads fell from 183,000 to 1,400. They and the compilers took 14.2 s instead of 16.1; compactions took 2.7 s more. |
| The interval in record bytes | 9,772; 10,207 | Flushes took 2.2 s instead of 3.4. Compactions of 5.3 s moved beyond the end of the run, so the lasting gain is smaller. |
| No list of node ids in each tick of a leader | Included in the previous row | 0.7% of the Java samples before |

**A loss of 2 to 5% remains.** Both builds ran at once on an otherwise idle machine, each on six cores, at 60,000 pages/s for 50 s, with no wrong answer:

| | 95c767b | 3c29a36 |
|---|---|---|
| Pages per CPU-second | 23,297; 24,925; 23,303 | 22,286; 23,661; 22,927 |
| Event loops, user time in s | 54.3; 54.6; 57.7 | 58.0; 57.9; 60.4 |
| The store's writer and lookups, s | 10.6; 11.2; 11.5 | 12.9; 12.9; 13.2 |
| The log, s | 11.2; 11.4; 12.0 | 11.8; 12.0; 12.5 |

One noisy profile of the loops points at encoding, which grew from 12% of the Java samples to 14%. We did not find the cause in the store. The daily verification of files, which starts after 60 s, takes 0.3%.

Wrong guesses and failures:

- Full compactions never ran. A hit in the cache of roots costs what it did, and the disk monitor takes under 0.1%.
- Huge pages for compiled code and `malloc` (`-XX:+UseTransparentHugePages`, `glibc.malloc.hugetlb=1`) gave 10,231 pages per CPU-second against 10,015, and 10,404 for 95c767b, in one run.
  Three other trials saturated their machines and prove nothing. They are not enabled, because their resident memory under worst-case requests is unmeasured.
- In both builds, some runs on a busy machine compact a whole store with only one or two files in level 0, for 2 to 3 s per node. We suspect `SpaceReclaimer`, and did not find the rule.

Three more alternating runs at 60,000 pages/s gave 24,109, 22,138 and 22,890 for 95c767b, and 18,699, 22,001 and 22,229 for 6d7c764: a median loss of 3.9%. Page p99 was 7.7, 6.6 and 6.5 ms
against 16.6, 7.5 and 8.2. The host withheld the most time in the worst run.
