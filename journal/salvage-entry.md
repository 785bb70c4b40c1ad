# An owner that missed a salvage served the emptied documents

An independent tester found it. Two owners were damaged, and the third was paused and removed, as the manual says. After `scrub --accept-loss` the third woke up.
It served the emptied documents, and refused a batch that the others had acknowledged, so its answers lacked that batch.

## Cause

A salvage changed one replica outside the log, and relied on freezing all others. It skips a removed owner that is silent. That owner then caught up through the log, which had no trace of the salvage.

## Fix

Invariant: all replicas that answer for an entry hold the same documents. `SalvageReplay.permitsCommand` enforces it when an entry is applied.

- A salvage gives its replica a random id, which snapshots and child arcs inherit. The replica answers nothing until it has applied a `RecordSalvage` entry with that id.
- Any other replica stops before that entry, saves its documents of the emptied intervals, and takes a snapshot.
- Frozen and salvaged replicas propose no other command. So a command between the salvaged log and the entry proves that an owner without the salvage has led the arc.
  The salvaged replica then freezes, and is rebuilt from that owner. Nothing is lost in that case.

| Option | Result |
|---|---|
| Commit an entry first, and empty the ranges when it is applied | An arc with one damaged and two lagging owners commits nothing until the salvage lets it send a snapshot. The returning owner would also have evaluated the undecidable writes differently. Not built. |
| Make the owners ignore the skipped node | Clients probe voters themselves, and it misses the twin below. Not built. |
| **Empty first, and serve after the entry** | Chosen. |

Twins: we looked for other replicas that a freeze misses. A disk that is restored from before the salvage failed in the same way, and has a test. A child arc of a split in the replayed log gets an entry of its own.
The simulator then found a third, in 1 of 1,000 seeds. A read across partitions scans any replica, and validates only its last version, which the salvage had not changed. So a lagging owner supplied an emptied document.
The entry now takes a version, also during a drain.

Cost: `RecordSalvage` is new in format version 6, so `--accept-loss` needs the finalization of this release. An owner that returns only after its log is too far behind, or after the arc has moved away from it, never sees the entry.
It serves nothing, but it does not save its copy either.

Test: `MissedSalvageTest`.

## Two ways in which a salvage stalled

- An owner that fell behind during a salvage ended it with `STALE_EPOCH`, with all replicas frozen. This was on the list of open items. The salvage now asks it again for 30 s.
  Test: `salvageWaitsForAnOwnerThatFallsBehindAsItStarts`.
- The simulator found the other, in one of the first 189 salvages under faults. One lost message kept a step waiting for its 5 minutes, and with it every repair of that node.
  A request is now repeated every 5 s while its node is reachable, and the receiver joins a repetition to the save in progress. Test: `salvageRepeatsALostRequest`.
