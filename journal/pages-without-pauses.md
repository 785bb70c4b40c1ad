# Pages of a hot seller without commit pauses

## The problem

Beside 5,000 checkouts per second the split seller's page had a p99 of 78 ms, and requests failed, while 14 of 26 cores were idle. Every page [paused](pages-beside-intents.md) the commits of five partitions until its slowest step returned.
So one late client or node stalled all checkouts and the next pages, and a checkout paid for pauses in each of its three commits. The simulator showed the same without CPU time, as soon as a round trip took 2 ms.

## Options

| Option | Outcome |
|---|---|
| Versions at a timestamp | Not built. Two writes on different partitions can get timestamps against their real order, unless clocks are trusted. |
| Hold acknowledgements instead of commits | Not built. Two readers that arrive at two partitions in opposite orders then see incompatible states. |
| Read all partitions at once, and choose a prefix of the primary's log | Not built. The newest orders are still intents, so their documents need a second round trip anyway. A partition that answers 1.5 round trips late fails the attempt. |
| **Read the primary first, and then the others as they were at that moment** | Chosen. Lateness costs only a longer history. |

## The design

The transactions of one primary become visible in the order of its log, so one linearizable read of it fixes a moment: its time, and the intents that its commit rows list. The client sends that `PrimarySnapshot` to the other partitions.
Each applies the listed intents, and omits the inserts of transactions with a later commit time. `SnapshotScan` has the argument. The page takes two round trips and half the requests, and no write waits.

We had rejected this as failing "with the first plain write to an order". It need not. Any other change conflicts only if it lies in the part of the scan that the result depends on, which is the newest eleven orders of a stripe.
A partition checks that since a validation number which the client knew before the attempt, from its previous page. A leader keeps the necessary `ChangeHistory` only while it is read.

| Limit | Reason |
|---|---|
| Orders must be created with `if_absent` | Only then is the previous state known without a read. |
| One primary, which is also the decider | The snapshots of two primaries are no moment: two pages could each see one of two concurrent transactions. |
| A client must repeat the page | Its first two reads find the primary. |
| Nodes that coordinate still pause | They serve large results and old clients. |

After three conflicts a read pauses commits as before, and its query backs off for 50 ms to 16 s.

## Results

`scripts/simulate --checkout-mix`: 5,000 checkouts and 500 pages per second, no CPU time, one seed. Figures are the p50 and the p99 in ms. "Before" has the old admission too.

| Round trip | Page before | After | Checkout before | After | Failed calls before | After |
|---|---|---|---|---|---|---|
| 0.5 ms | 1.7 / 2.5 | 1.5 / 3.2 | 6.1 / 8.9 | 5.7 / 7.8 | 0 | 0 |
| 1.8 ms | 6.6 / 19.7 | 5.3 / 13.9 | 21 / 47 | 14 / 18 | 0 | 0 |
| 6 ms | 39 / 243 | 18 / 28 | 115 / 368 | 49 / 88 | 264 | 0 |
| 15 ms | | 46 / 56 | | 131 / 150 | | 0 |

[busy-decider.md](busy-decider.md) has the runs on real processes.

## What we got wrong

- **The first simulation gained nothing.** Its seller has 100 items, and the controller had spread their counters over three partitions, so there were three primaries. It now leaves a primary whole until its leader uses 95% of a core.
  The "before" columns are from that run.
- **Overload made clients forget the primary.** Only a successful attempt with pauses named it again, and those failed. A backoff now keeps it.
- **A page never completed** when the primary's step failed synchronously after the deadline, before the other steps had been queued. The fault harness found it twice within 15 minutes.
- 200 general seeds had 7 such reads, so they check nothing here. `HotSellerFaultTest` reaches them in every seed, under the history checker.

`SnapshotPageTest` has the scripts, and `PlantedPageBug` six defects that they catch.
