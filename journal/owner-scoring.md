# Choosing two of three owners

## Problem

Reads went to the leader, and were hedged after four times the client's mean latency. A node with 20 ms of delay raised that mean until it was no longer late, and page p99 stayed at 49 to 68 ms.
Once [any two voters](one-round-trip-reads.md#any-two-voters) can serve a read, the client has to pick the two. It must react within a second, keep each root in one cache, ask a third owner in at most 3% of the reads,
and do all that with one request per second and node as well as with thousands.

## Design

| Part | Reacts to | Within |
|---|---|---|
| A hedge after 1.25 times the 90th percentile, separately for the read and the probe | One late answer | 3 ms or more |
| A stalled or silent peer: its attempts are hedged together, and pings decide when it is back | Delay, loss, a freeze | One hedge delay |
| `TailScore`: slowness, averaged over about 3 s | A node of which only some answers are slow | 0.2 to 1 s |
| The node's own verdict in each answer | What a client with few requests cannot see | One answer after the verdict |

The read order starts at the preferred leader and ignores elections, so all clients agree on it. A reader is avoided when its score exceeds twice another's by 0.05, and returns at a margin of 0.002 to 0.022, depending on the arc.

## What failed

`SlowOwnerTest` models three owners on a manual clock, with a median of 1 ms and a p99 of 4, and 1,000 reads/s from 1 or 100 clients. Its figures are marked as modelled.

| Attempt | Result | Replaced by |
|---|---|---|
| Score every late attempt, leave at 0.03, 2.5% of hedges | With 100 healthy clients, 12% of the reads left their cache and 3.7% touched a third owner (modelled). An owner without reads always looked perfect. | Only a lost race or a clearly slow answer counts, a margin of 0.05, and 2%: 0.5% and 2.8%, changed together |
| Hedge whenever the late peer is silent and the other is not | A client with one attempt in flight finds every late peer silent: 8.1% of hedges in a uniformly slow cluster (modelled) | A stalled target needs credit and three delays: 4.7%, with the change above |
| Every used answer is a sample of the percentile | A disk that delayed a quarter of the reads by 100 ms spent the credit, then became the percentile: p99 104 ms (modelled) | Late answers of a peer that answers others in time are no samples, and a peer whose score rises needs no credit: 12 ms |
| Ignore all late answers unless the peer is stalled | In an overload, pings are fast and end the stall, so the delay never rose: 9.5% more requests | Reads are compared with reads and probes with probes: under 5% |
| Judge slowness by the hedge delay | **The model passed and real processes did not:** p99 was 50 to 88 ms in every second of a 20 ms delay. The likely chain: the noisy machine had a hedge delay near 10 ms, the first hedges spent the credit, the delay passed 20 ms, and the slow node counted as timely. | `LatencyBaseline`, with the higher limit of pending requests: 7 to 24 ms on the same cores |
| A percentile of reads only | By argument: with two distant owners every probe is late, and every read falls back to two round trips | Probes are samples too: p99 24 ms at 20 ms (modelled) |

The lesson of the fifth row: the threshold that finds a slow node must not depend on anything that this node can raise. The baseline is the lower tercile, and rises by at most a factor of e per second.

## Measured

`scripts/benchmark-slow-node` with 100 clients, 1,200 pages/s and 10,000 shoppers, 12 s per phase, before leaderships left slow nodes. Three nodes and the generator shared four cores, at a raised CPU weight, of a
machine with a load average of 65. One run, with no error and no wrong answer; 0.9% of the pages touched a third owner. The data fitted in memory, so the disk phase slowed only writes.

| Phase | Page p99 per second, ms | Worst second of the next 8 |
|---|---|---|
| None | 3.9 to 6.7 | 5.1 |
| Delay | 3.6 to 11.7 | 8.4 |
| Loss | 3.6 to 7.3 | 5.4 |
| Disk | 3.5 to 7.9 | 4.9 |
| CPU | 3.6 to 6.5 | 7.0 |
| Freeze | 3.5 to 6.3 | 4.8 |
| Pause | 3.0 to 8.0 | **60** |
| Kill | **438 and 352**, then 5.4 to 30 | 8.5 |

A run with one client and 2,250 pages/s, without the raised weight, had 5 to 15 ms without a fault, and single seconds of up to 24 (delay), 28 (loss), 148 (CPU), 12 (freeze), 200 (after the pause) and 101 (after the kill).
A run with 100 clients at that rate is void, because the generator's one core fell 7 s behind.

With leadership transfer (e077b97) against 0.2.0, in the same setup at a load average near 85, one run each. The cells have the median and the worst of the 12 seconds, and the worst of the next 8.

| Page p99, ms | 0.2.0, one client | One client | 20 clients |
|---|---|---|---|
| None | 5.4; 10; 7.5 | 4.9; 7.6; 6.8 | 4.4; 6.4; 4.5 |
| Delay | 46; 182; 40 | 4.8; **29**; 4.5 | 3.6; 13; 4.4 |
| Freeze | 17; 28; 14 | 4.4; 8.1; 6.0 | 4.8; 10; 6.3 |
| Pause | 4.6; 20; 26 | 4.2; 15; 9.4 | 4.3; 9.2; **17** |
| Kill | 7.9; 34; 30 | 6.9; **38**; 6.2 | 7.5; **107**; **17** |
| Whole run | 43.5 | 6.0 | 6.8 |
| Pages on a third owner | 1.1% | 0.6% | 0.7% |

## A lost zone

On 12 machines, the 10 s in which a zone was cut off had a page p99 of 71, 44 and 19 ms in three clusters. We suspected that the hedges ran out of credit. `ZoneLossTest` refuted that for the simulator, which has
no CPU time: p99 rose from 6.0 to 6.3 ms. The real histograms are flat from 50 to 170 ms, without a peak at any timeout, and the quorum floor did not move. That is the shape of a surviving node that stalls for
about 150 ms while there is no third owner. The first elections of a third of the arcs may stall it; there is no profile.

The same test found another defect. If clients still reach the zone, its nodes answer fastest, but are demoted after 10 s. An exclusion for one arc and one second taught a client with few reads
nothing, and 40% of the reads touched a third owner. A probe that forms no quorum now also counts against the node: 6.4%.

## Open

- In the first second of a kill the median page took 189 ms, so everything on those cores stalled, not only the reads of one node. Three kills in one run gave 367, 328 and 22 ms, and single clients 28 to 58, as with 0.2.0.
  We suspect code that runs for the first time, and 100 clients that reconnect from one JVM, but have no profile.
- A root with an uncommitted entry in a follower's log waits for a frozen leader. Two followers could infer the commit, but the leader's reads would then have to wait for their own uncommitted entries.
- With 100 clients of 10 reads/s and no verdict from the node, a third owner is touched in 4.0% of the reads under loss, 4.7% under freezes, 4.9% when the slow node changes every 3 s, and 7.4% with a slow disk (modelled).
- A score does not know the size of a reply, so a client whose reads are mostly large finds every node slow.
