# A saturated store starved some of its arcs

## Problem

Both large [fleet runs](fleet-with-checkouts.md) lost a bulk load, because the writes of a few arcs failed for a minute while all others were fast.

**We suspected repeated snapshots, and that was wrong.** During the last two minutes of the load on 24 nodes, all nodes together received 0.4 GB of snapshots. The logs and samples show something else:

- Both followers of the arc were on hosts that withheld CPU time. One of them answered writes 18 to 53 s after it had logged them, so it applied that arc very slowly.
- The leader refused 2,000 attempts per second after a wait of 1 s for readiness, which needs a commit.
- In the next load, the thread that writes the store used 0.9 to 1.0 cores at 60 to 70 MB/s. The slow follower received 245 MB/s in one sample, and a healthy node 71.

A follower that cannot apply drops appends, by a limit for each arc and one for the node. That is harmless while the other two owners commit. With two such followers, the arc has the rate that one of them gives it.

## Causes

| Cause | Change |
|---|---|
| Replicas that waited for the store woke in a fixed order. The first refilled it, and was first again. Those with a backlog also waited for 75% of the limit, which the others could keep exceeded. | `ApplyScheduler` grants turns of 1 MiB by weighted fair queuing. A replica without a backlog still passes the queue, by at most one turn. |
| A waiter woke only when all unwritten batches were written, which is up to 384 MiB at `--memory 24g`. | It wakes at the oldest batch. |
| An arc that needed this replica got no more than one that only caught up. | A leader has 16 times the weight. So has a follower that has dropped appends for 50 ms at a constant commit index, which needs no new message. |
| Catch-ups filled the node's limit of unapplied entries. | Appends that are already committed may use half of it. |
| After a dropped append, the leader sent up to 8 MiB again, every 100 ms and for each arc. | After a rejection its window is what the follower has accepted since the previous one, at least 32 KiB. It grows by each accepted byte. |
| The loader gave up on a batch after 60 s, although its closed loop would have slowed by itself. | It fails after 60 s without any successful batch. |

Equal shares alone were not built. By arithmetic, 100 arcs at 50 MB/s get 0.5 MB/s each, and the 24 MiB that a leader admits then take 50 s.

A review found two faults in the first version. It granted one turn per poll of the event loop, even with an empty store; turns are now deferred tasks, and a run below half of the limit needs none.
It also charged a patch only its entry, so patches of a large document filled the store for all arcs (`PatchFairnessTest`). Except for `SaturatedStoreTest`, the results below were not measured again.

## Results

Simulated: 6 nodes, 24 arcs, 120 writes/s of 40 KB for 25 s, at most 80 in flight, and a timeout of 5 s. A slow store writes half of what its node receives. One run each; the changes of the nodes were measured only together.

| Slow stores | Failed writes before | After | Longest write after |
|---|---|---|---|
| One | 51 | 0 | 82 ms |
| Two that share a third of their arcs (`SaturatedStoreTest`) | 65 | 0 | 324 ms |
| Two that share two thirds | 103 | **52** | The timeout |
| Three neighbours; all six | Not run | **15; 6** | The timeout |

In the last two rows the arcs that need a slow store exceed its rate. The writes in flight then take up to 2.7 s by themselves, and one turn 0.8 s, which is 50 times as long as on a real store.
The node's limit of unapplied entries still goes to whichever arc retries first. Nothing here has run on separate machines.
