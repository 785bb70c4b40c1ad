# Slow syncs on all nodes failed every write

**Found by** an independent tester of release 0.3.1, who delayed each `fsync` through `LD_PRELOAD`. With 550 ms on three nodes every write failed, and 400 ms passed.
When 2% of the syncs took 1.5 s, `MaximumLoadIT` failed with 24,165 changes of leader instead of about 500.

## Cause

A node reported its disk as stalled when an append had been pending for 1 s. That time includes the syncs before its own: the previous group, and the file with the durable end.
A stalled node does not lead, and its peers treat it as unreachable. So equally slow nodes had no majority, although each of them made progress.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Measure the time since the last completed append | It moves the limit, and a new segment still takes four syncs in a row. |
| A longer fixed timeout | Any value within the 5 s for a hung disk fails at syncs of about a third of it. |
| Count a stalled peer as reachable in each arc that needs it | Equally slow nodes cross a fixed timeout at different moments, so the leaderships would still move all the time. |
| **A timeout that follows the completed appends** | `StallTimeout` is four times the longest append of the last one or two minutes, and at least 1 s. It is at most 4 s, or 30 s while a peer is unreachable or slow too. |

A disk that is slower than its peers still loses its leaderships, by the [comparison with them](slow-nodes.md), and remains a voter.

## On real processes

Three nodes and a gateway, with eight writers that each put and get. Both builds ran at the same time on the same four cores, once, with the phases in this order.

| Phase | Before | After |
|---|---|---|
| 700 ms on every sync, for 40 s | 32 of 39 puts and 7 gets failed; a peer became unreachable 228 times | 0 of 223 puts failed; median 1.4 s, maximum 3.5 s; never unreachable |
| 2% of the syncs take 1.5 s, for 40 s | 1,784 puts, maximum 3.2 s; unreachable 104 times | 3,162 puts, maximum 1.5 s; never unreachable |
| The syncs of one node hang, for 12 s | No failure; maximum 0.02 s | No failure; maximum 0.03 s |

## Cost

A disk that hangs soon after an append of 1 s is reported after 4 s instead of 1 s. Its leaders commit through their followers meanwhile.
The first slow append after fast ones still marks the disk as stalled until it completes.

## Test

`SlowSyncTest`. Five of its seven cases failed before the change; the other two check the limits of the timeout.
