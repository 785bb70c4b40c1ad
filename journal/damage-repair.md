# Repairing damaged documents

[last-copies.md](last-copies.md) replaces this design since 0.3.0.

## The problem

In 0.1.0 any checksum failure moved a node's whole store aside, and the node started empty. With 200,000 documents on three nodes and one flipped bit
in a different block of each, all three did that within 3 s of a backup. 36,840 documents remained, although each had two intact copies.

[table-salvage.md](table-salvage.md) covers how RocksDB gets rid of a bad block. This entry starts where the store has a set of marked intervals.

## Options for the unit of repair

| Option | Why not |
|---|---|
| Restart the node, salvage offline | Needs no failure path in any read. But a scrub would restart all three owners at once, which stops undamaged arcs too. Not built. |
| Replace the arc by a snapshot | Needs one undamaged replica, and copies up to 1 GiB for a 16 KiB block. Not built. |
| A log entry that carries the range | The leader must have the range, or stop writes while it fetches it. A replica that cannot apply an earlier entry never reaches it. Not built. |
| **Pull intervals from any owner** | Chosen. |

Every write removes the mark from its keys. That one rule covers three cases that first looked separate: documents that survive inside a damaged block's range,
writes that arrive during a repair, and a user who overwrites a lost document.

## Equal applied indexes

A range copied from a replica at another index can bring back a delete or show a future write. The first design paused the damaged replica at its index and made the source
catch up. A dead source would then stall a leader's writes for a whole timeout, and again at each retry.

No pause is needed. Whichever replica is behind holds the entries between the two indexes, and removes the keys that they write (`UnappliedWrites`). The rest is equal at both indexes.

## A replica that cannot apply

A patch of a damaged document suspends the replica. The old document is then gone everywhere, because the peers have applied that patch.

- Asking a peer for the entry's outcome would skip no entry. But results are evicted after 32,768 writes, 3 s on the top seller's arc, and prepares, seals and stripe splits record none. It would have needed a second mechanism.
- A snapshot discards the log, which is safe only for a replica whose log is behind the snapshot. A suspended one keeps acknowledging entries.
- Chosen: adopt the peer's state and only the keys that the skipped entries write, in one batch (`StateTransfer`). It works on a leader, so damage causes no election.
  Beyond 1,024 intervals or 12 MiB, the remainder is marked and repaired afterwards.

## Accepting a loss

A log entry that empties the range would wait behind a suspended entry forever. So one replica empties it locally, after every owner has said that it lacks the range, and the others repair from it.
The root cache could still hold a lost document and decide a condition differently, so a replica drops its cache when it finds new marks.

## What the simulator found

- The first injector damaged any node at any time beside all other faults, provided that the key was intact elsewhere. 7 of 1,000 seeds ended with an unrepairable or stuck arc; six were examined. Two had lowered the
  replication factor to 1. In four, the other two owners were suspended or behind the retained log, so the damaged replica was the only current copy. None of those is repairable by this design, and none gave a wrong answer before it stalled.
  The injector now states the guarantee: one damaged node beside every fault that keeps disks, or all nodes damaged at different keys beside moves and splits.
  `cluster set --replication-factor 1` now verifies the files first.
- A suspended replica whose arc had moved away was never deleted, since deletion waited for it to apply its log (3 of 2,000 seeds). Fixed.
- By reading: a lagging replica deleted its documents at the first chunk of a snapshot, before it could know that the source was readable. It now keeps them until the last chunk.

## What a review found

Thousands of seeds had missed these. Each is now a scripted scenario.

- A suspended replica accepted a loss although another had already applied the entry that read the lost document. It then refused an acknowledged conditional batch, and the replicas
  diverged outside the lost range. Only a replica that is behind no other one may now accept a loss.
- A run of entries loaded its documents before any was applied. So a put of a lost document and a patch of it, in one run, suspended every replica. A run that meets damage is now halved first.
- A suspended follower asked for a snapshot only above its own limit of 24 MiB of unapplied entries. The budget of a small node refuses entries earlier, so it never reached the index of a source.
- A majority let a split pass one suspended replica, which then deleted the last intact copy of a key that the other two had lost. One suspended owner now postpones the split.

## What the fault harness found

It damages one large document on each owner. In one run, reads of their root kept failing with `DATA_DAMAGED`. The files were not kept. By the offsets, a checkpoint fell between the three writes, so one owner's block spanned
all three keys, and the other two had lost adjacent blocks.

- A mark began just after the last readable key, so marks of adjacent blocks overlapped in absent keys. A search with backward seeks now finds the true start of the block.
- Index separators without shortening remove the same overlap in one line, but only in new tables, and enlarge every index. Not chosen; the growth was not measured.
- We first made the harness write the three in one batch. A reproduction of the layout showed that the test had been right, so it is unchanged.
- Open: if the damaged blocks of all owners span one gap with interleaved keys, no document is lost, but scans across the gap fail until `cluster scrub --accept-loss`.

## Splits

A replica that adopts a state from after a split drops the documents of the new arcs. We guessed that two owners doing so at once was too rare to matter. In 30,000 seeds, 10 with damage failed, and at least five of those
ended with one damaged copy of a new arc and two empty ones.

- Peers could retain a snapshot from just before each split. But a salvage invalidates snapshots, and these peers are damaged too. Not built.
- Chosen: the leader logs a split only after a majority has applied everything before it, and has read what the split needs (`SplitBarrier`). With damage forced into every seed that has faults, 1 of 4,000 then failed.

In that seed two owners were suspended, and the third had damage that neither could supply. The simulator had let latent damage destroy documents that were written after it, which no disk does, and now spares them.
The case remains possible if a block rots within the suspension of both other owners.

The barrier only narrowed the case: seeds 57320, 65742 and 81927 had a follower that was suspended without the leader knowing. So the first option was built after all, with the state just after the split (`SplitSnapshots`).
A transfer ends there, and the replica starts the child arcs on its own documents. If a salvage has invalidated the snapshot, only the positions that the skipped entries wrote are marked.
With damage forced into every seed that has faults, none of 40,000 lost data. But the state was in memory, so a restart of the source brought back the loss (seed 4704, 1 of 100,000).
[Retained ranges](last-copies.md) have closed that.

A review then found four faults that those seeds had not. The child arcs now acknowledge nothing before the store is flushed. Positions of the parent are marked only if the source is intact.
A reported divergence releases the snapshots, and a late reply leaves running child arcs alone. None of the four has a scripted scenario yet.
