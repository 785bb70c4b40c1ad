# The production profile: 0.2.0, a587be5 and PostgreSQL

0.2.0 lost this profile: in single runs, a page cost 326 µs at 3,000 pages/s per node and 571 at 750, against 241 and 351 for a tuned PostgreSQL. The requirement was half of
that CPU time, and 1.4 times PostgreSQL's pages per CPU-second. This entry measures the sum of the changes in [event-loop.md](event-loop.md), [page-path.md](page-path.md) and
[compressed-values.md](compressed-values.md). **They gave 1.4 times the pages per CPU-second of 0.2.0. PostgreSQL is still cheaper, so all three CPU requirements are missed.**

## Method

The options are those of [`scripts/benchmark-production`](../docs/internals/benchmark.md#the-production-profile): three replicas, TLS, 100 clients or PostgreSQL's best pools, 540,000 shoppers
loaded with `--interleaved-load`, and 3,300 MiB for the three replicas with their page cache. A run has 90 s of warm-up and 300 s of measurement. PostgreSQL is 18.6 from
conda-forge, as `scripts/peers` tunes it, after `CLUSTER`.

**The three systems ran at the same time on one virtual machine** of 32 AMD EPYC cores, because 18 consecutive runs did not fit the available hour. A temporary script replaced `scripts/benchmark` for that:

- Each system had its own memory cgroup, 6 cores for its replicas and 4 for its load generator. The core sets rotated after each pair of runs.
- **They shared one disk**, the memory bandwidth and the processor's caches. One system's checkpoint or compaction can be another's worst window, so the tails are not those of a system alone.
- The data was loaded once. Six runs followed, alternating between 9,000 and 2,250 pages/s, each with restarted servers, an evicted page cache and a new schedule, which the three systems shared. Each run added its orders to the data.
- Disk reads come from each system's `blkio` cgroup. They include the reads of writes, compactions and verification.
- 0.2.0 is 5018942, the child of 61098cc that adds the profile's options to the benchmark and changes neither the server nor the client. PostgreSQL was driven by the benchmark of a587be5.
- Every page was checked, and no answer was wrong. There was no final verification of all roots (`--verify none`), no election and no OOM kill.

## Medians of three runs

| Pages/s | System | CPU per page, µs | Page p50, ms | Page p99 | Worst window | Write p50 | Write p99 | Errors in all runs | Disk reads per page |
|---|---|---|---|---|---|---|---|---|---|
| 9,000 | **a587be5** | 298 | 1.66 | 16.3 | 47 | 5.5 | 54 | 0 | 0.22 |
| | 0.2.0 | 422 | 1.03 | 144 | failed | 3.0 | 75 | 21,738 | 0.55 |
| | PostgreSQL | 285 | 0.47 | 74 | 537 | 6.2 | 177 | 0 | 0.78 |
| 2,250 | **a587be5** | 511 | 1.38 | 3.8 | 10.4 | 4.1 | 21 | 0 | 0.25 |
| | 0.2.0 | 729 | 0.75 | 4.3 | 66 | 1.6 | 19 | 0 | 0.57 |
| | PostgreSQL | 394 | 0.46 | 2.4 | 44 | 6.0 | 90 | 0 | 1.52 |

CPU is that of all replicas, with the writes (0.195 for each page). Pages are shoppers' pages. The worst window is the highest page p99 of 30 windows of 10 s; "failed" means that over 1% of
a window's pages failed. Write p50 is the median of the windows' medians.

| | Required | Measured; the range over simultaneous runs | |
|---|---|---|---|
| Pages per CPU-second at 9,000, over 0.2.0 | 2 | 1.41; 1.35-1.42 | **Missed** |
| The same over PostgreSQL | 1.4 | 0.95; 0.92-0.96. 0.2.0 had 0.68. | **Missed** |
| At 2,250, over PostgreSQL | 1 | 0.77; 0.74-0.89. 0.2.0 had 0.54. | **Missed** |
| At 2,250, over 0.2.0 | | 1.43; 1.40-1.44 | |
| Disk bytes over JSON bytes, after the load | 35% | 34.2% | Met |
| Added to the median page | At most 1 ms | 0.63 at 9,000; 0.64 at 2,250 | Met |
| Added to the median write | At most 3 ms | 2.5; 2.6 | Met |
| Disk reads for a page in no cache | 1.7 | Not measured here: the reads above average over cached pages too. [compressed-values.md](compressed-values.md) has cold pages. | |

The added latencies are the differences from 0.2.0, so they include every change and not only batching.

## Every run

| Pages/s | System | Run | CPU per page, µs | Page p50, ms | Page p99 | Median window | Worst window | Windows over 15 ms | Write p50 | Write p99 | Errors | Reads per page | KB read per page |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 9,000 | a587be5 | 1 | 312 | 1.69 | 16.3 | 12.7 | 47 | 12 | 5.8 | 70 | 0 | 0.224 | 7.1 |
| | | 3 | 298 | 1.66 | 13.9 | 10.3 | 43 | 8 | 5.3 | 54 | 0 | 0.218 | 6.0 |
| | | 5 | 297 | 1.66 | 20.2 | 11.5 | 205 | 8 | 5.5 | 49 | 0 | 0.233 | 6.7 |
| | 0.2.0 | 1 | 422 | 1.05 | 1,368 | 14.3 | failed | 14 | 3.1 | 95 | 16,867 | 0.550 | 9.4 |
| | | 3 | 421 | 1.03 | 144 | 8.6 | failed | 11 | 2.8 | 75 | 2,211 | 0.529 | 8.9 |
| | | 5 | 422 | 1.01 | 117 | 12.2 | failed | 12 | 3.0 | 65 | 2,660 | 0.554 | 9.5 |
| | PostgreSQL | 1 | 287 | 0.47 | 528 | 2.6 | 836 | 7 | 6.6 | 3,326 | 0 | 0.766 | 9.0 |
| | | 3 | 278 | 0.47 | 10.4 | 2.2 | 229 | 6 | 6.1 | 110 | 0 | 0.782 | 7.1 |
| | | 5 | 285 | 0.47 | 74 | 2.6 | 537 | 5 | 6.2 | 177 | 0 | 0.875 | 7.8 |
| 2,250 | a587be5 | 2 | 474 | 1.37 | 3.8 | 3.3 | 10.4 | 0 | 4.0 | 21 | 0 | 0.243 | 13.9 |
| | | 4 | 523 | 1.40 | 5.2 | 3.7 | 13.6 | 0 | 4.3 | 39 | 0 | 0.253 | 14.6 |
| | | 6 | 511 | 1.38 | 3.6 | 3.6 | 4.4 | 0 | 4.1 | 7.8 | 0 | 0.261 | 14.8 |
| | 0.2.0 | 2 | 681 | 0.70 | 4.3 | 3.1 | 66 | 2 | 1.5 | 19 | 0 | 0.543 | 17.0 |
| | | 4 | 733 | 0.76 | 7.4 | 3.7 | 93 | 5 | 1.7 | 40 | 0 | 0.574 | 17.1 |
| | | 6 | 729 | 0.75 | 3.5 | 3.5 | 5.0 | 0 | 1.6 | 4.8 | 0 | 0.565 | 17.5 |
| | PostgreSQL | 2 | 394 | 0.43 | 2.4 | 1.5 | 44 | 2 | 5.9 | 90 | 0 | 1.517 | 13.7 |
| | | 4 | 466 | 0.47 | 20.4 | 2.0 | 149 | 6 | 6.2 | 285 | 0 | 2.096 | 20.5 |
| | | 6 | 377 | 0.46 | 2.1 | 1.9 | 39 | 1 | 6.0 | 10.4 | 0 | 0.973 | 8.5 |

At 9,000 pages/s the load generators used 2.4, 2.1 and 1.5 of their 4 cores, in the table's order, and their send delay p99 was at most 0.5, 1.4 and 0.2 ms. The client's CPU time therefore rose by 13% since 0.2.0.
Reads that touched a third owner were 1.7 to 1.8% at 9,000 pages/s and 0.7 to 1.0% at 2,250; for 0.2.0, 0.9 to 1.1% and 0.1 to 0.3%.

## Disk space

The generator's documents for this dataset sum to **6.47 GB** (6,174 MiB). The 5.9 GB that we had quoted is too low. The ratios divide by three times 6,174 MiB. This is one load.

| After the load | All files without ballast, MiB | Over JSON | Tables only | Load, s | Tables after six runs, MiB |
|---|---|---|---|---|---|
| a587be5 | 6,330 | 34.2% | 32.9% | 408 | 7,401 |
| 0.2.0 | 9,560 | 51.6% | 51.0% | 408 | 11,666 |
| PostgreSQL, with its WAL | 23,888 | 129% | | 611, with `CLUSTER` and new standbys | |

From run 3 on, the shared disk had only 8 to 11 GiB free. The files other than tables then grew by 2.4 GiB for a587be5 and 10.3 GiB for 0.2.0, as the
[ballast](../docs/operating/disk-space.md) does below 16 GiB; we did not list them.

## What the runs show

- **No system kept every window within 15 ms at 9,000 pages/s**, so the CPU figures at that rate are not at a rate within budget. At 2,250 only a587be5 did, in all three runs.
- a587be5 had no error, where 0.2.0 failed requests in every run at 9,000. The error codes were not recorded.
- PostgreSQL's typical window is much better: 2.6 ms against 11.5 at 9,000 pages/s. Its worst windows are worse.
- Both Arcstore versions had their worst window at the same time in runs 2 and 4, which suggests the shared disk or the shared schedule. We did not separate the two.
- CPU per page is above the earlier single runs for both unchanged systems: by 28 to 29% for 0.2.0, and by 12 to 18% for PostgreSQL. The concurrent systems are a possible cause.
  Compare the ratios, and do not set 298 µs against the earlier 326.
- A straight line through the two rates gives a587be5 a fixed 0.64 cores and 227 µs for each further page. For 0.2.0 that is 0.92 and 319, and for PostgreSQL 0.33 and 248.
  The loss to PostgreSQL is therefore in the part that does not grow with the rate: timers, wake-ups with small batches and background work are candidates, and no profile was taken here. [cpu-by-cause.md](cpu-by-cause.md) has one.
