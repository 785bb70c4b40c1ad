# Where the time goes

## The question for separate machines

Three nodes on one machine show a node's own limit, its event loop. They cannot show where a page's time goes on the customer's 240 nodes, where each
node is lightly loaded, talks to hundreds of clients, and shares no kernel with them. The fleet last ran before 0.2.0, and without any record of what its machines did.

At 240 nodes, 43 million roots and 180,000 pages/s on 0.3.1: how far is each phase from the hardware's limit, what do the machines do meanwhile, and why are the slowest
pages and machines slow? The answer decides whether the next work is on a node's CPU time, on its tail, or on the coordination between nodes.

## 240 nodes on 0.3.1

One run, with the nodes of 5287bea9. 120 virtual machines with 4 cores held two nodes of `--memory 4g` each, in four zones. 60 more generated load, with 4 cores each and 8 for the top seller.
All were AMD EPYC on shared hosts, with user-space tunnels between them, and TLS was on. The numbers of nodes, roots (43 million), documents (585 million) and requests are the customer's.
**Documents were cut to about 100 bytes** to fit the disks, so the data (283 GB over all replicas) was in the page cache. `bench sample` ran on every machine, and `bench floor` on every generator.

Times are those by which half, 90% and all of the machines had finished; for requests, the median, the 99th percentile and the maximum of 60 s at the full rate.
The use of a storage machine's 4 cores is the mean over the machines, during the first 150 s of the load and during those 60 s.

| Phase | Half | 90%, or p99 | Last | Limit | How the limit was counted | Nodes computing | Tunnels and the rest | On disk | Withheld by the host | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start the nodes | 11.9 s | 14.0 s | 34.0 s | 2.5 s | The same start with a quarter of the heap, on a local machine | Not sampled | | | | | Slower machines: the last two later lost 2.1 and 2.8 cores to their hosts. |
| `cluster init` | | | 16.9 s | Under 1 s | A few commits and TLS handshakes at the floor's p99 | Not sampled apart | | | | | One command; it waits for the last node. |
| Load | 218 s | 237 s | 324 s | 36 s | 2.4 GB per machine, at the 65 MB/s at which such machines' network saturated earlier | 47% | 23% | 2% | 12% | 16% | Slower machines: the last generator lost 1.8 cores to its host (correlation over all 0.64). The second last had a slower processor, by its CPU time for equal work. The third had the top seller's 5 million orders. |
| Shopper's page, 176,000/s | 8.2 ms | 151 ms | 918 ms | 3.9 and 74 ms | The quorum floor of the same windows: UDP echoes from two of three owners | 21% | 23% | 4% | 16% | 36% | Slower machines, above all the generators; see below. |
| The same, on the 30 generators whose hosts withheld least | 6.0 ms | 42 ms | 485 ms | 3.1 and 20 ms | The same | | | | | | |
| Write, 24,500/s | 15.7 ms | 168 ms | 1,466 ms | 8 ms at the median | Two such round trips, and a sync of 0.2 ms | | | | | | The same, and a wrong first owner |
| Top seller's write, 10,500/s | 75 ms | 287 ms | 522 ms | 12 ms at the median | Its generator's floor of 7.6 ms, and one more round trip | | | | | | Waiting inside the leader |
| Top seller's page, 1,075/s | 101 ms | 377 ms | 1,335 ms | 15 ms at the median | Two round trips at that floor | | | | | | Waiting for the slowest of four partitions' leaders |
| CPU time of all nodes per page | 570 µs | | | About 55 µs | Two socket exchanges of 15 µs, 8 µs for the cache and its misses, and five exchanges for each of 0.19 writes | | | | | | |

**The budget of 15 ms was missed in every window, and so it was by the bare echo.** No generator reported a wrong answer; the logs of eleven were collected before their last seconds, and nothing was read back.
No request failed in those 60 s. During the warm-up 16 pages of one generator got `UNAVAILABLE`; it was the slow one of the load, and nodes logged 247 handshakes that took over 5 s.

### What the machines did

| Threads of a machine's two nodes | Load: cores used | Waiting for a core | Traffic: cores used | Waiting for a core | Wake-ups per second |
|---|---|---|---|---|---|
| Event loops | 0.63 | 0.82 | 0.50 | 0.33 | 2,740 |
| Readers of the store | | | 0.11 | 0.11 | 640 |
| Log | 0.09 | 0.24 | 0.09 | 0.16 | 1,600 |
| Writes to RocksDB | 0.30 | 0.58 | 0.02 | 0.01 | |
| Flushes and compactions | 0.35 | 0.61 | 0.04 | 0.02 | 110 |
| Dictionary training | 0.16 | 0.12 | | | |
| Compiler | 0.14 | 0.21 | 0.02 | 0.01 | 50 |

- **Pages wait for machines, not for nodes.** Inside a node a read took 1.1 ms on average, and 80% under 0.5 ms. A generator's p99 was 27 ms at the 10th percentile of the generators, 32 at the median and 153 at the 90th, and it follows
  the cores that its host withheld (correlation 0.72). The worst lost over half of them, and their median page took 47 to 65 ms. No choice of owners helps a stalled client.
- **A page takes twice the floor at the median and at p99, in both groups.** It has more steps at which a host can stall it: the generator's sender and I/O thread, and the node's loop, all at normal priority, where the echo has a high one. The tunnels
  get the same traffic from both. The floor's p99 rose from 14 to 74 ms as the traffic started, so our own packets and wake-ups cause most of the floor too.
- **CPU time is ten times its limit, and goes to wake-ups.** A node serves 750 pages/s to 60 clients, so nothing batches: a loop runs 180 µs per wake-up, and waits 120 µs for a core before it. Peers exchanged 150,000 frames per second for 35,000 writes, and
  a machine's disk took 1,420 writes per second for 940 applied ones.
- **A quarter of the write attempts went to a node that did not lead**: 12,500 of 46,900 per second got `NOT_OWNER`. A client sends its first attempt to another owner whenever the leader looks slower, and here 86 of 240 nodes called themselves slow
  for over a tenth of the time, and leaderships changed 57 times per second. The top seller's stripes had half of these refusals.
- **The top seller's writes wait inside their leaders.** On the two leaders that were never slow, a write took 69 ms on average, against 8 on the median ordinary node, while the two loops of each machine used under two thirds of a core. Those partitions pause their commits for each of the seller's pages, for a round trip
  that is long here. That cause is inferred; the pauses were not timed.
- **The load is bound by CPU**, and a third of what the nodes used is not the write path: compactions, dictionaries and the compiler.

### What follows

1. Fewer wake-ups and packets per request matter more to the fleet than a faster page: they are the CPU time, and on such hosts the tail too.
2. Commit pauses do not survive a slow network. Checkouts add a hot counter to the paused partitions, so measure them with delay first.
3. Detouring writes around a leader that looks slow costs more than it saves when many nodes look slow in turn.
4. A run that is to say anything about 15 ms needs more spare cores than this one. An earlier run with 6 cores per storage machine and twice the generators had a p99 of 17 ms for one bare round trip. Choosing 4 cores to save machine time was a mistake for latency, though not for this table.
5. One node's own limit, a single event loop, does not show at 750 pages/s. It does at the customer's peak on 24 nodes.

## Three nodes, before and after the I/O threads

`scripts/benchmark-production arcstore --server-cpus 0-11 --client-cpus 12-31`, with `--io-threads 12`, on one virtual machine of 32 AMD EPYC cores: TLS, 100 clients, and five times as much data as memory.
5287bea9 and f36722e2 alternated three times. Each rate was measured for only 30 s, after 60 s of warm-up at 3,000 and a ramp of 6 to 14 s. No answer was wrong.
**The host withheld up to 17 cores during the first two runs of 0.3.1**, so only its third compares; the others are in parentheses. PostgreSQL was not run.

| Pages/s per node | Build | CPU per page, µs | Page median, ms | p99 of the worst window, ms | Median cart put, ms | Errors |
|---|---|---|---|---|---|---|
| 750 | 0.3.1 | (596, 675), 451 | (1.6, 3.9), 1.4 | (4.4, 140), 3.3 | (4.7, 9.2), 4.1 | 0 |
| | Threads | 560, 590, 489 | 1.4, 1.4, 1.4 | 4.2, 4.1, 3.8 | 5.2, 5.3, 5.2 | 0 |
| 3,000 | 0.3.1 | (430, 402), 312 | (2.0, 43), 1.6 | (19, 387), 6.1 | (6.2, 80), 5.2 | 0 |
| | Threads | 360, 347, 348 | 2.4, 2.6, 2.5 | 6.5, 6.1, 6.9 | 8.1, 8.4, 8.4 | 0 |
| 8,000 | 0.3.1 | (359, 415), 233 | (138, failed), 5.0 | (failed twice), 52 | (215, 1,311), 11 | (130,825, 438,093), 0 |
| | Threads | 295, 292, 296 | 2.7, 2.7, 2.8 | 28, 11, 31 | 9.2, 9.3, 9.4 | 0 |
| 12,000 | 0.3.1 | (354, 558), 349 | Served (6,360, 3,008), 8,611 per second | Failed | | (595,144, 871,518), 346,607 |
| | Threads | 326, 328, 333 | 18, 22, 81; served 11,778, 11,748, 11,536 | Failed | 53, 91, 153 | 29,353, 31,368, 49,193 |

Cores used by the three nodes, in the third run of 0.3.1 and the second with threads, which the host disturbed least:

| Threads | 0.3.1 at 3,000 | Threads at 3,000 | 0.3.1 at 12,000 | Threads at 12,000 | Waiting for a core there |
|---|---|---|---|---|---|
| Event loops | 1.49 | 0.59 | 2.57 | 1.11 | 1.39 |
| I/O threads | | 1.18 | | 3.42 | 4.37 |
| Readers of the store | 0.55 | 0.68 | 4.22 | 4.35 | 18.99 |
| Collector | | | 0.99 | 1.47 | 2.57 |
| Log and writes to RocksDB | 0.27 | 0.23 | 0.26 | 0.32 | 0.91 |
| Compactions | 0.32 | 0.21 | 0.50 | 0.41 | 1.19 |
| Disk reads per second | 2,145 | 2,070 | 12,513 | 12,341 | |

- **The loop is no longer the limit; the cores are.** At 12,000 the nodes use 11.6 of their 12, and the loops a third of one each. The disk was busy for 72% of the time, with 0.19 ms per read.
- **The threads cost CPU time**: 8 to 31% more per page at 750, 11 to 15% at 3,000 and 26% at 8,000 than the one undisturbed run of 0.3.1, although writes are batched for longer. The median page at 3,000 is 0.9 ms slower.
  At 750 the difference is within the spread of the runs, and needs more of them.
- **Misses are what stands in the way.** The readers take 38% of the CPU time at 12,000, or 120 µs per page against 76 at 3,000, and the garbage of a miss drives the collector. Disk reads per page rise from 0.23 to 0.34, so the memory limit squeezes the page cache under load.
  12,000 pages/s on 4 cores allow 333 µs per page with no slack at all, so a page must fall to about 200 first.
- **The load generator takes 290 µs per page**, 10 of its 20 cores at 12,000, and its sends were 31 to 51 ms late at p99. It cannot measure that rate's tail yet.
