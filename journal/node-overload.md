# Overload of a node

## Problem

Admission by bytes alone kept a node within its memory, but not useful. Just above capacity, throughput fell to a third. A node started
every read that arrived, so one iteration of its loop held about a thousand; probes ran late and were hedged, and finished pages were dropped
because too much output was unsent.

## Method

`scripts/faults overload`: three nodes on two cores, four clients, 180 pages for 35 writes, five times the measured peak for 30 s. Each
variant ran once, on a shared machine with a load average of 70 to 100. The peaks are therefore not comparable, and the page p99 was 23 to
29 ms even at a third of the peak.

| Variant, cumulative | Peak calls/s | Pages/s at 5x | Writes/s at 5x | Share of peak | Other failures/s |
|---|---|---|---|---|---|
| Byte budget; the client sheds by predicted wait | 29,323 | 7,423 | 4,429 | 40% | 3,413 |
| 512 active reads, the others wait up to 250 ms; only blocked output pauses a client | 35,260 | 2,862 | 10,068 | 37% | 41 |
| Writes wait in the same order; the client halves a window on `OVERLOADED` | 37,760 | 32,553 | 4,363 | 98% | 0 |

The two changes of the last row were not measured separately.

## What was wrong

- Limiting reads alone removed the timeouts but gained no throughput. Writes bypassed the queue, cost several pages each, and took the CPU.
  Fast refusals also look like a short queue to the client's prediction.
- A healthy client has megabytes of unsent output at the end of a busy iteration. Once stalled clients had used up the budget, that counted
  against it. Now only output for which the socket had no room counts.

## Decision

Requests wait instead of being refused at once, because a pause of 100 ms leaves a burst of thousands that the node can well serve. Active
reads stop counting after 100 ms, so an arc without a quorum cannot hold every slot.

Twelve clients that flood and never read still cost a burst: each is served until its socket buffers and 4 MiB are full. Over the 30 s after they
connected, the others had 315 refusals/s of 12,586 calls/s (2,197 of 9,774 before) and a page p99 of 676 ms (139 ms before, when more were refused).

Reserving a quarter of the request budget for connections with short queues did not help against flooding clients that never read. In
one run 5.5% of the other calls were refused, at a page p99 of 334 ms, so it was not kept. The suspected cause is that one iteration
decodes up to 1 MiB from each flooding connection; that was not isolated. The same run kept 82% of its peak of 73,185 calls/s at 5 times that rate.
