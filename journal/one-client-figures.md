# One client, data in memory

The figures of 0.1.0 and 0.2.0, from before the [production profile](production-profile.md). One client on plain sockets rewards batching that a fleet never gets.

Figures for the [marketplace workload](../docs/internals/benchmark.md), with all nodes on one machine. [fleet.md](../docs/internals/fleet.md) has those for 240 to 1,000
nodes on separate machines. No run returned a wrong answer.

## Targets

| | Target | Measured | Runs | Result |
|---|---|---|---|---|
| Pages per server CPU-second at p99 ≤ 15 ms | 6 × PostgreSQL | 3.8 × (3.7 to 4.0); one run had a p99 of 19 ms | 3 | **Missed**; see the [profile](page-path.md#what-stands-in-the-way) |
| | 30 × MongoDB `linearizable` | 81 × | 3 | Met |
| The same, cold | 2 × the best peer | 2.4 × | 1 | Met, against earlier runs of the peers at half the size |
| Latency at half of capacity, for 20 minutes | p99 ≤ 2 ms, p99.9 ≤ 5 ms | 7.8 and 45 ms | 1 | **Missed** |
| One node killed, paused or partitioned, at 180,000 pages/s on nine nodes | No failed page; p99 ≤ 15 ms in every second | 0.4 and 9.7% of pages failed, both on a contended host | 2 | **Missed** |
| The same at 60,000 and 90,000 pages/s | | No failure and 4 of 95 seconds over budget in two runs; 1.5% of pages failed in one on a contended host | 3 | **Missed** |
| Write stall after a kill | 300 ms | 169 and 194 ms | 2 | Met in those two runs |
| Write stall after a pause or partition | 1 s | 557 to 688 ms | 2 | Met in those two runs |
| Needless elections under full load | None | No change of leader at 85,000 pages/s or 35,000 writes/s | 3 | Met |
| Page p99 during a growth | 15 ms, at most doubled | Shoppers: 2.9 to 4.4 ms per window, from 1.8 to 2.2 | 1 | Within budget on 12 nodes, but the worst window was **2.04 ×**; **missed** on the fleet |
| Page p99 during a drain | 15 ms | Shoppers: 5.5 ms | 1 | Met on 12 nodes; **missed** on the fleet |
| Page p99 during a giant seller's split † | 15 ms in every window | Over budget in 6 of 96 windows for shoppers, and 24 for [that seller](../docs/internals/split-roots.md#measuring) | 2 | **Missed** |
| Durable writes per CPU-second | 3 × PostgreSQL | 2.91, 2.98, 3.29 × | 3 | **Missed** in 2 runs |
| Write p99 at 35,000 writes/s | 10 ms | 9.2, 10.8, 13.3 ms on three nodes | 3 | **Missed** in 2 runs |
| Writes into one arc † | 50,000/s | 50,000/s for 12 s, at p99 213 ms | 1 | Met |
| Migration into an idle new node | 200 MB/s | 237 MB/s | 1 | Met |

[tail-latency.md](tail-latency.md) has the profiles of the missed latencies. Growth, drain and migration are from `scripts/benchmark-migration --duration 60`, at 10,000 pages/s.

## Method

A virtual machine with 32 AMD EPYC cores, 125 GiB and one disk, on a shared host; JDK 25, PostgreSQL 18, MongoDB 8.0. Three replicas of 8 GiB
share six cores, and the load generator has others. There are 50,000 shoppers. Every page is checked; most runs skip the final read-back.

Arcstore's throughput is from three runs of 70 s of commit c6bdf3a, which include compactions, with PostgreSQL run once between them for 15 s. MongoDB, the
[baseline commit](baseline.md) and three more runs of PostgreSQL were measured an hour earlier on another such machine. Ratios compare medians.
Version 0.2.0 serves about 4% fewer pages per CPU-second than build 95c767b ([runs](page-path.md#the-cost-of-the-bounds-on-memory-disk-and-damage)); the figures here predate it.
The runs at half load, through faults and with migration are of 855c456, which left [two levels of the store uncompressed](compaction.md).
**The host withheld up to 6 cores on average in some runs**, which are called contended below. A dagger (†) marks a figure from an earlier series, around commit a676acb.

```sh
scripts/benchmark arcstore --server-cpus 0-5 --client-cpus 8-31 \
  -- --shoppers 50000 --io-threads 6 --rate 85000 --warmup 24 --duration 70
```

For a peer, replace `arcstore` with `postgresql` or `mongodb`, and omit `--io-threads`.

## Latency against load

![Page p99 against the page rate](latency-against-load.svg)

| System | Pages/s | Runs | Pages per CPU-second | Page p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| Arcstore | **85,000** | 3 | 27,010, 28,140, 26,230 | 19, 11, 14; worst 10 s: 64, 30, 34 | 13 to 20 |
| | 42,500 | 1 | 15,960 | 7.8 | 15 |
| | 70,000 † | 2 | 25,330 to 27,630 | 7.7 to 9.7 | 12 to 16 |
| Arcstore, contended | 20,000 † | 1 | 9,340 | 3.4 | 5.2 |
| | 60,000 † | 1 | 24,170 | 17 | 25 |
| | 100,000 † | 1 | 21,290 | **9% of requests failed** | |
| Baseline commit | 30,000 † | 3 | 8,050 to 8,600 | 3.6 to 8.6 | 5.1 to 10 |
| | **40,000** | 3 | 10,980; contended: 10,800, 7,710 | 3.9; 13, failed requests | 6.9; 16, 2,785 |
| PostgreSQL | 35,000 † | 3 | 6,330 to 6,710 | 1.5 to 2.3 | 17 to 34 |
| | **40,000** | 4 | 7,060, 7,040; contended: 6,730, 7,080 | 2.4, 2.5; 598, 1,028 | 40, 67; 4,178, 5,472 |
| MongoDB `linearizable` | **1,500** | 3 | 329 to 341 | 9.2 to 14.9 | 7.8 to 15 |
| | 3,000 † | 3 | 600 to 630 | 430 to 545 | 197 to 272 |

Bold rates are the ones compared. Arcstore serves **2.5 times the baseline's** pages per CPU-second. It then uses 3.1 of the six cores, and its busiest event loop
limits the rate; PostgreSQL uses 5.7. PostgreSQL reads from its primary without checking that it still leads, and has the lower page latency. Arcstore confirms every
read with a second node, and delays a busy loop to batch its system calls.

The run at 42,500 pages/s lasted 20 minutes, with a fault test on six other cores. Page p50 was 2.1 ms, and no request failed. In 35 seconds p99 was above 15 ms, at worst 266.
In the half of the seconds in which the host withheld no time, their median p99 was 3.7 ms. Nine leaderships were gained, a count that includes splits and the planner's transfers.

## Through a failure

`scripts/benchmark-node-faults [PAGES_PER_SECOND]`: nine nodes on 18 cores, and the load generator on the other 14. Per node, 60,000 pages/s is 9 times the fleet's peak, and 180,000 is 27 times.

![Page p99 per second through pauses, a kill and a partition](latency-through-faults.svg)

Worst second of shoppers' pages, and longest write, in milliseconds. One run for each rate, in which no request failed:

| Phase | 60,000/s: p99 | p99.9 | Write | 90,000/s: p99 | p99.9 | Write |
|---|---|---|---|---|---|---|
| No fault | 4.1 | 7.6 | 16 | 5.4 | 9.0 | 18 |
| Five nodes paused in turn for 3 s | 15.5 | 64 | 565 | 20 | 229 | 688 |
| One killed | 8.6 | 16 | 169 | 9.7 | 17 | 194 |
| Its restart on the same cores | 52 | 61 | 76 | 189 | 202 | 228 |
| Partitioned for 10 s, then healed | 8.8 | 19 | 561 | 11 | 20 | 557 |

In both runs the seconds over budget came with a node's return: one when the first paused node woke, and three after the restart. Sellers' pages had a worst p99 of 35 ms during the pauses,
15 after the kill, and 24 in the partition.

**Requests failed in the other runs.** At 90,000 pages/s with 3.3 cores withheld by the host, 1.5% of the pages failed. At 180,000, 0.4% did with 1.7 cores withheld and 9.7% with 5.7,
and most seconds were over budget. Nodes and generator together leave this machine no headroom at that rate.

## Cold data

```sh
scripts/benchmark-cold arcstore 20000,26000,32000
```

Each replica has 4.1 times as much JSON as memory, page cache included, and each shopper's orders are written one at a time over the whole load.
The three replicas share six cores and one memory limit. One run for each system on an otherwise idle machine, with 15 s and a new schedule for each rate.
No request failed.

| System | JSON and memory per replica | Pages/s | Per CPU-second | Page p99, ms | Write p99, ms | Disk reads per page |
|---|---|---|---|---|---|---|
| Arcstore | 8.8 GB, 2 GiB | 20,000 | 5,850 | 4.2 | 5.3 | 0.40 |
| | | **26,000** | 5,690 | 10.8 | 12 | 0.43 |
| | | 32,000 | 7,040 | 16.0 | 16 | 0.38 |
| PostgreSQL † | 4.4 GB, 1 GiB | 6,000 | 1,860 | 7.4 | 17 | 3.9 |
| | | **10,000** | 2,400 | 9.5 | 19 | 2.9 |
| | | 14,000 | 2,760 | 19 | 15 | 2.3 |
| MongoDB `linearizable` † | 4.4 GB, 1 GiB | **1,000** | 240 | 7.3 | 7.4 | 0.44 |
| | | 2,500 | 510 | 15.6 | 15 | 0.48 |

That is 2.4 times PostgreSQL, but **the peers ran at half the size, on another machine of the same type**. At their size Arcstore has
`--memory 512m`, which selects the serial collector, and missed the budget with p99 78 ms at 18,000 pages/s ([details](cold-data.md)).
At Arcstore's size, PostgreSQL served only 2,900 of 10,000 pages/s, at 1,270 per CPU-second; lower rates were not tried.
Arcstore compresses its data to 2.4 times its memory. Disk reads are those of the whole device, for writes and compactions too. Sessions repeat pages,
so only about one page in five is the first of its session.

## Writes

`--mix write-only`, on the same servers after their page measurement. One arc is a new cluster with `--top-seller-share 1 --shoppers 1000`. No write failed.

| System | Writes/s | Runs | Per CPU-second | p99, ms |
|---|---|---|---|---|
| Arcstore | 35,000 | 3 | 9,630 to 10,880 | 9.2 to 13.3 |
| PostgreSQL | 12,000 | 1 | 3,310 | 19 |
| Arcstore, one arc † | 50,000 | 1 | 15,930 | 213 |
