# The results of the fleet before 0.4.0

The marketplace at its full number of nodes, roots and requests: 240 nodes growing to 260, 43 million roots, 180,000 pages and 35,000
writes per second, 30% of the writes to one seller with 5 million orders. Then 1,000 nodes. Every node is a process, and TLS is on.
The figures are from builds before 0.2.0, which did not avoid slow nodes.

No answer was wrong and no page failed. **The page budget of 15 ms was missed in every window**, on a network where one bare round trip had a p99 of
15 to 19 ms. At a tenth of the size, where that was 7 ms, the budget held except during the loss of a zone. **140 writes failed**, all but one when a zone returned.

On 0.3.1, with 4 cores per storage machine and half the generators, steady traffic had a page median of 8.2 ms and a p99 of 151, which is twice the quorum floor of that run (3.9 and 74).
The top seller's page took 101 ms and its writes 75. That run had no faults.

## Hardware and data

Virtual machines on shared hosts: 130 with 6 cores for storage, in four zones, with two nodes of `--memory 4g` each, and 120 load generators with 3 cores
(the top seller's has 8). Their traffic crosses user-space tunnels, which take over a core of a storage machine. The hosts withheld 0.2 cores from the median storage
machine, and up to 2.5. Processors differ by up to a factor of two, and speeds vary between runs. Each figure is from one run, of commit a676acb unless stated.

To fit the disks, every document is cut to about 100 bytes from a mean of about 800 (`--small-documents`). The numbers of roots and documents are not reduced.
All replicas together hold 282 GB with their keys, and loaded in 160 s.

## 240 to 260 nodes

Five minutes of continuous peak traffic after 60 s of warm-up. Latencies are in milliseconds, from the scheduled time of each request, over all generators.
The bare round trip is a UDP echo from every generator to the first 120 storage machines during the same phase.

| Phase | Shopper page p50 | p99 | p99, worst 10 s | p99.9 | Bare round trip p99 | Over two nodes | Write p50 | Write p99 | Failed writes |
|---|---|---|---|---|---|---|---|---|---|
| Steady, 40 s | 4.1 | 26 | 37 | 69 | 17 | 0.38% | 7.6 | 34 | 0 |
| Growth, 90 s | 4.0 | 27 | 30 | 60 | 18 | 0.33% | 7.6 | 37 | 0 |
| Drains, 40 s | 3.8 | 31 | 34 | 82 | 18 | 0.95% | 7.3 | 44 | 1, besides `DRAINING` |
| Power loss of a machine, 30 s | 3.8 | 28 | 28 | 69 | 19 | 0.28% | 7.2 | 37 | 0 |
| Loss and return of a zone, 70 s | 4.7 | 38 | 62 | 128 | 17 | 0.45% | 8.8 | 73 | 139 |
| Afterwards, 40 s | 3.9 | 22 | 24 | 47 | 15 | 0.36% | 7.3 | 32 | 0 |

| Situation | Result |
|---|---|
| Top seller | Split automatically during the load and the warm-up, in which its requests took at most 0.24 s and none failed. Then no node applied more than about 3,000 writes/s of its 10,500. In the steady phase its page took 33 ms (p99 95) and its writes 11 ms (p99 35); the table above omits both. |
| Growth | The backlog began above 115 million records. The nodes received 21.5 GB, **7.6%** of the stored bytes, in about 80 s. |
| Drain of 60 nodes, one other paused | 4.1 s for the command; 55% of the arcs refused writes. It named only the paused node, as did the refused resume. After that node woke, resume took 2.4 s. |
| The same drain, one machine cut off | 4.4 s. Resume was refused and named its two nodes. After the heal it took 2.5 s. One write ended as `OUTCOME_UNKNOWN`. |
| Power loss of a machine | The slowest write took 0.93 s. |
| Zone of 66 nodes | Cut off and without power, and serving again after 45 s. **On its return, 137 writes ended as `OUTCOME_UNKNOWN` and 2 as `UNAVAILABLE`**, and others took up to 10 s. The simulator reproduces two such stalls. Both are fixed, and this fault has not been repeated at this size. |
| Answers | 65 million pages checked and 4.9 million written roots read back (those of 119 generators; not the top seller's): none wrong. A history of 219,775 operations over all faults is linearizable. Its recorder uses timeouts down to 0.3 s, and its failed calls are not counted above. |

### At a tenth of the size

24 to 26 nodes on machines with 5 cores, with a tenth of the roots, rates and generators, so the same load per node. Commit e36ae0b. Only `DRAINING` errors occurred, and growth moved 7.5%.

| Phase | Shopper page p50 | p99 | p99, worst 10 s | p99.9 | Bare round trip p99 |
|---|---|---|---|---|---|
| Steady, 90 s | 3.2 | 10.7 | 13.4 | 22 | 7.5 |
| Growth, 70 s | 3.3 | 10.7 | 11.2 | 20 | 7.0 |
| Drains, 40 s | 3.2 | 12.1 | 14.0 | 27 | 7.2 |
| Power loss of a machine, 30 s | 3.1 | 12.7 | 13.8 | 35 | 7.1 |
| Loss and return of a zone with 8 nodes, 50 s | 3.6 | **18.4** | **25.0** | 45 | 9.7 |
| Afterwards, 60 s | 3.2 | 11.6 | 14.1 | 22 | 7.5 |

## 1,000 nodes

25 machines with 8 cores and 40 nodes each, so **a node has a fifth of a core**. Commit 7840126, with `--memory 1g --lazy-heap`, ZGC and `-XX:ActiveProcessorCount=2`.
The cluster has 20,000 arcs, and held no documents and served no traffic. The first `cluster init` failed after 40 s, when a node did not answer for 10 s; its repetition took 96 s.

| | Target | Result | |
|---|---|---|---|
| An epoch, from the first node to the last | 2 s | At most 1.14 s in the 158 epochs of a sixth `drain --all` and its `resume`, polled every 0.2 s | Met |
| `drain` and `resume` of 60 nodes | 5 s | 2.1 to 3.5 s from the third round on, and up to 12.5 s before | **Missed on new processes** |
| `drain --all` and its `resume` | 5 s | 4.3 to 6.1 s from the third round on, and up to 16.6 s before | **Missed** |
| CPU of an idle node, 30 s after `cluster init` | 1% of a core | Median 1.01%, mean 1.13%; 47% of the nodes under 1% | **Missed** |
| The same after 3 minutes | 1% of a core | Median 0.98%, mean 1.10%; 53% under 1%. ZGC's timer thread takes 0.59 and the event loop 0.28. The controller's leader uses 14%. | **Missed by half of the nodes** |
| Connections of any node, the controller's included | No growth | Idle: 8 to 24, median 13; 21 on the controller's leader. At most 29 after drains, and 40 at 30 s after `cluster init`. | Met, except at a start of all nodes |
| Frames sent by an idle node | No growth | Median 3/s; 52/s on the controller's leader, and at most 27/s elsewhere | Met |
| Throughput per node | 80% of a small cluster's | Not measured at saturation. A node used 0.5 cores for 750 pages/s at both 24 and 240 nodes. | **Not shown** |

At a start of all nodes, most of them call the controller directly for their first elections. Here 18,500 handshakes timed out during `cluster init`.
The bytes that the controller's leader receives grow with the cluster, up to about 500 periodic reports per second.

Five consecutive rounds, in seconds, with the start of the command's JVM. No drain listed a node as unconfirmed.

| Command | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `drain` of 60 nodes | 12.5 | 5.9 | 3.5 | 2.1 | 2.8 |
| Its `resume` | 5.9 | 3.8 | 2.6 | 2.5 | 2.3 |
| `drain --all` | 16.6 | 9.0 | 5.4 | 5.2 | 6.1 |
| Its `resume` | 9.5 | 7.5 | 4.7 | 4.6 | 4.3 |

With a paused relay at the top of the [tree of members](../docs/internals/architecture.md#epochs), a drain of 60 nodes took 4.8 s and the refused resume 3.8 s. Both named only that node. After it woke, resume took 2.4 s.
