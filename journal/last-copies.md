# Never deleting the last copy

## The problem

Independent checks of 0.2.0 found three losses, all in the repair by key range of [damage-repair.md](damage-repair.md).

- A follower that missed a split deleted the documents of the child arcs: by a snapshot of the parent, by a move of the parent, or while suspended. Two process restarts left a child arc on one disk.
  Seed 4704 was of this kind.
- With one owner behind the retained log, one emptied and one bit flipped on the third, `--accept-loss` destroyed three documents that the first still had.
- `--accept-loss` emptied a range on a suspended replica, which then evaluated an acknowledged batch again and refused it. With a prepared patch of a lost document, a node stopped at every start.

No monitor of the simulator noticed a deleted last copy, and five of seven bugs planted in `node/repair` survived.

## Options

| Option | Result |
|---|---|
| Store `SplitSnapshots` until every owner has the child arcs | Covers only the suspended follower, not the snapshot or the move. Not built. |
| Turn the skipped part into a replica of the child arc | Its log index is unknown, so it could bring deletes back. Not built. |
| **Keep it as a retained range, under one rule for all deletions** | Chosen. Every discarded replica becomes one, so no path has its own rule. |
| Keep the repair by key range beside table parity | Parity restores what it was built for. It needed state transfers, a split barrier and snapshots at each split. Deleted: `IntervalRepair`, `IntervalWriter`, `StateTransfer`, `SplitBarrier`, `SplitSnapshots`. |
| **Rebuild a damaged replica by an ordinary snapshot** | Chosen. It copies a whole arc for one block, but only beyond parity. |
| Merge the replicas automatically if that loses nothing | Whether it does is known only after every owner is frozen, and a freeze stops the arc's writes. Left to the operator. |

A retained range is stored as a partial snapshot with a negative id. 0.2.0 deletes those at its start. It must, because it would install a snapshot over their documents, so a rollback needs no new format.

The earlier entry rejected a snapshot for a suspended replica because that discards its log, with entries that it has acknowledged. Now the log stays if it holds the snapshot's last entry.

## Accepting a loss

The cause of the reverted write was that two replicas evaluated one entry on different documents. So all owners freeze durably, the one that has applied the most is repaired, and the others take its snapshot.
A decided transaction checks no condition again. Before a range is emptied, every owner saves what it can read there, also under marks and in retained ranges.
We do not merge those documents into the arc: an owner that is behind cannot know whether they were deleted since.

The entries after a gap in the log are saved at the start, as pending files, because the first checkpoint deletes them long before an operator decides.

On real processes, with one owner behind and one emptied, the command once hung for over two minutes. A damaged leader sends no snapshot, so the entry of a comparison cannot commit there. A comparison now ends after 5 s.

## The simulator

`DeletionMonitor` sees each range deletion of each store, and demands a complete snapshot or a topology for every document in it. Twelve planted bugs of deletion, rebuild and salvage are caught by scripts.
`DurabilityMonitor` used to excuse every node after any damage. We first removed that altogether, and 2 of 900 seeds with forced damage failed: a damaged parent was rebuilt past a split that it had yet to replay.
It now applies the split first unless it is suspended. In 3 of another 900, a crash interrupted the installation of a rebuild.
Only a replica in a rebuild and its unopened child arcs are now excused, and only if they report their lost entries.

- Wrong guess: that the injector could simply spare one owner of each arc. 4 of 1,000 seeds then failed. In the two that we read, the spared owner had left the arc or fallen behind the retained log.
  So the injector is unchanged, and an operator salvages the stopped arcs. With damage forced on all owners, 250 seeds needed 66 salvages, and one emptied a range.
- The monitor's only alarm in those 1,000 seeds was false. A starting node writes its first batch before the monitor has seen its topology.
- One damaged node can stop an arc, if both other owners have skipped its split (1 of 2,000 seeds). They retain the documents, and the operator salvages that arc too.
- The monitor first excused every deletion inside a retained range, and so missed a planted bug. It now excuses only those that a replica applies.

## Open

- A replica that is rebuilt before the store has marked its damage can be rebuilt a second time.

Closed since: an arc whose every replica is lost [is created again from a retained range](arcs-without-a-state.md).

## Attempts at an installation that keeps a copy

An installation made the deletion of the old documents durable one flush before the new ones. A crash in between left that node without a copy, which was the last intact one if every other owner
was damaged at a document, the source only since it read it.

We first built three variants without a new stored format, and kept none. Each ran the steps of `InterruptedInstallationTest` with 60 crash times, 10 ms apart, from the moment at which the replica discards its state,
and with a random prefix of the unflushed batches surviving. The unchanged code lost the last copy in 16 of the 60.

| Variant | Copies lost | Why it failed |
|---|---|---|
| Keep the old documents as a retained range through the first flush. Delete them just before the commit of the import. | 7 | The deletion, the import and the new state are still three writes, and a crash can keep only the first ones. All 7 crashes were during the second flush. |
| Collect the snapshot on the heap. Write the deletion, the documents and the state in one batch. | 0 | An arc has up to 1 GiB by default, and a heap as little as 216 MiB. On three real nodes with `--memory 512m`, a lagging node exited with `OutOfMemoryError` on a snapshot of 300 MB. An earlier build with the ordinary import installed it. |
| Keep the retained range until the end, and replace its documents in many batches, each with its own deletion. | 0 | In 3 of the 60, the restart found a retained range with a later write but without an earlier one. In 4, it had a version above the range's last version. `ArcRecreator` trusts that number and would serve such a range as a state of the arc. |

The second variant passed 300 seeds and the tests of salvage, damage, skipped splits and planted bugs. Four tests in `InterruptedInstallationTest` and `InterruptedRebuildTest` failed,
because they need the moment without documents or state that it removes. Limiting it to small arcs would pass the simulator and leave the bug for the others.
The third was a prototype for the simulator, with one document in each batch. The first and the third ran neither seeds nor other tests.

Not built:

- A range deletion in the imported table file would make the replacement of the documents atomic. `SstFileWriter` of RocksJava 11.8.1 writes only point deletions.
- The third variant with a stored flag for a mixed range, or an import file that survives a restart with its state. Both need a new stored format.

### The fix: a prepared import

All three attempts tried to make the replacement atomic. It need only be repeatable. The batch that deletes the old copy now also stores a record with the name of the import file
and the metadata changes of the new state. The store ingests a hard link, keeps the file until the commit is flushed, and repeats the commit when it opens.

| Decision | Why |
|---|---|
| The store finishes the import, not the node | A start reads metadata synchronously and trusts it to be durable. The node's recovery is unchanged: it finds a stored state ahead of its log, which it handled before. |
| The write results are stored with the preparation, not inside its record | They can have many megabytes. Every release deletes the results of an arc without a state. |
| The state is only inside the record | Release 0.3.1 would open a stored state and delete its documents for the marker. It ignores the record, so a rollback behaves as 0.3.1 always did, and no feature gate is needed. |
| The record is void without its file, and the name is random | Release 0.3.1 deletes the file but leaves the record, which the next upgrade must not apply to newer data. So an import without documents has an empty file too. |
| A hard link, not a move | After a move, a missing file could mean either an ingestion or a rollback. |

`InterruptedInstallationTest` crashes at 26 times, 20 ms apart, with all or some unflushed batches lost. `InterruptedImportTest` kills a process on RocksDB 15 times.
`InterruptedRebuildTest` needs a replica without a state, and now gets it by deleting the import file as a rollback does.

## A replayed write after an accepted loss

We had assumed that the owner with the highest applied index knows every acknowledged outcome. After a crash of all owners none may have stored it. On three real nodes, a batch that checked a document
which was then lost was undone in 3 of 3 runs, and a batch across partitions stayed half applied in one. In another run a participant exited at every start, because its replayed prepare failed and the logged finish committed.

| Option | Result |
|---|---|
| Apply at most the effects that the participant has | It ended the crash, but also hid a planted bug that drops the effects of a successful prepare. |
| **The same, only after a failed prepare** | Chosen then. `AcceptedLossTest` reproduced the crash without it. The write was still undone, until [logged-outcomes.md](logged-outcomes.md) replaced this. |
| Treat a condition on a lost document as met | Not built. A refused write would then take effect. |
