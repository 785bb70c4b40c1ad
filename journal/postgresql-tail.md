# Why PostgreSQL's p99 was hundreds of milliseconds

In the production profile its page p99 was 480 to 500 ms at 3,000 pages/s per node. We suspected our set-up: three replicas share one memory limit and one disk.

Each variant ran once on an idle machine of 32 cores, on the same loaded data and in this order: 9,000 pages/s, 40 s of warm-up from a cold cache, and 50 s measured.
Meanwhile `ps` sampled the kernel function in which a server process was blocked, 400 times.

| Variant | Page p99, ms | Write p99, ms | CPU per page, µs | Blocked samples: page reads; write throttling |
|---|---|---|---|---|
| As before: 3,300 MiB together, 512 MiB of buffers each | 451 | 1,139 | 323 | 2,537; 255 |
| No memory limit | 1.6 | 22 | 278 | 53; 15 |
| `backend_flush_after=256kB` and a busy background writer | 77 | 401 | 355 | 1,645; 199 |
| 256 MiB of buffers | 276 | 602 | 338 | 1,162; 128 |
| A limit of 1,100 MiB for each replica | 183 | 311 | 314 | 842; 66 |
| **Direct I/O, 850 MiB of buffers, a busy background writer** | **48** | **82** | **315** | 949 in direct I/O; under 16 |
| Separate limits, 256 MiB, early flushes and a compressed log (the host delayed the CPUs by 66 s) | 1,028 | 676 | 393 | 1,595; 174 |
| As before, again (delayed by 185 s) | 180 | 274 | 390 | 1,298; 90 |

- The guess that the *shared* limit causes the tail was wrong: separate limits left 183 ms, within the spread of the two unchanged runs.
- The processes wait for page reads, while others are throttled in writeback. Without a limit, 4 GB of dirty pages simply stay in memory. With one, the kernel flushes them in bursts, and reads queue behind those on the one disk. That reading of the samples is an inference.
- Direct I/O cut the tail at the same CPU cost, so `scripts/benchmark` now uses it under a memory limit. PostgreSQL 18 still lists that setting among its options for developers.

48 ms remain, with three replicas writing to one disk, which no production system does. Arcstore's nodes share that disk too, but write sequentially. So a comparison of tails must name the shared disk.
