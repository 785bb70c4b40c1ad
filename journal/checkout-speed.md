# The speed of a checkout

## The problem

A flash sale must reach 3,000 checkouts per second and twice the rate of PostgreSQL, with a goal of 10,000. The commit protocol had never been profiled. `arcstore bench checkout` now measures it, with 100 buyers.

PostgreSQL gets one call of a function that updates the stock last, and no `commit_delay`. On a shared machine 3 connections gave 739 checkouts per second, and 12 gave 526.

## Measurements

One run each, of three nodes on an idle machine with 32 cores.

| Case | Before | After | PostgreSQL |
|---|---|---|---|
| One item | 5,921 | 7,118 | 974 |
| Beside 1,000 sold-out checkouts per second | 4,276 | 6,796 | |
| Seller in four stripes | 4,143 | 5,812 | |
| Two hot items | 215 | 4,478 | 932 |
| 20 sellers | 518 | 599 | 6,256 |

The second run also has other changes of that time, such as shorter delays of syncs under a load of writes.
A plain write costs about as much as in 0.3.1, or less. At 3,000 writes per second on a shared machine, in alternating runs, the three nodes took 535, 467 and 445 µs on 0.3.1, and 496, 381 and 464 µs now.

## What the profile showed

The event loop of the decider's node is the limit. Its profile is flat: encoding takes 17%, applying entries 16%, evaluation 17%, and no method above 6% by itself. The changes below were measured only together, except for the chains.

| Finding | Change |
|---|---|
| A follower relays a step, and the router took whoever answered for the leader. So a decider could send all steps for an arc through a follower. | The relayed answer names the leader. A follower stays in use only while the leader is unreachable. |
| Every step and answer was a frame of its own. | Those of up to 4 KiB share the frames of consensus. The frames of all nodes fell to 1.4 per checkout. |
| Planning decoded and routed the statements of the decider twice, at 5.6% of the loop. | It skips them. |
| A sold-out checkout prepared and aborted all its other parts. | After a failure in its own part, a decider evaluates that part first, until one succeeds (`RecentFailures`). Doing so always would add an evaluation and a load to each success. |
| A second hot counter was locked for two commits. | [Chains of intents](chained-intents.md) |

## Carts of 20 sellers

This case misses by an order of magnitude. Each part is two log entries on three replicas and a load from the store, about 700 µs of CPU time, where PostgreSQL writes one commit record for the whole cart. On a shared machine
the nodes logged 67 entries per checkout instead of 41: with 100 carts in flight a third meet a lock, and the younger one restarts all its parts after 20 ms, while a lock lasts 150 ms or more.

Not built: one entry for the parts of several roots in one arc, which helps only small clusters; a longer wait for wide transactions, worth at most 40%; and finishes that share entries.

## Overload

With 5,000 checkouts per second in open loop for a split seller, beside its pages, twelve nodes collapsed: three event loops were saturated, there were 419 elections, and the pages of shoppers failed. Nothing bounded the transactions in progress.
Each adds rows that a page must read, and once it takes 50 to 100 ms its intents are queried and its steps repeated.

`TransactionAdmission` lets an arc decide 256 at once, which at 10,500 per second allows 24 ms each. A permit also ends after 250 ms, since the transactions of one unavailable participant would otherwise hold them all.
Others wait for about 100 ms and then get `OVERLOADED`. That refusal precedes the validation, which took a fifth of an overloaded loop. A longer queue would make the clients refuse all calls to that node.

### A limit that follows the event loop

A fixed limit is also a limit of the rate: 256 allow 5,000 per second only while a checkout takes under 51 ms. On twelve nodes the median was 53.8 ms, and 8,789 requests failed.
`scripts/simulate --checkout-mix 6000` shows the same without any CPU time, at a round trip of 6 ms. So while transactions wait, each completion now raises the limit by one, up to 1,024.
A poll of the queue that is over 3 ms late lowers it by an eighth, and an expired permit by one.

| Seed | Failed calls of 11,000, fixed | Adaptive | Checkout p50 / p99 in ms, fixed | Adaptive | Page p99 in ms, fixed | Adaptive |
|---|---|---|---|---|---|---|
| 1 | 170 | 66 | 88 / 352 | **115 / 386** | 145 | **196** |
| 2 | 1,056 | 128 | 121 / 636 | 90 / 293 | 339 | 103 |
| 3 | 1,317 | 399 | 98 / 283 | 88 / **302** | 142 | **154** |
| 4 | 3,281 | 0 | 152 / 380 | 78 / 252 | 61 | 60 |

These runs are noisy: they start 1 s after a step from 100 to 5,000 checkouts per second, and replicas move during most. At 5 ms, seed 1 had 0 failed calls with a fixed limit of 256 or 1,024, and **19** with the adaptive one. At 3 ms all three were identical.

We rejected a fixed 1,024 without a run on real processes, because the bound is what ended the collapse. On four real nodes with too little CPU for 5,000 checkouts per second, 14 to 39% of the polls were late, and the mean limit stayed between 256 and 258.
So the change does nothing for a saturated loop, and the busiest one on twelve nodes was at 89%. It has not run there.

## Large results

A decider learns the size of the results only from the votes. `ResultMemory` refuses an attempt whose vote arrives while the others hold the budget, so the last one always continues. Reserving the worst case of 20 MiB first would allow one transaction with gets at a time on a small node.

The gateway had sent the results of batches as small responses, whose budget closes connections. They now take the budget of large responses. A write cannot be repeated to fit it, so its result waits in memory, up to a quarter of the heap, and beyond that gets `OUTCOME_UNKNOWN`.
Of 60 concurrent batches of 16 MB on nodes of 1 GiB, none was cut off: all read-only ones succeeded, and 59 with a write. As transactions, 9 succeeded and 51 were refused without an effect, most because a vote was late.
