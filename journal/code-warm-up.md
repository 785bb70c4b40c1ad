# Code warm-up

## Problem

On 12 machines of 4 cores, with TLS, 750 pages/s per node and 100 clients, shoppers' p99 per window of 10 s was 7 to 9 ms through slow nodes.
In three runs it was 71, 44 and 19 ms at a zone's loss, 28, 14 and 13 at its return, and 18, 22 and 14 at the first split. The budget is 15.
A profile of the split showed code that ran for the first time on the event loop: codec derivation, class loading, linking of lambdas and
call sites, deoptimization, and a burst of compilations.

## Method

Six nodes of `--memory 2g` on one machine, with TLS, 3,000 pages/s and 12 or 33 clients. After 40 s two nodes were paused, then resumed or restarted, and
then the top seller was split. async-profiler sampled the event loops once per millisecond of CPU time, and `-Xlog:class+load` counted classes.

**Other work kept the load average between 16 and 127 on 32 cores, so these runs say nothing about latency.** It also caused elections before the
first fault. The CPU times below are sums over the four nodes that stayed up, with one figure per run. Four more runs are omitted, because their nodes
loaded almost no library classes in the window of the split, so the pieces presumably moved outside it.

## Result

| On the event loops, 10 to 15 s from the first split | Before | With preloading |
|---|---|---|
| Codec derivation, ms | 100, 85, 137 | 3, 2 |
| Class loading, ms | 22, 21, 29 | 11, 7 |
| Linking of lambdas, ms | 50, 49, 65 | 68, 72 |
| Call-site resolution and other calls into the JVM, ms | 139, 119, 118 | 194, 126 |
| Classes of the product loaded | 37, 33, 41 | 3, 3 |
| Method handle classes generated | 204, 231, 244 | 49, 33 |
| The client's I/O threads: codec derivation, ms | 17, 18, 9 | 0, 3 |

Derivation mattered beyond its share, because it comes in bursts. In the one run where we attributed them, the four longest busy periods of the loops at the split
lasted 12 to 16 ms, and derivation took 5 to 10 ms of each. A restarted node spent 395 ms on derivation and 201 on class loading on its loop, recovery included.
With preloading that was 2 and 41 ms (one run each, with the linking of copies below).

**We had expected the same at a zone's loss, and were wrong.** Its window had at most 7 ms of derivation and 1 ms of class loading before the change, so preloading cannot explain
a gain there. The longest busy periods, 8 to 16 ms, came with the elections, half a second after the loss. They were a mix of ordinary work, interpreted code and ZGC's entry barriers.
Logging took 2 to 6 ms, TLS handshakes at most 2, and stack traces none.

## A zone's loss on twelve machines

The setup of [twelve-machines.md](twelve-machines.md), with 8.5 GB of files per node and new processes for each run. A zone was cut off 80 to 100 s after the traffic began.
**The hosts were contended**: the quorum floor was 5 to 22 ms, so most runs had half the rate. No request failed. Shoppers' p99 in the worst second, in ms, with one figure per run:

| Build | Pages/s | Floor | At the loss | At the return |
|---|---|---|---|---|
| Without preloading | 9,000 | 27; 11 | 137; 79 | 31; 85 |
| With preloading | 9,000 | 22 | 220 | 260 |
| With preloading | 4,500 | 8; 11 | 98; 49 | 48; 56 |
| The same processes, at a second loss 50 s later | 4,500 | 10 | **18** | **21** |
| With an AOT cache for nodes and clients, trained on three losses | 4,500 | 9; 11 | 39; 63 | 44; 68 |

The first row's first run had no restart after the load. Preloading gains nothing here, as the profile had predicted.
**A second loss is cheap**, although every client must detect it again. In the first seconds of a first loss, a node's event loop takes up to twice its usual time, and the optimizing compiler half a core.
That points to deoptimization, but the second readers' caches were warmer too. The AOT cache, of 46 MB, keeps method profiles, and we expected it to prevent those deoptimizations. Its gain, if any, is within the noise.
What remains to try is a rehearsal of these faults in each process, clients included, before the hot methods are compiled.

## Options

| Option | Result |
|---|---|
| JIT flags for the trap limits | No gain in the split's window. |
| A lower priority for the compiler threads | No gain in that window. |
| **Initialize the node's classes and derive all its codecs before it opens its stores** | The table above. It loads 1,300 classes in 1.2 to 1.5 s of the main thread's CPU time, which took 2.3 to 4.6 s on the overloaded machine. |
| Also link a copy of each of the 2,575 `invokedynamic` sites (commit "Preload a node's classes and codecs before it starts") | Only executing a site links it, so a copy merely warms the linker. A bootstrap call fell from 173, 222 and 218 µs to 79, 144 and 130. That is about 3 ms per node and split, for 1.2 s more at each start. Removed. |
| Encode and decode a sample of each message | Not built. Constructors validate, so each needs a valid sample. It would save the remaining method handle classes, about 10 per node and split. |
| An AOT cache | No clear gain, in the table above. It also needs a training run with failovers and splits for each build and JDK, and JDK 25 does not archive linked lambdas for ZGC. See [jvm-startup.md](jvm-startup.md) and the class archive in [tail-latency.md](tail-latency.md). |
| A temporary cluster inside the process | Not built. It needs stores, ports and memory of its own, and seconds at each start. It alone would link the lambdas and compile the read path of a returning node. |
| **Derive a client's codecs on a background thread, at the 1,000th call of its JVM** | The table's last row. A short command does not reach that count. |
| **Create a client's TLS engine only for a connected socket** | With two nodes down, each client is refused 40 times per second. TLS work on the I/O threads in the 25 s after a kill fell from 635 and 597 ms to 49 and 1, but in the later two runs most handshakes fell after that window. |

`CodePreloader` follows the class references from `NodeRunner`, and finds the codecs by the calls of `Codec.of`, so there is no list to maintain.
It runs before the node's threads, because two threads that initialize classes in different orders can deadlock.
Nodes with `--lazy-heap` or less than 1 GiB of heap skip it, so local clusters and tests start as fast as before, and small nodes need no more memory.

## A rehearsal in the client

On an idle machine a first split still gave shoppers one second with a p99 of 44 ms. Wall-clock samples of four nodes showed no long task, only about 40 ms of extra work on each loop. The log of loaded classes had the answer in the client:
its first read across partitions kept both I/O threads in class loading and linking for 70 ms. We had looked there only for codecs.

A client cannot host a cluster, but its router needs none. `SplitRehearsal` runs a second router through a split and 20 pages, with answers from memory, on the thread that derives the codecs.
The I/O threads then loaded 12 classes at a split, against 86. The machine had a load average of 75, so the worst seconds of that pair of runs, 106 and 203 ms, say little.

## Open

- [moments-of-change.md](moments-of-change.md) found further causes, and reverses the verdict on the trap limits.
- Refused connections still cost the I/O threads 330 to 910 ms of stack traces in those 25 s, inside the JDK and Netty.
