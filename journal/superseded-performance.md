# Superseded performance tables

The performance page before compressed replies and pages without commit pauses. [The manual](../docs/performance.md) has the current figures.

Figures for the [marketplace workload](../docs/internals/benchmark.md). No run returned a wrong answer. All are from virtual machines on shared hosts, whose speed varies
between runs. [fleet.md](../docs/internals/fleet.md) has the figures for 240 to 1,000 nodes.

## Cost of a page

The [production profile](../docs/internals/benchmark.md#the-production-profile): three replicas on six cores, TLS, 100 clients, and 6.5 GB of JSON in 1,100 MiB per replica. Medians of three runs of 300 s.
The three systems ran at the same time, on separate cores of one machine with one disk, which may inflate the tails. CPU time is that of all replicas, with the writes.
The host was contended at 3,000 pages/s per node. The runs lack the launcher's present compiler options, which add up to 9% of CPU time.

| Pages/s per node | System | CPU per page, µs | Page p50, ms | Page p99 | Worst 10 s | Write p50 | Write p99 | Failed requests |
|---|---|---|---|---|---|---|---|---|
| 750 | **Arcstore** | 493 | 1.4 | 4.9 | 13.1 | 4.1 | 36 | 0 |
| | Arcstore 0.2.0 | 742 | 0.7 | 7.2 | 35 | 1.6 | 36 | 0 |
| | PostgreSQL 18, tuned | 408 | 0.5 | 4.0 | 65 | 6.1 | 98 | 0 |
| 3,000 | **Arcstore** | 335 | 2.4 | 28 | 70 | 10.6 | 128 | 0 |
| | Arcstore 0.2.0 | 467 | 4.6 | Over 1% failed | Over 1% failed | 17 | 586 | 212,120 |
| | PostgreSQL 18, tuned | 322 | 2.8 | 2,359 | 2,621 | 79 | 10,350 | 0 |

**PostgreSQL is cheaper**, and at 750 its typical page is faster. It reads from its primary without checking that it still leads, whereas Arcstore confirms every read with a second node.
At 750 pages/s per node only Arcstore kept every window within 15 ms, and at 3,000 no system did.

| | Target | Measured | |
|---|---|---|---|
| Pages per CPU-second at 3,000 per node | 2 × 0.2.0, and 1.4 × PostgreSQL | 1.39 × and 0.96 × | **Missed** |
| The same at 750 | 1 × PostgreSQL | 0.83 × | **Missed** |
| Disk bytes over JSON bytes | 35% | 34.4%; PostgreSQL 129% with its log | Met |
| Disk reads for a page in no cache | 1.7 | 1.4, for the store alone on 1 GB | Met |
| CPU per page in the gateway | 40 µs | 66 to 93 saturated, and 131 to 142 at 5,000 pages/s: three runs with one event loop and 64 connections, on a busy machine | **Missed** |

With one client and data in memory, earlier releases served 3.8 times PostgreSQL's pages per CPU-second. This one served 1.7 times, on a machine so busy that neither system stayed within 15 ms.
On an idle machine at 40,000 pages/s, it served 10% more pages per CPU-second than 0.2.0, with a p99 of 13 ms against 7.

## Slow nodes and changes

Twelve machines of 4 cores in three zones, with TLS, `--memory 8g`, and 23 GB of JSON each, whose files fit the page cache. 100 clients on four machines of 8 cores send 750 pages/s per node.
Three runs of 10 minutes, the last with random order ids, with two compiler options that the launcher does not set. No request failed, and at most 2.0% of shoppers' pages touched a third owner.

**The latency targets were missed, on contended hosts.** The [quorum floor](../docs/internals/benchmark.md#the-quorum-floor) had a p99 of 21, 43 and 20 ms, and shoppers' pages one of 35, 88 and 35. Only 1 of 177 windows was within
15 ms or the floor plus 5 ms. With a floor of 3 to 5 ms, an earlier build kept shoppers' p99 between 7 and 12 ms beside one slow node, and reached 71 ms at the loss of a zone.

Milliseconds, for each run. Write figures begin 6 s into the phase.

| Phase | Shoppers' p99, worst 10 s | The floor in that window | Split seller's p99 | Its write p99 | Other writes' p99 |
|---|---|---|---|---|---|
| No fault | 28, 140, 28 | 17, 105, 19 | 55, 84, 80 | 42, 71, 50 | 28, 102, 36 |
| 30 ms of delay on one node | 33, 95, 24 | 22, 64, 15 | 116, 83, 170 | 67, 63, 32 | 40, 114, 29 |
| One capped disk | 31, 59, 22 | 20, 37, 14 | 67, 157, 25 | 44, 108, 22 | 35, 69, 28 |
| 5% loss on one node | 50, 80, 32 | 27, 56, 21 | 42, 99, 19 | 29, 49, 20 | 58, 62, 37 |
| One starved CPU | 24, 80, 24 | 15, 57, 16 | 56, 47, 39 | 46, 33, 33 | 31, 80, 35 |
| One node freezes for 20 to 80 ms | 21, 94, 22 | 12, 64, 12 | 59, 56, 28 | 43, 41, 24 | 34, 90, 26 |
| The slow node changes every 5 s | 21, 60, 26 | 14, 33, 17 | 59, 66, 45 | 50, 50, 41 | 70, 74, 71 |
| Two slow nodes in different zones | 18, 75, 24 | 11, 35, 17 | 50, 49, 130 | 36, 37, 51 | 44, 111, 44 |
| A pause | 38, 92, 49 | 18, 55, 19 | 62, 58, 31 | 46, 57, 25 | 39, 80, 44 |
| A kill and return | 28, 76, 107 | 18, 21, 52 | 48, 53, 39 | 35, 38, 32 | 30, 77, 70 |
| Loss of a zone | 34, 226, 23 | 24, 42, 15 | 150, 848, 42 | 48, 268, 39 | 42, 228, 37 |
| Its return | 73, 195, 36 | 50, 29, 18 | 63, 479, 62 | 44, 142, 34 | 72, 85, 32 |
| The seller's first split | 34, 214, 58 | 18, 72, 40 | 67, 758, 146 | 42, 291, 92 | 39, 118, 59 |
| Growth by one node | 91, 322, 61 | 53, 122, 36 | 59, 1434, 28 | 41, 403, 24 | 65, 201, 48 |

The split seller's median was 2.9, 2.7 and 2.1 times the shoppers', against a target of 3. Its write p99 was 1.0, 1.9 and 1.0 times that of other writes, against 1.5.
The new node was filled at over 100 MB/s of JSON. Higher rates saturated the test network, so 7,500 pages/s per node is **not shown**.

With 10,500 more orders per second for the seller, its page had a median of 22 ms and a p99 of 64, and its writes a p99 of 49. Shoppers had 5.6 and 20, other writes 27, and the floor 12.
That is one run of 60 s on twelve such machines, with 100,000 shoppers and 20 clients. No request failed.

On one idle machine of 32 cores, `scripts/benchmark-disruptions` takes twelve nodes at 750 pages/s each through a first split, a kill and return, a zone's loss and return, and a growth.
In three runs no request failed, and shoppers' p99 was 4.9, 4.5 and 5.2 ms. **3, 1 and 4 of the 125 seconds missed 15 ms.**

## Checkouts

100 buyers in closed loop, on three nodes of one idle machine with 32 cores, in one run of `scripts/benchmark-checkout` ([method](../docs/internals/benchmark.md#checkouts)). PostgreSQL 18 has a synchronous standby.

| Cart | Arcstore, checkouts/s | PostgreSQL |
|---|---|---|
| One hot item | 7,118, with a p99 of 25 ms | 974 |
| The same, beside 1,000 checkouts/s of a sold-out item | 6,796 | |
| The same, with the seller's orders in four stripes | 5,812 | |
| Two hot items of two sellers | 4,478 | 932 |
| One item from each of 20 sellers | **599** | 6,256 |

One hot item misses the goal of 10,000. A cart costs two replicated log entries for each further root, so wide carts are much slower than on PostgreSQL.

**Pages beside 5,000 checkouts/s for one split seller miss their target**, which is a p99 of 15 ms without a failed request. One run of `scripts/benchmark-checkout-mix --checkout-rates 2500,5000 --duration 20`,
with 12 nodes on one machine of 32 cores whose host delayed its CPUs by 262 s in total. Latencies are the p50 and the p99 in ms.

| Checkouts/s | Shopper's page | Seller's page | Seller's checkout | Failed requests |
|---|---|---|---|---|
| 2,500 | 1.2; 13.1 | 7.5; **85.5** | 25.7; 222 | **218** |
| 5,000 | 1.7; 14.8 | 13.4; **97.3** | 53.8; over 1% failed | **8,789**, with `OVERLOADED` |

## Heavy users

[`bench heavy-users`](../docs/internals/benchmark.md#heavy-users), with three nodes of 2 GiB, the gateway and the client on six cores of a shared machine. Four runs of 12 s per row. No page failed.

| Beside | Page p99 in ms, Java | HTTP | The heavy user gets |
|---|---|---|---|
| Nobody | 1.3, 6, 5.9, 10.5 | **26.1**, 11.6, **18.3**, 5.4 |  |
| Deep scans | 6, 12, 9.7, 13.7 | **24.6**, **23**, **23.8**, 11.6 | 0.3 to 2 reads/s; at the low end, most time out |
| Seller scans | 11.8, 12.8, 12.1, **20.4** | **26.6**, **25.5**, **34**, 11.7 | 36 reads/s |
| Replies of 12 MiB | 9.9, 10.9, 7.6, 8.7 | 12.6, 14, 14.3, 9.4 | 5 to 6 reads/s; up to two fifths time out |
| Puts of 4 MiB | **19.6**, 9.7, **36.9**, 7.5 | 14.3, 12.8, **39.2**, **22.1** | 3 puts/s; up to a tenth are refused |
| 200 patchers | **24.6**, 15, **108.5**, 14 | **18.3**, 12.3, **82.4**, **42.5** | 15 patches/s; most are refused |
| Stalled HTTP clients |  | 10.9, 10.9, **32**, **69.1** |  |

**Bold figures miss 15 ms.** During each of them, the host took 6 to 49% of the cores' time. Puts of 4 MiB also miss without that, at 15 to 28 ms, if they are the first heavy user after a start.

## Other figures

These are from builds before 0.2.0, on a virtual machine with 32 AMD EPYC cores.

| | Measured | Runs |
|---|---|---|
| `cluster start --nodes 6`, on 32 cores, release 0.1.0 | 3.4 to 3.6 s | 5 |
| `--transport tls` at 70,000 pages/s | 22,060 pages per CPU-second, p99 9.7 ms | 1 |
| Three nodes killed with a log directory of 409 MiB, from `cluster start` to the first answer, on 6 busy cores | 5.5 and 7.4 s | 2 |

`bench operations` on three nodes of 4 GiB, alone on the machine, with 0.4 s or three calls per row. Medians of three runs, in milliseconds; the host was contended,
and runs differ by up to 2.5 times. An asterisk marks a single run. A stall is the time for which a node answers nothing, during the Java call or the import.
HTTP and command reads include parsing the reply. Time and memory grow no faster than the size.

| Operation | Java | HTTP | Command | Stall |
|---|---|---|---|---|
| get 1 KiB | 0.95 | 5.6 | 620 | 0.5 to 0.9 |
| put 1 KiB | 3.4 | 9.4 | 580\* | 1.3 to 3.5 |
| get 4 MiB | 12 | 41 | 600\* | 2.9 to 3.8 |
| put 4 MiB | 58 | 120 | 700\* | 6.6 to 8.4 |
| patch 4 MiB | 38 | 42 | | 4.4 to 6.5 |
| batch of 1,000 × 1.6 KB | 29 | 74 | | 4.3 to 6.6 |
| batch of 1,000 × 16 KB | 205 | 495 | | 7.6 to 13 |
| read 10,000 documents | 21 | 86 | | 4.5 to 5.2 |
| read 100,000 documents | 185 | 622 | 1,520\* with `--all` | 5.9 to 14 |
| The same, 32 segments deep | 205 | 641 | | 7.8 to 11 |
| delete 100,000 documents | 3.1 | 8.5 | | 1.6 to 2.8 |
| import 100,000 documents | | | 2,240 | 9.0 to 11 |

YCSB with 64 threads and 100,000 records, on the same nodes. Three runs of 4 s each, of which the last 2 s count. No operation failed.
The lowest rates are from a run on a contended host.

| Workload | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Operations/s, median | 18,200 | 35,600 | 41,500 | 39,300 | 22,400 | 20,500 |
| Lowest | 6,400 | 14,500 | 26,100 | 27,400 | 8,500 | 9,800 |
| Highest | 23,300 | 37,500 | 42,200 | 39,400 | 24,200 | 20,900 |
| Read or scan p99, median, ms | 8.8 | 4.2 | 2.6 | 2.9 | 10.2 | 3.4 |

## Clients

On 4 cores of a shared Xeon machine, against `arcstore dev`. The ratio compares a page with a bare request through the same HTTP library plus the standard JSON parser, in 15 alternating rounds.

| | Result | Command |
|---|---|---|
| A page from TypeScript | 0.99 to 1.28 times the bare request | `node build/test/benchmark.js` in `clients/typescript`, after `npm test` |
| A page from Python, blocking or asyncio | 0.85 to 1.23 times | `python clients/python/benchmark.py` |
| Start of `arcstore dev` | 0.8 to 1.0 s; 1.4 to 1.8 s until its class cache exists | `arcstore dev --json`, until its line |
