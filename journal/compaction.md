# Flushes and compactions

They were the largest row of the [page's profile](page-path.md#what-stands-in-the-way) outside the event loop, and LZ4 was over half of them. They also come in bursts:
three replicas take the same writes, so they compact together, and in one [stall](tail-latency.md) compactions held 2.8 cores.

Three nodes of 8 GiB shared six cores and one disk, at 35,000 writes/s for 60 to 70 s. The load is 200,000 shoppers into nodes of 2 GiB on 12 cores.
One run for each figure, while builds used other cores and the same disk. Each option is one call in `RocksOptions`; commit 855c456 adds both.

| Level 0 and the next level | Rate limiter | Flushes and compactions, cores | Writes per CPU-second | Write p99, ms | p99.9 | Load, s |
|---|---|---|---|---|---|---|
| **LZ4** | **None** | 0.94 | 7,838 | 20 | 53 | 21.1, 20.5, 20.3 |
| Uncompressed | None | 0.38 | 8,982 | 51 | 159 | 31.5 |
| Uncompressed | Self-tuning, from 100 MiB/s | 0.48 | 8,823 | 22 | 55 | 26.2, 25.0 |
| Uncompressed | Self-tuning, from 200 MiB/s | | | | | 26.7 |

- Without compression a compaction writes as fast as the disk takes it, and the log's syncs wait behind it. LZ4 had been an accidental rate limiter.
  With two clusters on the disk, one of them uncompressed and unlimited, both had a write p99 of 140 ms.
- The third row gains 13% in writes per CPU-second at an equal tail, and **makes a bulk load 22% slower** where three replicas share a disk. We took it at first, because pages come first.
- The gain shrinks as the store grows. The two levels hold at most about 2 GiB, and with 75 GB per node most compactions are below them.
- An earlier trial of an uncompressed level 0 alone had shown no gain. It ran for 20 s, and missed that the larger cost is rewriting the next level.

Three alternating runs compared d5d9e29 with 855c456, which also has the other changes of [tail-latency.md](tail-latency.md). Writes per CPU-second rose from 8,590-9,320 to 10,910-11,820.
**Pages gained less than we expected, and within the spread**: 26,570-30,260 to 28,600-33,570 at 85,000 pages/s. Their worst 10-second p99 was 38, 41 and 15 ms before, the first on a contended host, and 12, 8 and 13 after.

## Why it was reverted

We had measured only data that fits in memory. One run of `scripts/benchmark-cold`, against an earlier one with LZ4 on another machine:

| Pages/s | Per CPU-second, LZ4 | Uncompressed | Page p99 in ms, LZ4 | Uncompressed |
|---|---|---|---|---|
| 20,000 | 4,720 | 3,540 | 6.1 | 12.8 |
| 26,000 | 6,070 | 4,620 | 6.6 | 17.2 |
| 32,000 | 6,870 | 6,330 | 13.8 | 20.6 |

After the load the data took 3.2 times the memory instead of 2.4. Disk reads fell from 21 to 4 KB per page over the three rates, which fits compactions that were still catching up.
Cold data is the marketplace's real case, so c6bdf3a compresses every level again, at the price of the cheaper writes. Cold pages then reached 5,850, 5,690 and 7,040 per CPU-second, at a p99 of 4.2, 10.8 and 16.0 ms.

The price was higher than we had thought: in memory, pages fell to 26,230-28,140 per CPU-second, and their worst windows rose to 30-64 ms. The limiter with LZ4 might keep the
shorter tail without the cost to cold data. It has not been measured.
