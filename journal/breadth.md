# Every operation, small and large

## Method

`arcstore bench operations --seconds 1` on three local nodes with `--memory 2g` and one gateway: one call at a time, every answer checked.
The stall is the longest round trip of a request that needs no work, sent to every node each millisecond during a call; the tables give its
median over the calls. A page would hide a stall, because the client hedges.

All processes shared a 32-core machine with unrelated builds and tests, at a load average of 58 to 90. The times are therefore inflated and
noisy, the small rows are barely warmed up, and any call that lasts a second shows a stall of 10 to 30 ms from scheduling alone. Use them
for ratios only. Later figures are in [superseded-performance.md](superseded-performance.md#other-figures).

## Results

Medians in milliseconds, from one run after the change in the next section. Subtrees and imports have documents of 300 bytes; a deep one has 32 segments.

| Operation | Java | HTTP | Command | Stall (first column with a value) |
|---|---|---|---|---|
| put 1 KiB | 9.7 | 25 | 2,187 | 8.2 |
| get 1 KiB | 2.7 | 12 | 1,438 | 2.0 |
| patch 1 KiB | 5.6 | 14 | 1,491 | 2.4 |
| put 409 KiB | 17 | 32 | 1,568 | 5.6 |
| get 409 KiB | 4.7 | 15 | 1,528 | 1.8 |
| patch 409 KiB | 14 | 20 | 1,283 | 5.0 |
| put 4095 KiB | 68 | 134 | 1,372 | 29 |
| get 4095 KiB | 14 | 34 | 1,285 | 3.9 |
| patch 4095 KiB | 46 | 58 | 1,475 | 6.2 |
| batch 1000 x 160 B | 11 | 20 | 2,308 | 4.1 |
| batch 1000 x 1600 B | 24 | 73 | 1,823 | 6.4 |
| batch 1000 x 16000 B | 258 | 509 | 2,508 | 60 |
| read 10 wide | 1.3 | 7.5 | 1,282 | 0.8 |
| read 10 deep | 1.2 | 6.7 | 1,486 | 0.8 |
| delete 10 | 3.4 | 7.9 | 1,544 | 1.4 |
| read 10000 wide | 22 | 97 | 1,809 | 7.2 |
| read 10000 deep | 30 | 187 | 2,612 | 8.7 |
| delete 10000 | 6.1 | 11 | 2,044 | 2.8 |
| read 100000 wide | 234 | 853 | 19,890 | 21 |
| read 100000 deep | 370 | 1,835 | 22,856 | 17 |
| delete 100000 | 3.8 | 10 | 1,601 | 1.7 |
| import 100000 |  |  | 7,471 | 51 |
| export 100000 |  |  | 8,639 | 47 |
| import 1000000 |  |  | 27,644 | 248 |
| export 1000000 |  |  | 14,432 | 46 |

Ten times the size costs at most 12.5 times the time. A recursive delete is one range tombstone, so it does not grow at all.

## Parsing on the event loop

The worst gap was the stall. A leader validated JSON on its event loop, and all three replicas merged a patch there at the same moment, so
no hedge could avoid it. Writes above 64 KiB are now validated on a worker. A run of log entries merges 64 KiB on the loop; the entry that
exceeds this is evaluated on a worker while its arc waits. The result does not depend on where it is computed. At most two such tasks run
at once, since they borrow the threads of cold reads.

The same build with the two thresholds disabled and enabled, alternately on new clusters, through the Java client. Put and batch show the
gain of validation alone, and patch that of merging alone.

| | Stall on the loop | Stall off the loop | Time on the loop | Time off the loop |
|---|---|---|---|---|
| put 4 MiB | 104, 76, 76 | 36, 28, 29 | 144, 116, 120 | 113, 128, 124 |
| patch 4 MiB | 45, 40, 37 | 12, 11, 16 | 56, 55, 53 | 70, 61, 67 |
| batch of 16 MB | 211, 111, 175 | 93, 70, 54 | 402, 279, 424 | 329, 541, 379 |

The large patch itself became about 20% slower. One run at a load average of 30 had stalls of 8, 4 and 60 ms.

## Copies on the event loop

A 16 MB batch still stalled a node for 57 ms. We had blamed the number of copies, but the profile showed mostly their allocation: a direct buffer
above 1 MiB is not pooled and grows in steps of 4 MiB, and each step faults in new pages, zeroes them and copies again.

From here on, three nodes and the benchmark shared three cores, with data in memory. The probe then also measures the scheduler, so a temporary patch
logged the CPU time of each iteration of the loops. One or two runs per row, each on top of the previous one, in milliseconds:

| Change | Leader's longest iteration, typical | Iterations above 10 ms on all nodes, in 4 s | Probe |
|---|---|---|---|
| None | 45 to 50 | 92, 87 | 72, 76 |
| A large input frame fills one heap array; encoding refers to large arrays; output above 1 MiB stays on the heap and leaves in slices | 13 | 15, with the profiler | 21 |
| The log's thread assembles large records | 9 to 10 | 4, 4 | 20, 20 |
| The validating worker also encodes the command | 7 | 1 | 18 |

One copy per iteration remains: decoding a frame, and later decoding the entry. A read probe still queues behind a large append on the
connection between two nodes, and relies on hedging; that delay was not measured.

## The stall of an import

Few iterations were long. The importer kept 1,024 batches in flight, which is 10,000 records here, and the probe waited behind them. To imitate spare
cores, the importer and the nodes' workers ran at the lowest priority. Medians of three imports of 100,000 records:

| | Stall, ms | Import, s |
|---|---|---|
| 1,024 batches in flight | 39 | 3.7 |
| The node reads 256 KiB per client and iteration, and evaluates plain puts on a fast path | 35 | 4.2 |
| That, and 200 batches | 17 | 3.2 |
| That, and 100 batches | 16 | 3.4 |

We kept only a limit of 2,048 records in the importer. It caps an import at that many records per write latency, so a distant cluster loads more slowly.
A client that sends more at once can still delay others.

## Reads through HTTP and the command line

`read` of 100,000 documents was ten processes, one per page. With `--all` it is one, and takes 1.3 s instead of 10.

For a page of 10,000 documents, the benchmark measured 78 ms through HTTP, `curl` 31 ms, and the Java client 18 ms. So most of the gap is the benchmark's own
HTTP client and its parsing of the reply, which the Java row does not need. The gateway's largest cost was decoding and validating each coordinate, 76 ms per
page with `curl` at 32 segments. It now copies the segments into the text.

## Before and after, on 32 cores

Commits d5d9e29 and bdd3b85 alternated three times, alone on the machine. Its CPUs waited 29, 6 and 246 s for the host's in the runs before, and 12, 37 and 88 s in those after.
One run of each reached a limit of two minutes during the command rows, and a third skipped some of them. Milliseconds, in run order:

| | Before | After |
|---|---|---|
| Stall of a 16 MB batch | 47, 25, 64 | 13, 7.6, 12 |
| Its time | 310, 219, 322 | 226, 180, 205 |
| Stall of a 4 MiB put | 11, 7.7, 12 | 7.2, 6.6, 8.4 |
| Stall of an import | 11, 12 | 9.6, 9.0, 11 |
| 100,000 deep documents through HTTP | 1,095, 860, 1,264 | 641, 551, 799 |
| 100,000 wide documents through HTTP | 598, 488, 738 | 667, 418, 622 |
| 10,000 wide documents through Java | 13, 11, 27 | 21, 15, 22 |

- The batch is within the page budget, but met our goal of 10 ms in only one run. Decoding large frames and entries on a worker is untried.
- The import's earlier stall of 47 ms was mostly a lack of cores or cold nodes, not its window.
- Wide HTTP reads gained nothing measurable. A reply of several MiB may have become slower, since it now leaves in slices; the ranges overlap.

## Ten times the size

Documents of 300 bytes, `--memory 1g`, a new cluster for each size, one run. Memory is the peak resident size in MiB; that of a node includes 512 of preallocated heap.
Each cell has 100,000 documents, then 1,000,000.

| | Seconds | Command or gateway | Largest node |
|---|---|---|---|
| Import, ten per root | 6.8, 36.5 | 311, 425 | 684, 769 |
| Export of those | 2.3, 6.5 | 207, 555 | 688, 772 |
| Import into one root | 4.6, 12.1 | 254, 415 | 721, 793 |
| Export of that root | 2.3, 5.5 | 204, 508 | 728, 784 |
| `read --all` | 2.0, 5.7 | 286, 401 | 754, 1,031 |
| The same through HTTP | 1.2, 4.0 | 234, 598 | 757, 1,031 |
| Recursive delete | 0.9, 0.8 | 94, 95 | 757, 1,032 |

The large import first had 1.9 GB resident with 10 MB of live objects, and `read` 1.3 GB, because G1 sizes its heap by the machine. A young generation of 128 MiB
gave 730 MiB, and a smaller initial heap with it 1,130. Both commands now have a heap limit of 512 MiB. The node that served the large read ended 1 to 2% above its
`--memory`, which includes 35 MiB of mapped files.

## The start of a command

A command is mostly the start of a JVM. `get` of one byte, alternately, in seconds:

| | Wall | User CPU | Creation |
|---|---|---|---|
| No archive | 1.88, 1.62, 1.46 | 1.46, 1.44, 1.35 | |
| Dynamic class-data archive | 1.48, 0.89, 1.13 | 1.00, 0.97, 1.01 | 2.6 |
| AOT cache | 1.30, 1.05, 1.03 | 1.07, 0.97, 1.00 | 5.8 |

The launcher uses the dynamic archive, which gains as much and is cheaper to create. The first successful read-only command writes it, so
that a failed dump cannot change the exit code of a write. The rest is spread thinly; picocli, whose classes are not archived, takes about a
third.

## Left as it is

- `export` above the root scans every arc in turn and filters in the client, so its time follows the size of the cluster. That is why
  100,000 records take over half as long as a million.
- The profile of `import` is flat, led by JSON parsing. A million records took 8.8 s at a load average of 40.

## Two attempts without a gain

Both ran alone on 32 cores, but the host was contended.

A large write grows its input buffer and the codec's scratch buffer several times. We sized the first at once and retained the second, alternately on new clusters.
The stalls, in milliseconds, overlap, so neither change was kept.

| | Buffers grow | Buffers do not grow |
|---|---|---|
| put 4 MiB | 10, 19, 23 | 14, 16, 12 |
| batch of 16 MB | 26, 47, 73 | 36, 59, 45 |

`get` was run five times with each variant. The options were the serial collector, no performance counters, and no JFR events or machine id detection in Netty.

| | Seconds | With the options |
|---|---|---|
| No archive | 1.07 to 1.36 | |
| Dynamic class-data archive | 0.68 to 0.71 | 0.58 to 0.72 |
| AOT cache | 0.67 to 0.76 | 0.59 to 0.73 |

Seven more runs on three idle cores gave medians of 0.67 s with the archive, 0.55 s with the AOT cache, and 0.59 to 0.62 s when either also skipped picocli's time
and SQL converters. With the cache, 171 picocli classes and 231 method handle classes are still defined at each start. It takes 5 s to create, so the launcher is unchanged.
