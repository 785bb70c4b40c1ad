# Pages of a split root beside transactions

## The problem

A transaction is visible in a root from the entry of its primary on, while the root's other partitions still hold their parts as secondary intents ([commit-protocol.md](commit-protocol.md)).
At first a read waited while its partition had such an intent. A seller with 5,000 checkouts per second always has some, so its page starved, and a decider in another root could block it.

## The design

1. A scan returns, beside each result, an *overlay*: the puts and deletes of the intents that can change it. They have passed the scan's filter, so a put that no longer matches is a delete. Counts are merged as keys, and need nothing more.
2. The attempt also scans the primaries of those intents, for the ids that their commit rows list, and applies exactly those intents. A client remembers the primaries of a query, and scans them in its first step.
3. It validates all of them by a number that also rises with a secondary intent and with a commit row that lists one.

A read inside one partition runs as before, also on an I/O thread, and goes to the node's coordinator only if an intent can change its result. That serves gets and clients of 0.3.1 without a new message.
The step of such a client gets `TOO_LARGE`, the one refusal after which it delegates at once.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The validation number | The last version plus a stored count of those entries | Raising the last version needs no field. But a fenced arc can be a primary that only reads, and its version must not change. |
| Naming a primary | Its arc and split epoch. If the reader knows a later split, a node scans all partitions, and a client delegates. | Its position, which a token with prefixes must not see |
| An intent that is added during a scan | The scan holds a link of a chain to which new intents are appended, and reports them. The chain is cut every 4 MiB. | Comparing the validation number afterwards would fail every cursor page of a hot partition. |
| Deletes | The result continues with a remainder, which skips a deleted subtree. So `hasMore` stays exact. | |
| Backups | The node retains the intents beside its snapshot, and each read names the visible ones. A write intent also clears `is_cluster_snapshot`. | |
| Exports and scans of a whole arc | They ignore intents, since they promise only what was acknowledged. | |
| Seals | Two entries without a lock: an invalidation in the coordinator arc, and then the removal, unless a seal was logged between them | A transaction with a counter in the coordinator arc. It needs a kind of lock and of change that nothing else has, and must pass a fence. |

## What we got wrong

- **We stored the results of large patches in secondary intents**, so that pages need no base. One batch of 32 small patches then took 124 MiB on each node, and a test of real processes failed. A scan now applies the patch to its locked base.
- **Overlays carried every document.** The number of intents is the rate times the latency of a checkout, so a stall made each page more expensive, and that prolonged the stall. In an overloaded run, overlays took 37% of the event loops,
  and 15,793 pages were delegated to nodes. Now a partition with more puts than the scan's limit returns their positions, and the validation fetches the few that are in the result.
- A randomized comparison with one map found two errors within 100 cases. A reply that stopped for its size at the start of a deleted subtree advanced by one position per request. And a put that shrank a document left a reply short.

## Commit pauses on a slow network

On 240 nodes the top seller's page had taken 101 ms at a round trip of 7.6 ms ([where-the-time-goes.md](where-the-time-goes.md)). The simulator reproduced that: 12 nodes, 24 clients, four stripes, 3,000 checkouts and 514 pages per second, and no CPU time.
Figures are the median and the p99 in ms, of one run of 2 s each. The changes are cumulative.

| Mean round trip | 1.8 ms | | 3 ms | | 6 ms | |
|---|---|---|---|---|---|---|
| | Page | Checkout | Page | Checkout | Page | Checkout |
| Ranks of 4 ms | 7.4 / 14.9 | 21 / 32 | 38 / 64 | 65 / 118 | 136 / 309 | 223 / 363 |
| An interval of at least 1.5 times the mean validation | 6.8 / 13.6 | 23 / 35 | 11 / 21 | 50 / 70 | 80 / 127 | 172 / 307 |
| **A partition is scanned first only if its leader is slower than the others** | 6.8 / 13.6 | 23 / 35 | 11 / 21 | 50 / 70 | 31 / 63 | 122 / 185 |

A group of readers holds its pause for a round trip beyond its interval, and the next group waits for that. With a shorter interval the waits add up. They then made leaders look slow, and readers scanned some partitions first and held
their pauses while they waited at the others. Ratios of 1.25, 2 and 2.5 were no better. With slow and lost leaders at 100 pages per second, the p99 of each phase of `scripts/simulate --split-root` stayed within 1.5 ms.

Without pages, a checkout took 16 ms at 1.8 and 56 ms at 6, so pauses still double it on a slow network.

**Pages without pauses** were [built later](pages-without-pauses.md), which outdates this entry's figures, except those of 66111620. We first rejected them. The transactions of one primary are ordered by its log. So a page could take the primary's state as its moment, and only prove that the other partitions had no change of another origin.
That fails with the first plain write to an order, such as a new status, or with a second primary. It would help this benchmark and few sellers.

## On twelve nodes: the target is missed

The target is a p99 of 15 ms for shoppers' pages and the top seller's, without a failed request, at 5,000 checkouts per second. One run of `scripts/benchmark-checkout-mix` on 32 idle cores, at c6c029ae, collapsed instead.

| Checkouts/s | Failed requests | Elections | Event loops at 100% | Reads that nodes coordinated | Wrong answers |
|---|---|---|---|---|---|
| 5,000 | 123,773, shoppers' pages among them | 419 | 3 | 245,845 | 0 |
| 10,500 | 337,459 | 946 | 5 | | 0 |

We reproduced a collapse with four nodes on shared cores. Overlays took 10 to 18% of a loop there. The owners of the stock took turns as its leader, and received 163,000 attempts for 39,000 commits, whose JSON they validated before they refused them.
A leader that is busy with its own arc is later than its idle followers, so the hedges of pages had it [replaced](split-root-leaders.md), 74 times over all partitions. Each replacement aborts the running attempts, and the successor is no faster.

A follower now starts no such check while its arc has 64 transaction rows. The next run had 43 replacements and 75,000 commits, but the machine's load differed, so that is no measurement. Since then the decider also bounds its transactions ([checkout-speed.md](checkout-speed.md)).

One run at 594e8750 has both changes: `--checkout-rates 2500,5000 --duration 20` on the same 32 cores, whose host delayed its CPUs by 262 s in total. Latencies are the p50 and the p99 in ms.

| Checkouts/s | Shopper's page | Seller's page | Seller's checkout | Failed requests | Elections | Busiest event loops |
|---|---|---|---|---|---|---|
| 2,500 | 1.2 / 13.1 | 7.5 / 85.5 | 25.7 / 222 | 218 | 54 | 68% |
| 5,000 | 1.7 / 14.8 | 13.4 / 97.3 | 53.8 / failed | 8,789, `OVERLOADED` | 29 | 89, 50, 49, 48% |

The collapse is gone, and shoppers' pages are within their target. The seller's page misses it sixfold, and requests fail at both rates. A thread that trains dictionaries took 47% of a core in both.

### What remains

**Without CPU time the design meets the target only on a fast network.** `scripts/simulate --checkout-mix 500,1800,3000` runs 5,000 checkouts and 500 pages per second. One seed, with the fixed limit of transactions, while some replicas moved:

| Round trip, ms | Page p50 / p99 | Checkout p50 / p99 | Pages that nodes coordinated, of 1,000 |
|---|---|---|---|
| 0.5 | 1.7 / 2.9 | 6.2 / 9.1 | 6 |
| 1.8 | 6.4 / 18.0 | 21.5 / 37.4 | 155 |
| 3 | 12.2 / 36.5 | 36.9 / 80.9 | 166 |

The real medians at 2,500 and 5,000 per second resemble the rows of 1.8 and 3 ms, on loopback. So we suspect the time that a message waits for an event loop, which under load polls only every 1 to 2 ms ([event-loop.md](event-loop.md)).
The next experiment is a run on idle cores without that delay on the leaders of a split root. Our own machine had a load average of 50 to 70, and could not compare latencies.

**The profile has no large item.** These are shares of the samples of the two busiest event loops, about 1,000 each, on four nodes at 1,500 checkouts per second. They overlap.

| Work | Share | Remark |
|---|---|---|
| Encoding and decoding | 26% | Spread over all records. Fewer messages and copies per checkout would help more than a faster codec. |
| Applying entries | 14 to 18% | |
| Evaluating and proposing | 12 to 14% | |
| Validating requests | 6 to 8% | On the busiest loop JSON is 5.7%, and parsing pointers 1%. The earlier 20% came from an overloaded loop. I/O threads could do it. |
| Scans for the seller's page | 4 to 5% | They run on the event loop, also those that pause no commit. |
| `LockTable.findOldestConflict` | 0.3% | It had 7 to 9% in an earlier profile. |

We changed none of these, since each gain would be smaller than the noise of that machine. All checkouts of a seller whose stock is in one partition pass through one event loop, which was 89% busy at 5,000 per second. 10,500 needs half its work removed, or the stock in several partitions.

**Elections.** That run of four nodes had 40 while it measured. Since their start, the nodes had counted 58 replacements of late leaders, and one node had called itself slow, once. So look at `LeaderCheck` before [slow nodes](slow-nodes.md).
Our guess is that the stripes have under 64 rows, and so lack the exemption of the decider's arc. The counter does not name the arc. A slow node still hands over the hot arc that makes it slow; keeping that arc needs a way to tell this from a slow link, which also multiplies its rows.

**Delegated pages.** With two empty partitions, as for a seller without a profile, clients delegated about 800 of 1,000 simulated pages, and the median at 1.8 ms was 12.8 ms instead of 6.4.
Rounds that nodes coordinate have the lowest rank, so those of several nodes can extend each other's commit pauses to their limit.

**Dictionaries.** A node trains whenever its data has doubled, and then pauses for five times as long. So while a young store grows, up to two of twelve nodes train at a time on average. That is not on an event loop, and we did not measure its effect.

## With pages without pauses: the target is still missed

One run of `scripts/benchmark-checkout-mix --checkout-rates 5000,7500 --warmup 60 --duration 20` at 66111620 had 12 nodes and 9,000 other pages per second on 32 cores, which waited 145 s for their host in 193 s.
Latencies are the p50 and the p99 in ms. No answer was wrong.

| Checkouts/s | Shopper's page | Seller's page | Seller's checkout | Failed requests | Elections | Busiest event loops |
|---|---|---|---|---|---|---|
| 5,000 | 1.6 / 9.3 | 9.2 / 27.6 | 38.1 / 83.5 | 0 | 21 | 76, 73, 62% |
| 7,500 | 9.9 / 1,557 | failed / failed | failed / failed | 116,435 | 150 | 99, 90, 86% |

At 5,000 only the seller's page misses the 15 ms, with 22 to 34 ms in each window of 5 s. 7,500 overloads the cluster, and delays shoppers' pages too. Nodes coordinated 52,608 reads at that rate, and 2 at 5,000.
The load generator then used 5.1 of its 6 cores, and the p99 of its send delay was 94 ms.

## Tests

`IntentOverlayTest` compares 9,000 random reads with one map. `IntentPageTest` and `SealRemovalTest` have the scripts, and `PlantedPageBug` 13 defects that they catch, among them the model's for pages.
Of four defects that we also ran on 120 seeds, those found two: pages that ignore intents in 15 seeds, and pages that apply unlisted ones in 47. They missed a get that ignores intents, and a validation that does.
A client of 0.3.1 read 361 pages and gets beside 846 checkouts of a finalized cluster, once and by hand, without an error or a wrong answer.
