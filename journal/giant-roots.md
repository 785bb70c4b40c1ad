# Giant roots: when to split, and how

All process figures come from 12 or 24 nodes that shared 22 cores with other work, at load averages of 50 to 190, one run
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

## Open

**The last 10 orders are slower after a million newer ones are deleted.** The read has to cross the emptied pieces: the median
rose from 5.0 to 15.6 ms. The coordinator now remembers the version at which a piece was empty and only validates it, which
removes the additional round trips but not the additional messages. It now rises by a factor of 1.6 with stripes and 4.7 with
ranges. Removing that needs merges of arcs.

**Writes are refused when the nodes lack CPU.** At 10,500 orders a second and a load average up to 190, the client's load
shedding refused 1.5% of the orders; at 8,000 and a load average of 100, 0.09%. No run had idle cores, so a
contribution of the split itself is not excluded. Shedding only after an answer has taken a tenth
of the timeout made goodput collapse in the overload model, and was dropped.
