# A stop between a new term and its sync

**Found by** the CI. `RolledBackMachinesIT.twoMachineSnapshotsYieldToTheNodeThatWasPaused` had no leader of arc 55 for 60 s after its two restored nodes had started.

## Cause

The test killed n1, copied its disk, and then killed n2, which was by then electing successors. A kill between a new term and its sync [counts as a reboot](replica-lifecycle.md).
So the snapshot of n2 was no voter, and every arc waited for the paused n3, as the guarantees say. Arc 55 only holds the first root that the test writes.

| Attempt to reproduce it | Failures |
|---|---|
| Two copies on two cores, at a load average of 90 to 180 | 0 of 18 |
| Only the two kills and the restart, in a loop under that load | 0 of 16 |
| Each `fsync` delayed by 0 to 150 ms through `LD_PRELOAD` | 1 of 3, with the same line and arc. Only there was the log of n2 "not known to be current". |

We first guessed at a starved CPU, which also slows the copy between the kills. It takes a slow disk. The same cause had been [found before](forked-replicas.md) in the neighbouring case, and was avoided only there.

## Options

| Option | Outcome |
|---|---|
| Sync each term before any message depends on it | Adds a sync to every failover; rejected before. |
| Keep the unsynced terms in `/dev/shm`, beside the watermark | Would remove the limit. Not built: the required record also vouches for the creation of a split's child and for its parent's commit index, so it needs a new safety argument and a review. |
| **Tests kill at a moment without an unsynced term** | `SyncedKill` pauses the nodes, reads their watermarks, and resumes them until both sequences are equal. The tests keep SIGKILL and every assertion. |

## The same window after SIGTERM

A clean stop waited until its required records were durable, and then told the main thread, which closed the event loop later. A message in between could raise a term, so the next start counted as a reboot.
The simulator kills a node in that callback, and could not show it. The loop now stops in the callback too. It was found by reading; `NodeRunnerTest.nodeHandlesNoInputBetweenItsFinalCheckpointAndItsExit` tests it.
A stop whose checkpoint exceeds its 3 s can still end with an unsynced term.
