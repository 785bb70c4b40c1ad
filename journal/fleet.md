# The fleet at 240, 260 and 1,000 nodes

Until these runs, nothing had run on more than a handful of machines, and every timeout had been tuned on loopback. The scenario and its current
results are in docs/fleet.md. This entry has the runs that went wrong and what they changed. No run was repeated, and runs differ in machine layout as well
as code, so a gain is attributed to one change only where a counter supports it.

## Measuring

Percentiles of 40 generators cannot be averaged, so each appends its histograms, aligned to the wall clock, and `bench merge` adds them.
Two of our own instruments disturbed what they measured:

- Every generator asked every node for its status every 5 s. With 40 generators that would be 9,600 answers of 60 replicas each; shards no longer ask.
- The first `bench epochs` fetched each delta from each node, through one machine. It reported spreads of 4 to 10 s, and made a concurrent `drain` list
  hundreds of live nodes as unreachable. It now asks for an empty delta.

## 260 processes on one machine: failed

On 12 cores shared with other work, `cluster init` timed out. Three sampled nodes had received 3.5 s of CPU in 210 s, and 3,200 TLS
handshakes exceeded their 5 s. We did not pursue it: 240 nodes on separate machines initialized in 10 s.

## Run 1: 48 machines of 8 cores with five nodes each, 10 generators

The full rate was served, at a page p50 of 17.5 ms and a p99 of 49 ms. A bare TCP handshake took 3 to 8 ms at the median and 10 to 25 ms at p99, with the
tunnel threads 60 to 90% busy. The event loops were a third busy. A slow network was not what we wanted to measure, but it exposed five defects.

| Symptom | Cause | Change | Run 2 |
|---|---|---|---|
| 24% of pages touched a third node. | The server hedged a probe after a fixed 6 ms, without a budget. | `ProbeHedgePolicy`: one early hedge per 400 rounds; beyond that only at six mean round trips. | 0.38%, with round trips half as long |
| 57 writes ended `OUTCOME_UNKNOWN` with no fault, and 223 when growth moved 440 leaderships. | With 4,800 arcs a client often has no floor index for an arc. When the first attempt waited for a connection, the second got `STALE_FLOOR`, which ended the call. | The call waits up to 2 s for the pending attempt, whose answer settles it. | 0 of 17.9 million |
| The top seller's page took 205 ms (p99 471), but 75 ms while a drain stopped its writes. | 10,500 validation conflicts. Piece reads could be hedged to followers, which cannot hold commits, and the client sent 16% of the pages to a second and third coordinator. | Piece reads go to the leader, and a follower's answer names it. The client judges a cross-arc read by the latency of such reads. The first phase skips its probe, since validation confirms it. | 52 ms (p99 107), with round trips half as long |
| 40 s after a partition had healed, resume called live nodes unreachable. | The controller's idle connections had been closed by the other side, and the first call found out. | A call that fails quickly is repeated. | Accepted 4 s after a heal |
| Loading the top seller failed after 3 million orders. | Batches that span stripes fell to a few a second. | Group commit of cross-arc writes, made independently. | 5 million orders in 45 s |

Our first fix for the floor index waited for the pending attempt without a limit. The simulator rejected it (seed 121): behind a silent node the write used up its whole
timeout, logging a refusal five times a second.

Growth moved at least 8.2% of the bytes here, but overlapped a paused node, a power loss and a zone partition, which repeat copies. The recorded history of 154,839 operations passed.

## Run 2: 120 machines of 4 cores with two nodes each, 40 generators

We expected that 2.5 times fewer packets per machine would bring p99 near 15 ms. The median halved to 9 ms, but even the best generator saw a p99 of 23 ms:
a handshake still had a p99 of about 10 ms, and a page is two round trips and four wake-ups on hosts that withhold CPU. A third replica cannot
be asked more often without breaking the limit of two nodes. Giving each generator one I/O thread was a mistake: it ran 50% busy, five generators fell seconds behind at the start, and one
whose host withheld 40% never kept up.

Migration ran at 7.5 MB/s per new node, although the throttle's floor is 16 MiB/s. A chunk held 4 ms of the rate and only one is in flight, so any longer round trip
lowered the rate. A chunk now covers two round trips; run 3 reached 15.7 MB/s, though with larger documents.

## 1,000 nodes: 125 machines of 4 cores with eight nodes each

Starting and initializing took 73 s. The controller and the planner needed no change.

- **`drain` and `status` called live nodes unreachable.** One thread opened 1,000 TLS connections at once, and the timeouts of all ran meanwhile. The first drain took 11.3 s
  and listed 11 healthy nodes. With at most 128 calls at a time, three drains listed none.
- **The drain command still takes 6.4 to 6.9 s**, of which the 14 epochs of the fences take 1 s and `status` alone would take 3.8 s. Those runs also opened the connections
  while the fences committed. There is too little time to overlap, so that was removed. The report should come from the controller, which already has a connection to every node.
- **A client's ping scanned all 20,000 arcs**, because it is a request for the changes since the current epoch. That case now returns at once. The gain was not measured.
- **An idle node uses 2.5 to 3.5% of a core.** A profile of the event loop in a cluster of 32 was flat: wake-ups and system calls, and no Java method above 1%. ZGC's director thread alone takes 0.5%;
  with G1 the total fell from 2.1-2.7% to 1.9%. Under 1% would need several times fewer heartbeats, and so a slower failover. We left it.
- **Throughput per node** depends on the definition. At an equal offered rate a page costs 13% more CPU than on 24 nodes. The closed-loop load reached only 36% per node: the three
  machines of the small cluster were healthy, while a few of the 125 were starved enough to miss heartbeats, which moved 10,000 leaderships. We did not separate that from the effect of twice as many peers
  and 40 times as many client connections on batching.

## Run 3: 240 to 260 nodes with full-size documents

Pages eight times larger changed little: 0.48 cores per node against 0.45, and the same median. The cost is per packet, not per byte.

Three things remain unexplained or unfixed:

- In runs 2 and 3 the top seller stalled for 1.5 and 3.9 s, 10 to 20 s after its appends were first striped, and requests were refused with `OVERLOADED`. Other requests were refused in the same
  window, and that was also the first window at the full rate, so its generator may be the cause as well as its nodes. We have no profile of either.
- In both runs many generators fell behind for 20 to 30 s, about 45 s after they started, while the nodes' CPU stayed level. We suspect their compilers or the growth of their heaps from 2 to 4 GB; use a fixed heap.
- The drain again listed live nodes as unconfirmed, nine of 260, in spite of the limit on status calls. That build still ran two status queries at once. The command was not measured after the second was removed.

## Run 4: 130 machines of 6 cores with two nodes each, 120 generators

In runs 2 and 3, steady page p99 had been 94 and 41 ms at a median of 9, and run 3 had moved 8.6% of the bytes, the growing seller's pieces included. Full-size documents were not run again.

This time we measured slices of 12 and 24 nodes first, each beside a bare UDP echo. They led to one-round-trip-reads.md; idle-nodes.md and drain.md have the other changes.
With 120 generators no single one sends 1% of the pages, and with fixed, pre-touched heaps their p99 send delay was 1.5 ms at the median and at most 11.

The median fell to 4 ms, and 94% of the reads took one round trip. But the slice did not predict the tail: its p99 of 11 ms became 26, as the bare round trip's went from
7 to 17. The ratio is 1.5 in both, which fits a page that waits for the slower of two round trips. A tenth of the storage machines lost 0.9 cores or more to their hosts.
Hedging cannot hide that within the limit of 1% of pages on a third node.

### Writes that failed when a zone returned

139 writes failed within 20 s of the restart of 66 nodes, and others took up to their timeout of 10 s. Run 2 had shown a write of 8.6 s in the same phase, which we had not pursued.
The slice did not show it. The counters had one node applying 43,000 writes/s for about 20 s, evidently replaying a stripe of the top seller, and the number of slow writes
fitted the arcs of one node.

Replicas stop applying while the store's buffer is full, and resume in the order in which they stopped. The one with the long backlog resumes first and fills the buffer again, so the others
apply nothing until it has finished. Their logs are current, so they are given leaderships all the same. `ApplyBacklogTest` reproduces that. A replica with more than 1 MiB to
apply now stops at three quarters of the limit.

A comparison on two clusters of eight real nodes, at 9,000 writes/s and with 30 s of power loss, was inconclusive. With the fix, a node replayed 29,000 writes/s while the slowest
ordinary write took 71 ms. But the old build showed no such replay, and no stall either. So the defect is proven, and that it caused these failures is not.

Later we gave the simulated document store a limited rate. In `ZoneReturnTest` a zone returns with a backlog on one arc and stores that write 2 MiB/s, while all
arcs take writes. That reproduced the stall, and found a second one: the hot arc's own leadership went back to its preferred node as soon as that held the log, applied or not.
The slowest write, in simulated seconds:

| Backlog | Only the store share | Only the leadership rule | Both |
|---|---|---|---|
| 20 MB | 1.2, on the hot arc | 2.3, on another arc | 0.01 |
| 40 MB | 13.6, on the hot arc | 12.9, on another arc | 0.01 |
| 60 MB, beyond the retained log | 0.01 | 0.01 | 0.01 |

A follower now says in its acknowledgements whether it has over 1 MiB to apply or a full store. It then gets no leadership back, is the last choice of a leader that stops, and
campaigns last. Before that, a write after the loss of the interim leader took 2.5 s. The loss of a zone has not been repeated on real machines.

## 1,000 nodes again

- **Peers had not grown with the cluster.** 24 and 240 are multiples of three and 1,000 is not. In the initial placement the nodes' intervals then no longer end together, which gives each four
  peers per layer instead of two. A few nodes now form a group of their own in each layer, and the mean is below 8.5 for 25, 260 and 1,000 nodes.
- **The controller's fan-in stays.** Relaying reports up the broadcast tree would bound its connections, but would keep the relays from being idle, and batching them there would delay a
  report by an interval per hop. Resume would still need a direct call to everything below a paused relay. We did not build it then; see member-tree.md.
- **Throughput is still open.** With eight nodes on four cores, the compilers saturate a machine for three minutes, and afterwards larger batches absorb more load, so CPU per page says little.
  The number of clients matters too. 64 nodes served 1,400 pages/s each to 5 clients with a p99 of about 450 ms, and 1,100 to 48 clients with 250 to 1,100 ms per window and failures during the warm-up.
  Showing 80% of that takes 880,000 pages/s and, by estimate, 400 more cores of generators, which we did not run.
