# The collector of a node

The page budget is 15 ms, and a pause stops the one event loop of a node. Cached roots and retained log entries survive young collections, so
a copying pause grows with the traffic.

Three nodes with 1 GiB of heap served 10,000 pages/s with writes, on a shared machine with a load average of 25 to 325. Collectors ran
alternately, three times. The load inflates every pause and made the latencies useless, but the order was clear.

| Collector | Median safepoint, ms | Longest, ms | Server cores | Resident MiB |
|---|---|---|---|---|
| ZGC | 0.09, 0.20, 1.5 | 0.5, 10, 42 | 2.25, 1.68, 1.47 | 1,203 to 1,256 |
| Generational Shenandoah | 0.65, 1.1, 1.7 | 18, 67, 57 | 1.97, 2.17, 2.11 | 1,409 to 1,622 |
| G1, pause goal 5 ms | 16, 26, 33 | 42, 68, 205 | 1.70, 1.30, 1.68 | 690 to 905 |
| Serial | 58, 93, 128 | 129, 674, 413 | 1.55, 1.57, 1.48 | 817 to 1,013 |

Nodes use ZGC. Below 512 MiB of heap they use the serial collector, which has compressed pointers and no threads of its own: such nodes exist
to fit hundreds on one machine.

ZGC commits its initial heap at startup, by default a 64th of the machine. With 125 GB, the first class loaded after 1.0 s. Without `--memory` the launcher
therefore passes `-Xms64m`. With it, the whole heap is touched at the start, because [its growth stalled the event loop](page-path.md#the-second-design).
