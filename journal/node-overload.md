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

## Floods and stalls

Two defects remained, and they pull in opposite directions. Twelve clients that flood and never read got the calls of others refused. And
below capacity, a stall of a few hundred milliseconds was treated as an overload.

| Cause | Change |
|---|---|
| Four queues of 8,192 requests exceeded the request budget. | In the last quarter of the budget, a connection may hold a quarter of the free bytes. The fixed queue length is gone, so one connection can hold a backlog of 20,000. |
| A healthy client that read late, as after its own pause, had its waiting requests refused. | Its queue is suspended until it reads, or until they expire. |
| Any wait above 250 ms was refused. | The limit is 1 s, and 100 ms once the queue has not been empty for 3 s. |
| A flood was decoded before its socket showed that nobody read. | A read ends after 1,024 frames, and a queue may only double in 100 ms. |
| The kernel and the node each took megabytes of results for such a client. | `TCP_NOTSENT_LOWAT` of 512 KiB, a pause at 256 KiB, and a window of active reads that starts at 32. |

A driver printed the page p99 and the CPU time of each thread group for every second, at 20,000 calls/s on three nodes that shared two cores.
It connected the twelve clients twice. One run for each row; other parts of the node became faster between the rows.

| Variant, cumulative | First flood: worst p99, seconds above 100 ms | Second flood: worst p99 | Refusals of others |
|---|---|---|---|
| Budget, suspension, wait limits (250 ms when overloaded), frames per read | 668 ms, 2 | 154 ms | 91; 2.6% in a run of `scripts/faults overload` |
| Doubling queue, `TCP_NOTSENT_LOWAT`, 100 ms | 602 ms, 3 | 266 ms | 0 |
| Window of active reads, with 2,048 instead of 512 for the node | 303 ms, 1 | 12 ms | 0 |

The decoding, which had been the suspect, was not the cause of the delay. The results computed for the flood were, as the last row shows.
What remains is the JIT compiler. The first flood takes branches that the read path had never taken, so it is deoptimized and compiled again:
3.0 CPU-seconds of C2 in the second row, and 0.8 in the third. With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` on the second row,
that was 0.2 CPU-seconds and one second at 295 ms. But throughput under overload fell from 71,000 to 58,000 calls/s, so the flags are not used.

`scripts/faults overload`, with nodes and clients on six cores of a machine with a load average of 30 to 40. Builds disturbed the first
row, and other processes may have disturbed the second.

| Version | Node cores | Peak calls/s | Kept at 5x | p99 before | p99 after | Floods: refused | Floods: p99 |
|---|---|---|---|---|---|---|---|
| 34b64b8 | 2 | 61,673 | 79% | 52 ms | 38 ms | 6.9% | 485 ms |
| 87842c6, first row above | 2 | 62,583 | 77% | 68 ms | 27 ms | 2.6% | 639 ms |
| Third row above | 2 | 78,450 | 92% | 13 ms | 21 ms | 0 | 287 ms |
| The same | 2 | 83,889 | 85% | 31 ms | 14 ms | 0 | 70 ms |
| The same | 3 | 98,790 | 78% | 18 ms | 11 ms | 0 | 16 ms |
| 83ef09a | 2 | 86,260 | 75% | 30 ms | 24 ms | 0 | 281 ms |

No run passed every check. The clients must refuse 320,000 to 410,000 calls/s on three or four cores, and already at 310,000 calls/s they
reported saturated I/O threads. With 7 to 17 client cores and three for the nodes, three runs (one on about 8103034, two on d84b7a9)
had peaks of 100,000 to 136,000 calls/s and passed every check but the latency beside floods.
Another benchmark overlapped the first. Writes are 16% of the calls but 9 to 14%
of the successes at 5x, probably because a read can take any owner with room.

| Client cores | Kept at 5x | p99 before | p99 after | Floods: refused | Floods: p99 |
|---|---|---|---|---|---|
| 7 | 84% | 12 ms | 9 ms | 0 | 18 ms |
| 17, with `--clients 6` | 88% | 20 ms | 13 ms | 0 | 516 ms |
| The same | 105% | 12 ms | 11 ms | 0 | 223 ms |

Stalls: `bench --rate 20000` for 36 s on three nodes with four cores, with six SIGSTOPs of 400 ms (twice each: all nodes, one node, the
client). The versions alternated. The new one also has a cheaper write path, which shortens the backlog.

| Version | Errors in 860,000 calls, three runs |
|---|---|
| 34b64b8 | 31,941; 18,504; 21,603 |
| These changes and those in [client-overload.md](client-overload.md) | 0; 0; 0 |

## Comparison of 0.3.0 with 0.2.0

`scripts/faults overload`, with the nodes on two cores and the clients on ten that other fault tests saturated. One run each, in this order. The changes are those to
[writes](client-overload.md#writes-amplified-an-overload); the node is unchanged.

| Version | Load average | Peak calls/s | Kept at 5x | Other failures/s at 5x | p99 before | p99 after | Floods: refused/s | Floods: p99 |
|---|---|---|---|---|---|---|---|---|
| a587be5 | 40 to 100 | 52,655 | 51% | 379 | 16 ms | 38 ms | 254 | 3,801 ms |
| With the first and third change | 60 to 100 | 58,013 | 86% | 0 | 18 ms | 7,930 ms | 1 | 619 ms |
| 0.2.0 (61098cc) | 110 to 150 | 40,974 | 86% | 183 | 81 ms | 35 ms | 0 | 467 ms |
| With all three | 60 to 80 | 51,453 | 68% | 0 | 26 ms | 246 ms | 0 | 492 ms |

No run passed, and these runs cannot rank the versions. Every p99 was above the budget before any overload. In the last three, the clients' I/O threads often waited for a core
longer than they ran: during the 7,930 ms, they got 0.3 to 0.5 cores and waited for 3 to 3.8. The last run could send only 4.6 times its peak, and its nodes were up to half idle.
A comparison needs an idle machine.

The nodes have a cause of their own, in both versions: the first overload and the first flood make them recompile. C2 then took 0.5 to 1 of the two cores, and the first
step above capacity served about half of the step before it, or less.

## Recompilation

CPU time by thread, for each second of `scripts/faults overload`, with the nodes on two cores and the clients on four, shows two causes of its failure.

**A third of the peak leaves no idle time.** The peak comes from large batches. At a third of it the batches are small, the nodes use about 90% of their two cores,
and the three event loops wait for a core about as long as they run. Every collection or flush then delays pages, with or without an overload.

**The first flood invalidates the compiled read path.** Its reads have one scan instead of three, so their list has another class, and they take other branches. `-Xlog:deoptimization` shows about 20 methods per node.
The compiler then took 0.6 to 0.9 of the two cores for five seconds, because each method had inlined much of the path. The flooding clients also share the JVM of the measured ones:
they encode 600,000 requests into heap buffers, which takes a core for a second and deoptimizes its codec.

A driver ran 18,000 calls/s after 60 s of warm-up, and then connected the twelve clients. One run each, at a load average of 30 to 50 on 32 cores.

| Nodes | C2 after the flood, CPU-seconds | Page p99 in each of the first six seconds, ms |
|---|---|---|
| 51dbc58 | 3.9 | 256, 229, 88, 104, 58, 119 |
| `-XX:CompilerThreadPriority=10`, which did not lower the compiler's share | 4.2 | 289, 110, 72, 61, 132, 15 |
| **`-XX:FreqInlineSize=80 -XX:InlineSmallCode=800 -XX:MaxInlineLevel=6`** | 0.6 | 213, 36, 18, 54, 8, 7 |
| The same, with the compiler, the collector and flushes at nice 6 to 12 | 0.5 | 71, 51, 25, 22, 13, 26 |
| Trap limits of 0 and no type speculation, with the default inlining | 0.5 | 90, 16, 34, 44, 82, 15, and 16 to 80 before the flood |

Three clusters on the same three cores were then saturated in turn, nine times for 2 s after their warm-up.

| Nodes | Event loops, µs per call | C2 since the start, CPU-seconds | C2 after a flood |
|---|---|---|---|
| 51dbc58 | 24.6 | 66 | 2.4 |
| **Less inlining** | 25.2 | 23 | 0.5 |
| Also trap limits of 0 | 30.6 | 22 | 0.3 |

Less inlining costs 3 to 4% on a saturated loop, and is kept. The trap limits cost a quarter. Lower priorities were not kept: the gain is from one run, and a saturated node would hardly compile.

| Whole command, one run each | Peak calls/s | Kept at 5x | p99 before | p99 after | Floods: refused/s | Floods: p99 |
|---|---|---|---|---|---|---|
| 51dbc58 | 63,466 | 86% | 76 ms | 28 ms | 378 | 1,352 ms |
| 2a5c115, while the host took up to a quarter of the cores' time | 55,208 | 87% | 79 ms | 39 ms | 0 | 295 ms |

**Both latency checks still fail.** On these six cores the p99 is five times the budget before any overload.
