# The page of a split root

## Problem

On 12 machines the top seller's page went from a median of 1.7 ms to between 8 and 21 ms at its split, and to 50 ms with 20 ms of delay on one node. A round trip
took 1.4 ms. Reading the code accounted for the difference:

| Step in 0.2.0 | Round trips |
|---|---|
| Client to an owner of the coordinator arc | 1 |
| Waiting for the round in progress, which equal reads did not join | 0 to 3 |
| Scans on the leaders | 1 |
| Validations on the leaders | 1 |
| Each leader's probe of a follower, after the validation had arrived | 1 |

Every partition was read on its leader, written or not, and the coordinator was one more node that could be slow.

## Can it take one round trip?

No, unless a clock is trusted. Suppose that the read scans P, then a write to P completes, then a write to Q begins and is scanned. Only a message from P that was sent after the scan of Q can
exclude that, or a pause on P that is known to have lasted until then. A pause must expire when its reader dies, so knowing that needs a clock. Versions at a timestamp would need one too.
Two cases do take one: a single partition has the whole result, which is built; or no partition has changed since this client's last read, which is not, because the hot seller never meets it.

## Options

Figures are p50 / p99 in ms **from the simulator**, one run each: 12 nodes, one-way delays uniform between 0.03 and 1.4 ms, no CPU cost, four stripes, 1,500 shoppers' pages and 300 other writes a second.
Shoppers' pages took 1.8 / 2.7 and other writes 3.0 / 4.7 to 5.2. Leaderships did not leave slow nodes in these runs, so a slow leader stayed for the whole 10 s.

With 700 orders and 54 pages a second from 4 clients:

| Coordinator | Page | Order | Page with 30 ms of delay on a follower of one stripe |
|---|---|---|---|
| A node, with the requests of 0.2.0 | 7.7 / 13.8 | 3.1 / 7.1 | 138 / 188 |
| **The client** | 4.5 / 5.3 | 3.0 / 5.9 | 4.5 / 5.2 |
| The client, random ids | 3.8 / 5.0 | 3.0 / 4.9 | 3.8 / 5.1 |

A node that sends probes beside its validations and overlaps its rounds was not built. It would still add the client's round trip of 1.4 ms to the second row, which is 3.3 times the shoppers' median.
The node remains for what needs its replica or its memory budget: seals, large results and old clients. Both run the same `ReadAttempt`.

The scans need no confirmation, so a partition that is not written is scanned on any owner without a barrier or a pause. Only the validation is a linearizable read, with its probe beside it.

## Many clients

We expected independent clients to cost the writes little. At 10,500 orders and 1,000 pages a second from 20 clients, their pauses overlapped and ran to their limit. Making late readers wait had been
[rejected before](cross-arc-protocols.md), because two readers can block each other on two partitions. A rank removes that cycle: a reader waits only for lower ranks. The rank is the client's wall clock, divided by an interval.

| Readers that find a pause | Page | Order |
|---|---|---|
| Always join it | 4.6 / 9.5 | 7.1 / 26.4 |
| Ranks of 1 ms | 7.7 / 11.9 | 5.4 / 10.5 |
| 2 ms | 5.7 / 8.7 | 4.8 / 8.5 |
| **4 ms** | 4.7 / 6.7 | 4.9 / 8.7 |
| 8 ms | 4.6 / 6.6 | 5.6 / 12.1 |
| A node coordinates, one round at a time | 10.7 / 14.8 | 4.3 / 8.3 |

An interval below the length of a pause makes every reader wait. With random ids the chosen row was 4.0 / 6.1 and 3.7 / 8.2.

The simulated clocks agreed exactly in those runs. With offsets of up to 2 ms, the page took 4.9 / 8.9 and the order 5.7 / 11.5. With up to 1 s they took 4.7 / 40 and 10.5 / 60, which is worse than without ranks.
Ignoring a rank that is far from the node's clock is untried; nodes could disagree about it, which brings the cycle back.

## A slow leader of a written partition

Only the leader can pause, and a follower cannot serve entries whose commit it has not heard of, so this case costs two slow round trips until the leadership moves. The changes below limit the rest of the damage.
They are cumulative, with 30 ms of delay on one stripe's leader:

| Change | Page | Order |
|---|---|---|
| None: scans are hedged to followers like any read | 65 / 731 | 68 / 404 |
| Scan the slow partition before the others, so that they pause for a fast round trip only | 66 / 667 | 4.7 / 253 |
| Ranks | 95 / 768 | 3.8 / 243 |
| Do not hedge a pausing scan early | 80 / 127 | 3.3 / 96 |
| Only the slow partition gets a long pause | 80 / 100 | 3.4 / 96 |

The early hedge was our wrong guess. We meant it for frozen leaders, but a follower's scan of a partition with 175 writes a second rarely validated, and with freezes the page's p99 was 64 ms with it and without it.
With 5% loss on the leader, the last row took the orders' median from 45 to 3.3 ms; the page stayed at 27 / 440.

Once leaderships left slow nodes, the same faults on a stripe's leader gave these figures over a phase of 30 s. Other writes had a p99 of 4.8 to 5.4.

| Fault | Page | Order |
|---|---|---|
| Freezes | 4.5 / 6.6 | 3.1 / 6.4 |
| Starved CPU | 4.6 / 37 | 3.1 / 6.6 |
| 30 ms of delay | 4.6 / 84 | 3.1 / 6.6 |
| 5% loss | 4.7 / 248 | 3.1 / 125 |

**The target of 30 ms is missed in the last three**, because the transfer takes more than 1% of the phase. Followers could serve an entry that both hold, but the leader's own reads assume that only it commits.
[split-root-leaders.md](split-root-leaders.md) has the design that replaced the late hedge.

Not built: reading the slow partition last and linearizably needs only one slow round trip, but pauses all healthy partitions for that long.

## On one machine

Three nodes and the load generator shared three cores of a machine with a load average of 55 to 215; 1,500 pages a second, 17 of them of the seller, four stripes, 20 s after a warm-up of about a minute. Builds alternated. Medians in ms:

| Build | Shopper | Seller | Ratio |
|---|---|---|---|
| 0.2.0 | 1.06, 0.80, 1.40, 1.05 | 2.53, 1.87, 3.57, 2.77 | 2.3 to 2.6 |
| The client coordinates | 0.86, 1.07, 1.73 | 2.85, 4.08, 6.30 | 3.3 to 3.8 |

**Here the client is the slower coordinator.** A round trip costs almost nothing, and with three nodes the coordinator has a replica of every partition, while the client sends 18 requests. The p99 followed the machine's load and says nothing.
Timestamps in the client showed 245 µs of preparation, 900 for the scans, 660 for the validations and 80 for the merge. A page that runs 17 times a second is never fully compiled.
Reusing the list of partitions and sorting without streams took the preparation to 132 µs; the last two runs include that.

## The split itself

In the simulator the split costs one refused request per client. The slow pages came 2.6 s later, when all partitions moved: a read that met two changes of leader was handed to a node, and so were all pages for the next 0.5 s.
The client now makes a third attempt, and a read that is in flight at the split restarts in the client. Together they took the slowest page from 49 to 18 ms, and the pages above 15 ms from 9 to 3. So no node runs its coordinator code for the first time
on the loop of the hottest leader, which had been [measured](giant-roots.md#open) at about 35 ms of class loading for the whole split.

## When to split

A hot root needed 50,000 writes, which is 71 s at 700 a second. That count protected against bursts, but the 10 s already do, and what matters is whether a node suffers. The controller has each arc's rate and owners, so it sums them by node.
At 700 writes a second the simulated root now splits after 21 s, of which 7 s pass before its first rate is known. At 300 a second on idle nodes it still waits for the count.
The cost is that a bulk load of one root at 500 writes a second splits it after 5,000 to 10,000 documents, for good.
