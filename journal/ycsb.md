# YCSB as an outside client

## Problem

The marketplace benchmark was written for this store. YCSB was not, and it uses the installed client from Java 17, with blocking calls.

Its workload E scans keys in order, and Arcstore orders documents only within a root. One root per key cannot scan, and one root
for the table starts on three nodes whatever the cluster's size. The binding takes the first three digits of a key as its root,
and a scan continues into the next root. A scan that does so is two snapshots, not one.

## Measured

`examples/ycsb/run`, YCSB 0.17.0: 100,000 records of 1 KB, 64 threads, two I/O threads, 25 s per workload including the JVM's
warm-up, one run each. Three nodes and YCSB shared 22 cores with unrelated builds, so these are lower bounds. Reads are
linearizable, and an update is a merge patch that is synced on a majority.

| Workload | Operations/s | Read p99 | Write p99 | Load average at the start |
|---|---|---|---|---|
| Load | 11,482 | | 27.2 ms | 28 |
| A: 50% updates | 18,471 | 8.2 ms | 9.9 ms | 24 |
| B: 5% updates | 35,497 | 3.8 ms | 5.8 ms | 22 |
| C: reads, straight after the load | 35,344 | 7.2 ms | | 27 |
| C: again, after B | 42,749 | 3.4 ms | | 18 |
| D: latest, 5% inserts | 28,915 | 6.3 ms | 7.7 ms | 12 |
| E: scans of up to 100, 5% inserts | 780 | 548 ms | 597 ms | 153 |
| F: 50% read-modify-write | 16,904 | 5.6 ms | 6.4 ms | 15 |

No operation failed, and YCSB verified the content of every record read by key.

The figure for E mostly shows a starved machine. Its first run, at a load average of 18, completed about 11,400 operations/s with a scan
p99 of 22.5 ms, but 11% of its scans were refused. The binding made an exclusive bound by decrementing the key's last
character, which turns `0` into `/`.

A later series, alone on 32 cores but on a contended host, is in [superseded-performance.md](superseded-performance.md#other-figures). E then completed
22,400 operations/s without a refusal.
