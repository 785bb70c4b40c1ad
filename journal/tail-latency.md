# The tail of the page

Pages missed their targets at half load, through faults at the full peak rate, and at a giant seller's first split. We had blamed deoptimization for most of it, without a
profile. That was right only for the split. Those figures are in [one-client-figures.md](one-client-figures.md).

## Method

Four records with a common clock, so that each slow page can be attributed:

- every page above 6 ms, every iteration of an event loop above 2.5 ms, every late wake-up and every new log segment (commit ed56f8f);
- each loop's running and waiting time from `/proc/PID/task/TID/schedstat`, and the time stolen by the host, every 10 ms;
- `-Xlog:gc,safepoint,deoptimization=debug`;
- async-profiler's samples with their times, filtered to the slow iterations.

A page is attributed to the kind of event that overlaps most of it, if that covers a quarter. All processes shared one virtual machine with 32 cores. Its host withheld between
0.01 and 12 cores, so runs made one after the other compare badly. Two equal clusters run side by side agreed within 2% in CPU, and comparisons were made that way where two fit.
The profiler adds up to 20% to a loop's CPU. Each figure is from one run.

## Half load

At 50,000 pages/s on three nodes, with the profiler on and a quiet host, 1.6% of the pages took over 6 ms, and none over 19.

| Overlapping event | Share of those pages |
|---|---|
| Iterations of 2.5 to 8 ms on a node | 77% |
| A node's loop woke over 1.5 ms late | 13% |
| The generator sent late, or its I/O thread was busy | 4% |
| None | 6% |

No iteration reached 16 ms. In those above 4 ms, 15% of the samples were ZGC's entry barriers, which patch each compiled method at its first call after a phase change, and 7% were
the controller's survey of a hot arc. The rest was ordinary work: a loop that is 60% busy needs 1.5 ms to recover each lost millisecond, and a page passes through three iterations.

The stalls above 25 ms in other runs were waits for a core. In one, nine nodes used 10.7 of their 14 cores, and yet one loop got 4 ms of every 12 for 320 ms. In another, all three replicas
compacted for 5 s, and the loops waited for as long as they ran. [compaction.md](compaction.md) has an attempt to reduce those bursts.

In the final run of 20 minutes, 35 seconds had a p99 above 15 ms. The worst four were consecutive and had about 900 deoptimizations, which fits the top seller's first split.
In several others two loops each ran and waited equally at the same moment, as on a shared core. The host decides much of the rest:

| Cores withheld by the host in that second | Seconds | Median of their p99, ms | Above 15 ms |
|---|---|---|---|
| Under 0.05 | 639 | 3.7 | 13 |
| Up to 0.5 | 288 | 4.8 | 9 |
| More | 268 | 8.2 | 13 |

**The floor.** Beside that run, three threads in C passed a page and a probe over local sockets, 1,000 times a second on idle cores. In six runs of 2 minutes, their p99 was
0.4 to 6.7 ms and their p99.9 0.6 to 17 ms, rising with the withheld time.
Pacing alone puts our median at 1.9 ms, and [without it](page-path.md#the-second-design) the loops are 80% busy. So 2 ms at half of the paced capacity would need a page at a fraction of today's cost.

| Tried | Result |
|---|---|
| `SCHED_IDLE` for RocksDB, the store, C2 and ZGC | p99 6.9 and p99.9 14.3 ms, against 6.0 and 14.4 beside it |
| A scheduler slice of 0.3 ms for the loop and the log | 5.0 and 8.5 ms, against 5.2 and 9.3 beside it |
| Nice 10 to 19 for those background threads, writes only | The loops still waited for 0.23 cores, against 0.22 |
| Two cores of its own for each node | The loops waited for 0.14 cores, against 0.05 beside it |
| Keeping the virtual cores from halting, to test for cold caches | The loops' CPU fell by 4% |
| G1 with a 2 ms goal and huge pages | 22,177 pages per CPU-second and p99 35 ms, against 22,914 and 11 |
| Generational Shenandoah and huge pages | 19,776 and 38 ms, on a more contended host |

## Faults at 180,000 pages/s

**In the two runs that we traced, the failed pages came from the load generator**, which takes as much CPU as all nine nodes: 10 cores each.

1. It allocates gigabytes per second, and its heap was 4 GiB. After one slow collection its backlog made the next one slower. It then had 667 allocation stalls, which stopped it for up to 480 ms, while the
   nodes' loops were 44% busy. Its heap is now 16 GiB.
2. Then one of its nine I/O threads stayed at 99% for 7 s after a fault, and refused calls while the mean was 82%. That was a defect of the client, which had tied each leader
   to one thread. A call now avoids a thread whose queue is 2 ms old.

What remains is headroom. Without a fault, the nodes' loops run or wait for a core 85% of the time, and the client's 75%. A lost node adds an eighth to each, as cache misses.
At 140,000 pages/s, 89% of the pages above 15 ms overlapped a long iteration, and the profile of those iterations was that of any other: sockets, copies and lookups.
In a 500 ms stall during a restart, 1 of 67 samples was interpreted. So deoptimization costs little on the loop itself; its compilations compete for the cores.
Lower priorities for background threads, with or without two cores for each node, left 0.9 to 1.0 million failed calls per run before the second fix, as did no change.
After both fixes the client no longer refused calls for its own threads, but saturated nodes did, in two runs on contended hosts. We conclude that this rate needs more than one such machine.

**Pages of a root with a write in flight** wait for the election when its leader pauses, and make the p99.9. Two followers that both hold an entry of the current term could
infer that it is committed, and answer. We did not build that, because it breaks the leader's reads: the leader may not have the acknowledgements yet, and would then answer a later read
without the write. Its witness would have to report the inference, and a client that probes the witness itself has no field for that. Instead a peer is now suspected after 400 ms, not 600,
with heartbeats every 100 ms. At 60,000 pages/s the longest write fell from 872 and 946 ms to 565.

**A node's return** is now the worst moment at lower rates: up to 189 ms, 5 to 10 s after its restart. That is when it gets its leaderships back, all at once, and presumably serves them with code that is
not compiled yet. Returning them over a longer time is untried.

## The first split of a giant seller

Twelve nodes on 20 cores, a minute after their start. The seller has 30 pages a second, so four slow pages put a window over budget.

| When | Longest page | Profile of the long iterations |
|---|---|---|
| The split | 281 ms | 38% is the first cross-arc read, which loads classes and links lambdas on the loop. |
| 2 to 5 s later, as the pieces move | 265 ms | Compiler threads and other new threads took 10 cores, and the loops waited for a core longer than they ran. 21% was loading the write results of snapshots, one at a time. |
| The next 45 s | 26 ms | No iteration reached 16 ms. 15 of about 1,350 pages exceeded the budget; each waits twice for the slowest of eight nodes. |

Results are now loaded in bulk, as each snapshot begins. Then four runs in a row, **while the host's contention fell, so they overstate the gains**:

| Variant, cumulative | Cores withheld | Seller's pages above 15 ms | Longest, ms |
|---|---|---|---|
| Up to 12 compiler threads per node | 1.3 | 181 | 1,080 |
| **Two compiler threads** | 0.3 | 119 | 317 |
| Lower priorities for background threads | 0 | 71 | 210 |
| A class archive recorded in such a run | 0 | 40 | 146 |

Even the last row is ten times the budget. It would also need a training run for each installation, so we kept only the second. A node runs the code of a split for the first time
at its first split; `split` ahead of the peak moves that moment.

## Writes

At 35,000 writes/s on three nodes, each started a log segment twice a second, which takes four syncs and up to 35 ms. Deleting old segments stopped the log for up to 143 ms.
Segments now have 64 MiB instead of 16, and another thread deletes them.

| Writes above 10 ms in 42 s, by overlapping event | Before | After |
|---|---|---|
| Starting or deleting segments | 4,334 | 622 |
| Long iterations and late wake-ups | 42,312 | 37,039 |
| None; slow syncs were not recorded | 5,150 | 17,445 |

The second run also has the uncompressed levels, which probably explains its last row; the first had lower priorities. **The p99 did not improve**: 24 and 28 ms, the second with the profiler.
The three nodes use four of their six cores, in bursts, and their loops wait for 0.2 of them. A sync of 32 KiB takes 0.3 ms and 137 µs of CPU. With `O_DIRECT` and `O_DSYNC` it took 115 µs, which is 0.4 µs per page.
