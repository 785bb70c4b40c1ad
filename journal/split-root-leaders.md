# A split root beside a slow or lost leader

## Problem

On [twelve machines](twelve-machines.md) the split seller's p99 over a phase was 87 to 177 ms when the leader of a stripe became slow, and about 900 ms at the loss of a zone. The target is 30.
The [page](split-root-pages.md) needs the leader of every written partition, because only the leader can pause commits.

A phase of 30 s has 3,000 pages, so 30 may be slow. That is 0.3 s of outage, but a transfer took 0.8 s and an election over 0.4 s. It is also less than one page for each of the 100 clients,
and each client paid for a change of leader with a failed attempt.

## Options

| Option | Outcome |
|---|---|
| Both followers withhold their acknowledgements between the phases, and one scans | Not built; see below. |
| The followers only report at the validation that they have no later entry | Not built. A stripe gets an entry every 6 ms, and with 30 ms of delay its followers always hold several whose commit they have not heard of. |
| The client hedges the whole read to a coordinating node | Not built. It takes four more round trips, and needs the same leader. |
| A shorter silence timeout, or a faster detector of slow nodes | Not built. Every stall of 40 ms would move all leaderships of a node. |
| The followers probe the leaders of written partitions all the time | Not built. By our count it costs 800 frames a second for each partition. |
| **A follower forwards the step, and both followers replace a leader that is late while it waits** | Chosen. |

**Why not two followers alone.** Withholding stops new commits, but the leader may have committed and acknowledged any entry that either follower had acknowledged before. So the read must include those entries, and that needs three new protocols.
The followers must replicate to each other, because after a loss or a cut only one may hold the entry. They must infer its commit. And the leader's reads, which [assume that only it commits](tail-latency.md), must learn of that inference
from their probes, also after a restart of the probed process, and from clients of 0.2.0. An election does these three things, and is already tested. It also repairs the seller's writes, which a read on followers would leave slow.

The price is that the page still needs a leader: the pages of the first 40 to 100 ms of a fault are slow.

The design adds one safety argument, in `ValidationCache`. The first copy of a validation ends the pause, so its hedge would usually see a later version. The leader therefore repeats its first answer within the same term.
Two planted bugs, which ignore the term and the id of the read, each return a stale version.

## Results

`scripts/simulate --split-root`, seeds 1 to 3, **in simulated time without CPU cost**: 12 nodes in three zones, 100 clients, and per second 100 pages and 700 orders of the seller, 3,900 other pages and 300 other writes.
One-way delays are up to 1.8 ms, and 2% of the messages take up to 6 ms more. That gives the seller a median of 6.4 ms and shoppers one of 2.5, near the real 7.3 and 3.1. Each fault except the rotating one hits a stripe's leader.
The figures are the p99 in ms over 30 s.

| Phase | Page before | Page after | Worst order before | After | Worst other write, after |
|---|---|---|---|---|---|
| The split and its moves | 12.7, 19.4, 18.5 | 12.5, 13.0, 13.0 | 10.6 | 10.3 | 8.4 |
| No fault | 12.2, 12.2, 11.7 | 11.5, 12.2, 11.8 | 9.9 | 10.0 | 7.9 |
| Capped disk | 12.5, 13.0, 13.5 | 11.5, 12.3, 11.6 | 10.5 | 10.2 | 8.5 |
| 30 ms of delay | 90, 90, 95 | 12.8, 13.5, 12.6 | 33 | 10.7 | 8.9 |
| 5% loss | 112, 192, 211 | 13.7, 15.7, 41 | 130 | 14.5 | 9.9 |
| Starved CPU | 45, 60, 44 | 12.4, 15.8, 13.5 | 24 | 10.8 | 8.8 |
| Freezes | 29, 36, 23 | 12.8, 12.8, 12.2 | 19.9 | 10.3 | 8.5 |
| Loss of a zone | 144, 475, 314 | 14.6, 14.7, 15.7 | 176 | 11.9 | 10.4 |
| Its return | 12.6, 12.6, 17.2 | 11.5, 12.1, 12.1 | 10.4 | 10.1 | 8.6 |
| The delay rotates every 3 s | 156, 141, 156 | 17.8, 17.4, 17.9 | 93 | 16.8 | 66 |
| All CPUs starved | 106, 137, 145 | 141, 148, 118 | 101 | 99 | 67 |

No call failed. No leadership moved without a fault, or with all CPUs starved.

**One run with loss misses both targets.** We did not trace it. In two of four further runs, which had 13 to 16 ms, the leadership returned to the lossy node, which does not always call itself slow, and was taken away again.

## What each change gained

The steps were built together, so only these were measured apart. The figures count the pages above 30 ms.

| Change | Gain |
|---|---|
| A follower that calls itself slow takes part, and the deposed leader counts as slow for 2 s | Rotating delay: 272 and 401 before, 28 and 11 after, with other sequences of nodes |
| A new leader holds a scan until its first commit; any validation, on any replica, cancels later pauses of its read | Freezes: 15 to 6, the longest from 196 to 72 ms. Rotating delay: 28 to 19 |
| Late round trips add up across checks, measured with the previous row | Starved CPU: 23 to 0 |
| They must add up to 20 ms instead of 35 | Rotating delay, six seeds: 27, 19, 10, 17, 29, 30 before; 12, 9, 5, 12, 15, **31** after |

- **Excluding slow followers was a wrong guess.** A node calls itself slow for seconds after its fault has ended, which is when the next one begins. The round trips between the followers are the better evidence.
- **A hedge can outlive its read.** A second copy of a scan that arrived after the validation paused the new leader for the whole 128 ms.
- The run with 31 slow pages **misses the target**, with a p99 of 31.3 ms. Seven of its ten faults hit a stripe's leader.

At 10,500 orders a second, with the limit of 35 ms, 10 s of delay on a leader had a page p99 of 14.7 ms and an order p99 of 12.5, against 10.0 for other writes, in one run.

## Checks

Seeds 1 to 3,000 ran with the limit of 35 ms, and the next 4,500 with 20 ms. They forwarded 147,000 steps, 4,049 of them checked a leader, and none had a wrong answer. A run of the fault harness with pauses, kills and
network faults, with the limit of 35 ms, had 238,183 linearizable operations and 2,263 forwarded steps.

**Seeds 5296 and 7196 failed a check of progress**: beside requests of the maximum size, one write reached its timeout of 5 s in a run without faults. No leader was replaced in either.
Before this change their longest writes were retried for 2.8 and 2.0 s. In 114 other seeds of that kind, which pass on both builds, 31 writes were retried for over 2 s before and 30 after, and the longest for 5.0 and 4.7 s.
So such writes were already close to the timeout. The cause was in [the queue of large writes](large-write-queue.md).

## The peer that was unreachable at a split

`PeerMonitor` remembered that a former peer had heard this node. That peer's next frame made it reachable, and the heartbeat in the same frame unreachable, which counted as an outage and postponed its leaderships.
The flag is now cleared when a peer without a shared arc becomes silent. Its effect on latency was not measured.

## Open

- The simulator never reproduced the slow pages of the real first split and of the zone's return, presumably because it has no CPU cost. So leaderships still return to a node whose other arcs are catching up.
- A read that a node coordinates starts no check of the leader, and neither does a write.
- Where no replacement is possible, as with five replicas, each phase of a page waits 80 ms for a silent leader until the ordinary election.
