# The fleet with checkouts

## The questions for separate machines

One machine cannot run the customer's rates: 240 processes saturate 32 cores at a thirtieth of them. Nor does it have their round trips, which a checkout makes several of.

1. A slice: do the scripts work, do full-size documents fit the disks, and what does one decider take over a real network? 16 nodes answer that.
2. Do 240 nodes hold 180,000 pages/s and 35,000 writes/s, with checkouts as transactions, through the first split, a growth, drains, a power loss and the loss of a zone, while a changing 2% of the machines are slow?
3. Do 24 nodes hold the same traffic through the loss of one?

[The manual](../docs/internals/fleet.md) has the results of 2 and 3, and [another entry](fleet-before-0.4.0.md) those of earlier builds. The three clusters took 15, 401 and 99 core-hours.

## 240 processes on one machine

On 32 cores, `scripts/fleet-on-one-machine` at 6,000 pages/s had a load average of 200 to 500, and requests failed. The growth and the drain completed, and `resume` was then refused for backlogs of one record.
The script now repeats `resume`, and sends 1,500 pages/s. At 1c407504 every step then completed, and no answer was wrong in 600,000 pages and 76,000 roots read back. **But 3,000 requests failed**, most of them during the growth.
The load average was still 120 to 410, and shoppers' p99 went from 28 ms to 3.3 s. Our time limit of 760 s cut the script's summary, so the moved share is missing. With 8 nodes the whole script passed, with only `DRAINING` errors.

## The slice

16 nodes at the fleet's load per node, and 5,000 checkouts/s for the top seller, at d01fb0ea. Full-size documents took 5.2 GB per machine.

- **The top seller's throughput collapsed** from 2,750 checkouts/s to about 1,000, with its decider half idle. The admission halved its limit down to 256 whenever a checkout took over 250 ms, which it always did on that network ([pages-beside-intents.md](pages-beside-intents.md)).
- **The history recorder took half a core of every node.** Its pattern scans visit every root, and `--skip-cluster-scan` covered only exports. It now covers both.
- The loss of a zone failed 10,000 pages in 50 s. Two of the six remaining machines had lost 62% and 46% of their cores to their hosts, and had become necessary for a majority.

## Loading fails when one group of owners is slow

Both large clusters lost their first load. The loader is a closed loop, so all its batches in flight end up at the slowest three owners.

| Run | Batches in flight | What happened |
|---|---|---|
| 240 nodes | 15,360 | After 55 s, 59 of 60 generators waited for one group, in which one machine had lost a quarter of its time to its host. Its leader logged about 6,000 slow attempts per second, and batches failed for 60 s. |
| 240 nodes, half of the roots | 4,096 | Passed in 165 s. |
| 24 nodes | 4,096 | After 4 minutes all 40 generators failed at one arc, while the other arcs took 50,000 documents/s per node. One of its followers had twice the files of the leader, so we suspect repeated snapshots. |

A smaller window was therefore no fix. **A saturated group of owners can starve one arc for a minute**, and the cause was [not the snapshots](saturated-store.md). We ran traffic on the incomplete data of the third load by mistake; the 205 wrong answers that it logged were all sellers that had not been loaded.

## Where the time goes

The steady 30 s of 240 nodes, and the 20 s at the peak of 24. Cores are the means over the storage machines, from `bench sample`.

| | 240 nodes, 6 cores for two | 24 nodes, 8 cores each | Limit, and how it was counted |
|---|---|---|---|
| Shopper's page, median and p99 | 11; 140 ms | 17; 444 ms | 4.6; 43 and 7.2; 44 ms, the quorum floor of the same windows |
| Write, median and p99 | 47; 205 ms | 92; 1,319 ms | Two round trips of the floor for a plain write, and six for a checkout: 9 to 28 ms |
| Nodes computing | 1.5 cores | 2.1 | |
| of which event loops; I/O threads; readers | 0.78; 0.20; 0.15 | 0.64; 0.67; 0.31 | |
| Tunnels and the rest | 1.1 | 1.4 | |
| Waiting for the disk | 0.08 | 0.06 | |
| Withheld by the host: mean, 90th percentile, worst | 0.9, 2.2, 3.9 | 1.4, 3.1, 5.0 | |
| Idle | 2.3 | 2.7 | |
| CPU time of all nodes per page, with the writes | About 1,000 µs | About 280 µs | About 55 µs without transactions ([where-the-time-goes.md](where-the-time-goes.md)) |
| Growth: half, 90% and all of the bytes | 75, 125 and 220 s | | 125 s for all, at the rate of the first minute, which was 28 MB/s per new node |

- **The last pages wait for generators.** On 240 nodes their p99 ranged from 41 to 485 ms over the run. The better half by withheld time had 65 ms, still 2.6 times its floor.
- **The floor's p99 rose from 12 to 43 ms as the traffic started.** A machine sent 9,300 packets per second for 1,500 pages, so checkouts, at three commits in two roots, now make most packets. We did not count them by kind.
- **The nodes kept exchanging leaderships**, 60 times per second under traffic and 12 to 27 times when idle. In one status, a sixth of them called themselves slow. Most of those periods were [bursts of a second](slow-nodes.md#noisy-hosts).
- **The growth moved 70 of 795 GB.** The ideal is 61; see [below](#the-growth).
- On 24 nodes the event loop is the busiest thread, at 0.64 of a core on average. The failures came in single windows, and we have no profile of the nodes that refused.

## What it changed

- **A call could outlast its timeout by over a minute.** The top seller's generator completed pages after 78 s, and sent checkouts 40 s after their calls. A client admits 16,384 calls whatever their wait, and the router counts the timeout from the start.
  A call that has waited for its whole timeout behind a backlog now fails unsent. Why that I/O thread was so slow is not known.
- **The stock check raced with unanswered checkouts.** It read the two orders of such a checkout at different times, and reported two halves and a stock that was one short. Both missing orders existed later, and the stock agreed with its orders. The benchmark now fails instead of checking then.
- **A pause and then a cut stopped the arcs of both nodes.** The paused voter had been demoted, and was readmitted only after a paced catch-up, for which there was then no quorum. On three nodes 2,777 pages failed, and none
  once the leader readmitted it during the pacing (9e0c2bac, one run each).

## The growth

**Part of the excess is the planner's.** Moved bytes plus backlog were constant from the first sample on, so the pause and the cut repeated little. The new nodes joined in three groups, of 14, 4 and 2, over 8 s, and the window for a shared plan was 3 s.
In the planner's table model, with two nodes per machine in four zones, and four tables each:

| Joins | To new nodes | Between old nodes |
|---|---|---|
| 20 at once | 7.5 to 7.6% | 0 |
| 14, 4 and 2, with a plan after each | 7.6% | 0.5 to 0.7% |

A few new nodes can have only few peers, so we think that the other nodes must pass their share through those. The window is now 40 ms per member, between 3 and 10 s. Nodes that join further apart still cost that excess.
The remaining 0.5% is probably not the growth: the counter includes every snapshot, and the top seller's pieces moved 18 MB/s in the 15 s before it, which would be 4 GB.

**The last tenth was probably the slowest receivers.** Each has the same bytes and its own rate, which halves while reads are slow. The last 45 s moved 25 to 40 MB/s in all, a few times the floor of one node.
That protects pages, and stays. During a drain the rate now ignores slow reads, because writes are refused until the backlog is zero.

**`resume` mistook transfers of leaderships for a backlog.** The members answer at different moments, so in one poll neither the old nor the new leader may lead, and all owners of such an arc count as behind. At 60 transfers per second, each of the three polls can meet one.
An arc now needs a leader in only one poll of the same epoch, if that showed no lagging owner. Any other backlog in the last poll still refuses. So does an owner that was briefly unreachable, which is frequent on one saturated machine.

## Our mistakes

We drained before the growth had ended, so `resume` stayed refused, and the faults after it met few writes. The history recorder then stopped for lack of progress, so this run has no verdict on linearizability, and the step to 10,500 checkouts/s could not start.
