# Giant roots: when to split, and how

Up to "The stall at the first split", process figures come from 12 or 24 nodes that shared 22 cores with other work, at load averages of 50 to 190, one run
each. Counts and shares are reliable. Latencies are mostly waits for a core, and only compare within one run.

## Problem

One seller reaches 5 million orders and 30% of all writes. Its bytes and its writes must spread, without cutting any other
root, and without splitting forever on a load that no split can spread. Arcs never merge, so a wrong split is permanent.

## Detection

Counting per root would cost every write a map update. Instead, the controller takes the per-arc figures that it already has,
and surveys only the ten hottest arcs (256 sampled positions) and the ten with the most bytes beyond their hash width (a scan,
repeated when the root may have doubled).

A split for writes must pass a test on fresh data: the boundary from one sample has to divide the next one, or the next one has to
lie above the highest key of the first. One rule thus rejects a hot document, descending ids and sweeps.

Four pieces is the least that keeps every node below a third; three gives exactly a third.

## Ranges and stripes

24 nodes of 1.5 GB with default cluster settings, full-size orders (4.9 GB),
`arcstore bench --giant-seller 5000000 --growth-rate 6000 --rate 2000 --warmup 40`. The two runs overlapped.

| | Increasing ids: stripes, then ranges | Random ids: ranges |
|---|---|---|
| Pieces, nodes | 30, 24 | 32, 24 |
| Largest share of the seller's writes on one node | 25.6% | 13.7% |
| Busiest node over the mean | 1.45 | 1.12 |
| Refused orders of 5.0 million | 0 | 3,891, all in the first 10 s, around the first split |
| Bytes migrated in the whole cluster | 0.85 GB | 8.9 GB |
| Other roots split; nodes per shopper page | 0; 2.01 | 0; 2.00 |
| Seller's page during growth, p50 and p99 | 37 ms, 938 ms | 23 ms, 1,368 ms |
| Shopper's page during growth, p50 and p99 | 9.5 ms, 381 ms | 10.9 ms, 350 ms |
| Last 10 orders without traffic, p50 | 4.0 ms | 0.8 ms |
| The same after a million newer ones were deleted | 6.2 ms | 3.9 ms |
| Document stores before and after deleting all orders | 7,162 MiB, 598 MiB | 7,357 MiB, 578 MiB |
| Cursor passes; wrong answers | 62; 0 | 27; 0 |

The two other combinations were not run on processes, since neither can spread writes: ranges leave every append on the last
piece, and stripes above the highest key receive almost no random id.

Random ids spread with ranges alone, and the last 10 orders stay in one piece. But all pieces grow together, and each
doubling moves half of the root. Increasing ids need stripes: in simulation one node applies 100% of the appends without them.
Stripes put four pieces into each read of the newest orders. In return almost nothing moves, because a full stripe is cut at its
newest child and only the empty end is placed elsewhere.

## What failed

| Symptom | Cause | Change | After |
|---|---|---|---|
| 256 concurrent batches fell from about 450 to 2.5 a second after a split, and then timed out | When a transaction ended, every waiting batch was logged again, and all but one were blocked again | The waiting writes share one transaction, and those before the first failure commit | 90 to 250 a second, during the moves |
| 90 conflicts per 100 reads across pieces | The first commit hold of 8 ms was shorter than a read on a busy machine | The hold is four times the mean attempt | 2 to 3 per 100 |
| 8 GB copied to spread a root of 1.5 GB | At the lowest migration rate, the log tail of a hot piece outgrew the retained log, and its snapshot started over | A transfer whose projected tail is too large does not yield to reads | 2.6 GB at that size, but at a lower write rate and with more memory, so not a like comparison |
| Stripes came only after about 600,000 orders | Isolating the root was a split of its own, after which it was measured again. Leader balancing could also move the controller, which discards all rates. | The stripe split isolates the root itself, and the controller's leader stays | Before 110,000 orders, at 6,000 instead of 10,500 a second |
| Deleted data seemed to keep its disk space | The measurement included the logs, which keep a bounded number of recycled segments | Measure the document stores | See the table |

## The stall at the first split

We had blamed the split for the refused orders. That was wrong. On 12 cores, the first of 41,030 refusals came 8 s after the traffic began, and no
split for writes happens before 10 s. The scheduler's per-thread counters showed the cause: in their first 80 s the 24 JVMs spent 364 CPU-seconds compiling
and 266 in their event loops, and the busiest loops waited for a core two to three times as long as they ran.

The benchmark also hid the split itself, which fell into its warm-up. It now warms up with the ordinary traffic, then starts the seller at its full rate
within the measurement. **Refusals ended with more cores, before any change below:** one build refused 32,877 orders on 12 cores and none on 21. We did not
repeat the run on 12 cores afterwards.

A stall remained. A profile of the seller's leader in steps of 100 ms, and the count of installed snapshots, led to these changes:

| Finding | Change | Effect by itself |
|---|---|---|
| The growing arc outweighed all others, so the planner emptied its three nodes and refilled them after the split. Each piece then displaced 15 more arcs. | A piece counts as 2 mean arcs, and an unsplit root's first 256 MiB do not count | 47 replicas moved around the first split; 464 in a run without the second rule |
| The new pieces could stay on three nodes for 7 s, and 229 MB then moved | A new piece skips the planner's 5 s of damping | Not measured; runs in which they moved at once copied 45 and 76 MB |
| The split reloaded 32,768 write results for each of seven pieces: about 50 ms on the leader's loop | Array copies | Not separated from the next rows |
| The routes were computed again for each queued write that the split refused: 28 ms | Reuse the last routes | |
| The first writes to a piece had a floor index of 0 | Start at the split index | |

The worst 2 s window of shoppers' pages had a p99 of 82 to 195 ms in three of four runs with some of these changes (55 ms in the fourth), and 52 ms with all of them and a heap
allocated at the start. Before them it was 86 ms, so the gain in latency is within the spread. Each is one run on 21 cores shared with builds.

| Also tried, once each | Result |
|---|---|
| Delay byte balancing by 30 s instead of discounting the root | Worked in two runs of three. In the third, 464 replicas moved. |
| C1 only, on 12 cores | No refusals, but the seller's page settled at a median of 50 ms against 13 |
| No uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). A hot node logs 120 to 190 traps in the 2 s of the split. | Less compiling and the same stall: shoppers' p99 21 against 23 ms over the first 24 s |
| Nice 10 for C2, and a 0.5 ms scheduler slice for the loop and the log | 24 against 32 ms, which is within the spread |

## Full runs with seals

Nodes of commit 5229320, on 22 cores; [cross-arc-protocols.md](cross-arc-protocols.md#emptied-pieces) has the design of seals. A read of the last 10 orders involved 9 nodes before the deletes and 11
after with stripes, and 5 and 3 with ranges. The first 1,000 reads after the deletes had a p99 of 5.6 and 4.7 ms, against 1.9 and 1.7 ms five seconds later.

These figures are from one run each, with 10,500 orders and 5,000 pages a second. The 24 nodes and the load generator shared 22 cores
of a 32-core AMD EPYC virtual machine, whose other cores and disk served another cluster.

| | Increasing ids | Random ids |
|---|---|---|
| Failed requests; wrong answers | 0; 0 | 0; 0 |
| Partitions; nodes that hold them | 30; 24 | 32; 24 |
| Largest share of the seller's writes on one node, after the growth | 25% | 13% |
| Writes of the busiest node over the mean, after the growth | 1.36 | 1.07 |
| Other roots split; nodes per shopper page | 0; 2.00 | 0; 2.00 |
| Shopper's page, p50 and p99 | 0.7, 5.4 ms | 1.0, 10 ms |
| Of 48 windows of 10 s, those with its p99 above 15 ms; the worst | 2; 33 ms | 4; 23 ms |
| Seller's page, p50 and p99 | 3.1, 25 ms | 3.1, 24 ms |
| Windows with its p99 above 15 ms; the worst | 9; 516 ms | 15; 204 ms |
| Seller's orders, p50 and p99 | 2.5, 17 ms | 2.9, 34 ms |
| Last 10 orders, p50 before and 5 s after deleting a million newer ones | 1.4, 1.1 ms | 0.86, 0.82 ms |
| Document stores before and after deleting all orders | 6,931, 617 MiB | 7,425, 661 MiB |

The p99 of each window, in ms. A window has only about 300 pages of the seller, so one stall of 0.1 s decides its p99.

| Start, s | Increasing: shopper | Seller's page | Order | Random: shopper | Seller's page | Order |
|---|---|---|---|---|---|---|
| 0 | 33 | 516 | 672 | 22 | 152 | 142 |
| 10 | 4 | 14 | 14 | 19 | 204 | 58 |
| 20 | 2 | 8 | 8 | 4 | 11 | 9 |
| 30 | 3 | 10 | 14 | 4 | 8 | 8 |
| 40 | 2 | 10 | 7 | 3 | 11 | 6 |
| 50 | 2 | 6 | 7 | 4 | 7 | 7 |
| 60 | 6 | 17 | 14 | 4 | 8 | 7 |
| 70 | 9 | 21 | 19 | 4 | 9 | 49 |
| 80 | 23 | 122 | 75 | 3 | 8 | 14 |
| 90 | 5 | 14 | 9 | 4 | 6 | 7 |
| 100 | 5 | 13 | 10 | 11 | 30 | 21 |
| 110 | 2 | 6 | 6 | 9 | 27 | 17 |
| 120 | 2 | 6 | 7 | 5 | 10 | 46 |
| 130 | 2 | 6 | 9 | 4 | 8 | 7 |
| 140 | 2 | 7 | 5 | 4 | 10 | 8 |
| 150 | 8 | 51 | 39 | 4 | 8 | 7 |
| 160 | 2 | 6 | 7 | 5 | 8 | 8 |
| 170 | 2 | 6 | 5 | 5 | 9 | 7 |
| 180 | 2 | 6 | 6 | 4 | 8 | 7 |
| 190 | 4 | 10 | 8 | 7 | 15 | 12 |
| 200 | 3 | 8 | 41 | 13 | 23 | 18 |
| 210 | 4 | 9 | 6 | 14 | 51 | 55 |
| 220 | 10 | 44 | 25 | 11 | 20 | 16 |
| 230 | 5 | 11 | 9 | 11 | 23 | 38 |
| 240 | 5 | 10 | 10 | 7 | 16 | 12 |
| 250 | 5 | 10 | 12 | 9 | 13 | 13 |
| 260 | 4 | 19 | 8 | 7 | 11 | 13 |
| 270 | 4 | 11 | 8 | 6 | 10 | 8 |
| 280 | 4 | 10 | 8 | 6 | 14 | 9 |
| 290 | 4 | 12 | 8 | 6 | 10 | 8 |
| 300 | 6 | 28 | 15 | 5 | 10 | 7 |
| 310 | 2 | 6 | 6 | 5 | 11 | 8 |
| 320 | 2 | 5 | 13 | 6 | 7 | 8 |
| 330 | 2 | 8 | 5 | 5 | 6 | 7 |
| 340 | 2 | 5 | 5 | 5 | 9 | 6 |
| 350 | 3 | 7 | 10 | 4 | 11 | 6 |
| 360 | 3 | 7 | 6 | 4 | 7 | 7 |
| 370 | 4 | 18 | 13 | 4 | 5 | 6 |
| 380 | 2 | 6 | 6 | 7 | 14 | 10 |
| 390 | 2 | 7 | 5 | 7 | 15 | 15 |
| 400 | 1 | 4 | 4 | 13 | 25 | 19 |
| 410 | 2 | 5 | 5 | 23 | 41 | 142 |
| 420 | 2 | 5 | 9 | 17 | 104 | 72 |
| 430 | 2 | 5 | 6 | 14 | 26 | 47 |
| 440 | 2 | 8 | 6 | 9 | 17 | 20 |
| 450 | 4 | 13 | 33 | 6 | 12 | 16 |
| 460 | 2 | 6 | 32 | 5 | 11 | 9 |
| 470 | 3 | 9 | 6 | 5 | 11 | 9 |

## Open

- **The first split** hits a loop that is already 65% busy, so its backlog drains slowly. It loads classes for about 35 ms, and every queued write is
  refused, sent again and validated again. Handing those writes to the local piece would avoid the retries. [tail-latency.md](tail-latency.md) has a later profile.
- **With random ids all pieces reach the size limit together.** At 410 s, compactions after their moves took 5.2 cores. Staggering those splits is untried.
- **The seller's page is slow about every 70 s with stripes**, which matches the cuts and moves of their tails. We have no profile of that.
- The stall on the [fleet](fleet.md) was not measured again.

## A split refused for too few documents

`GiantRootIT` failed in one of three full builds: `split` refused a root that had just received 100 documents. Reading the code gave two stale counts, and we did not
determine which one it was. The controller's last report of the arc could predate the writes, so a root now gets its own arc before its count is judged. And a new
piece reported zero documents as exact until the store had written the batch that starts counting it, so it now reports an estimate until then.
