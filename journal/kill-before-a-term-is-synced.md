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
| Tests kill at a moment without an unsynced term | Tried first. It made the tests pass and left the outage. |
| One number for the node, by which a restart raises all its terms | Not built: it would depose the leader of every arc. |
| **Keep the unsynced terms in `/dev/shm`, beside the watermark** | A restart whose log reaches all other required appends takes the terms from there. |

## Why that is safe

- The log must still reach every synced append, so an old disk is refused as before. The terms count only if it does.
- The record of a term also vouched for the records before it. Of those, a vote depends only on the creation of the replica, which follows the commit index of its parent. Without
  them, the parent would create the child again with the same incarnation id. So a term still requires the append with that creation.
- Unsynced entries were never acknowledged. A replica neither votes nor leads in the term that it has loaded.
- A power cut can still erase a restored term. Raft is told so (`restoreUnsyncedTerm`), so a vote after the gap of a recovery waits for the disk.
- Release 0.3.1 reads only the sequence that includes the terms, so a rollback distrusts the disk in this window, as that release always does.

The file grows from 56 bytes to 48 KiB. A kill still counts as a reboot before the first sync of a start, a split or a snapshot, and with unsynced terms in more than 2,048 replicas.

**Tests.** `ProcessRestartTest.processKilledBeforeItsTermIsSyncedKeepsThatTermAndItsVote` replaces a test that demanded a new incarnation id in this window, and catches the planted bug `TRUST_UNSYNCED_TERM`.
Its two neighbours cover an old disk and an unsynced child. `RolledBackMachinesIT` and `ProcessRestartIT` kill their nodes during elections again, and passed 7 of 7 runs, four of them with log syncs of 20 to 400 ms.

On three real processes, the syncs of n2 hung, n1 was killed, and n2 was killed 0.4 s later and started again. Before, its log was "not known to be current" and the first put failed with 503.
Afterwards it was current, and 20 of 20 puts succeeded. Each build ran once.

## The same window after SIGTERM

A clean stop waited until its required records were durable, and then told the main thread, which closed the event loop later. A message in between could raise a term, so the next start counted as a reboot.
The simulator kills a node in that callback, and could not show it. The loop now stops in the callback too. It was found by reading; `NodeRunnerTest.nodeHandlesNoInputBetweenItsFinalCheckpointAndItsExit` tests it.
