# The instructions for saved files deleted acknowledged puts

**Found by** an independent tester.

**Symptom.** A batch deleted a cart recursively and put two items into it. After `recover --accept-log-loss` had saved it, the documented steps left an empty cart, and then deleted the files.

**Cause.** The manual and the report of `scrub` said to import the puts first. But a saved put is never older than a saved delete that covers it, since `MutationSaver` moves such a put to `superseded`.

**Fix.** Both now give the order deletes, puts, patches. The files are unchanged.

**Test.** `MutationSaverTest` replays random logs in that order. It checks the files, not the manual: a version that parsed the manual's sentence depended on its wording.

## That order held only within one set of files

**Found by** an independent tester, twice. The steps brought back a deleted document and overwrote a later put. They also deleted an acknowledged put of a partition that had lost nothing.

**Cause.** `LoggedBatchParts` saves a batch again from the coordinator's log, in later-named files that know none of the partition's later writes. A recursive delete was saved with
its whole coordinate, although the log of one partition has no later puts of the others.

**Twins.** An override saves open transactions later than the entries that follow them. The coordinator's files held the parts of intact partitions. A salvage saved an applied recursive
delete that touched an emptied range, but not the later puts in the rest of its subtree.

**Fix.** The suffixes `-open` and `-batch` give the order of the sets. Mutations that write other arcs go to `unordered-*`, which the steps do not repeat, so the arcs are independent.
A salvage saves the later mutations of a deleted subtree. Distinct names also keep a pending file from meeting a permanent one of the same millisecond.

**Limit.** The files have no log index, and the logs of two arcs have no common order. The manual lists the cases that the operator must decide.

**Failed attempt.** One order for the files of all arcs, with all deletes first. A recursive delete in a partition's own log must follow the parts from the coordinator, yet precede those for other partitions.

**Tests.** `SavedFileOrderTest` applies the steps. `ArcSalvageTest.savedRecursiveDeleteIsFollowedByTheLaterPutsOfItsSubtree`.

**Cost.** A lost recursive delete across partitions takes manual work.

## The files of a repaired arc looked like lost writes

**Found by** an independent tester. The steps overwrote and deleted later writes of an arc that had lost nothing.

**Cause.** A node deletes its pending files only when none of its replicas has lost entries. The override of one arc thus kept those of another, which its peers had repaired.

**Fix.** They get the suffix `-repaired`, and no position in the order.

**Rejected.** Deleting them per arc. A replica is also repaired by owners that have accepted a loss without its node, and its files can then be the last copy.

**Limit.** A replica whose repair is still running at the override gets no suffix.

**Test.** `SavedFileOrderTest.setOfAnArcThatItsPeersRepairedIsMarked`.

## A node that missed an override deleted the last copy

**Found by** a review, and confirmed in the simulator and on real processes. Three logs had a gap, and only that of n3 still had a later put. The operator ran
`recover --lost n3 --accept-log-loss`. When n3 returned, the others repaired it, and it deleted its pending files with that put.

**Twins.** The same after `scrub --accept-loss` without a removed owner. And a salvage did not keep the pending files even of an owner that took part.

**Cause.** A repair was taken as proof that the other owners have the writes.

**Fix.** A repair keeps the files, with the suffix `-repaired`. Only the [rollback copies](rollback-deletes-retained-range.md) are still deleted. A salvage keeps the pending files of every owner that it asks to save.

**Rejected.** Keeping them only after a known override. The topology records neither a salvage nor `--accept-log-loss` alone, and a replica that has moved away leaves no state to ask.

**Cost.** After log damage beyond parity, an operator must delete the files, and until then they keep deleted text. The log names them, and `ArcstoreDamageFound` points to the directory; `status` does not show them. In 1,000 seeds without such damage, no node had any.

**Tests.** `PendingSavedFilesTest`. The planted bug `DROP_DISCONNECTED_WRITES` now skips the save, since no deletion is left to run early.

## A failed save was not repeated before the repair

**Found by** a review, and confirmed in the simulator and by an independent tester on real processes. It takes a log gap beyond parity, a failed save such as on a full disk, and an override that the node misses.
The other owners then repaired the node, and the last copy of the writes after the gap was gone, even if space had returned.

**Cause.** `DisconnectedWrites` repeated a failed save only at a restart or an override. `DurableReplica` listed the entries, and held back checkpoints, only until the repair.

**Twin.** A salvage kept the pending files of an owner without repeating its failed save. It now repeats it, or fails.

**Fix, in part.** The entries stay listed after the repair, and hold back checkpoints. A failed save deletes its partial files, and is repeated every 10 s unless the free space is critical.
A restart needs no new record to find the entries: the first recovery has logged a listing with a loss, whose log ends before them.

**Cost.** Deleted text stays in the log while the save fails. A crash between the repair and the next checkpoint saves the entries again, as a second set `-repaired`.

**The bound.** 0.3.1 gave the entries up once the log had grown by 8 MiB, or when the replica moved away. A full disk reserves only 16 MiB for the log, and a checkpoint can delete only a prefix of it.
The node now keeps them and refuses instead: its log counts as stalled and over its capacity, so the other owners continue as beside a hung disk. It then also tries to save on a critical disk.
The destruction of a replica and the exit of a removed node wait for the save too.

**Rejected.** Ending the process: its supervisor would start it again, and each start would allow another 8 MiB. Letting the log grow until the disk is full: the replay would have no bound.

**Cost.** A disk that only deletes could have freed now needs an operator.

**Failed attempt.** Repeating it only on a disk that is not full. An independent tester left a disk full by less than the size of its log, which then kept it full, and every put got `DISK_FULL`.
A disk that stays critical still keeps its log until deletes or an operator free space.

**Rejected.** Delaying the repair. The replica would then apply no deletes.

**Tests.** `PendingSavedFilesTest`.

## The saver did not know a recent split

**Found by** an independent tester. The steps deleted documents of an intact partition. A recursive delete within one partition was saved in `unordered-*`.

**Cause.** A node saves at its start, before it replays a split that is newer than its checkpoint. The saver then had the extent from before the split, or none for a child arc.

**Fix.** Without an extent, or with an unapplied split in the intact log, the kind of entry decides. A batch that the arc coordinates and a recursive delete that it prepares are unordered.
A plain write is ordered.

**Rejected.** Saving after the replay. A child whose split is lost never replays, and the entries are in no file while the node waits.

**Cost.** The arc's own parts of those batches are unordered too. **Limit.** A split in or after the gap is not detected.

**Tests.** `SavedFileOrderTest.batchAfterARecentSplitLeavesAnIntactPartitionUnchanged` and `recursiveDeleteWithinTheChildOfARecentSplitIsOrdered`.

## A set `-batch` held batches that were never lost

**Found by** an independent tester. With one owner behind, the steps brought back a deleted document and overwrote a later put, both from before the gap.

**Cause.** Each replica sends its own last finished transaction, and the coordinator saves every later batch. The plain writes between those batches and the gap are in no file.

**Fix, in part.** The coordinator remembers the latest transaction that any owner of the partition has reported, and saves the parts up to it in `unordered-*`.
It cannot omit them: if the other owners are then lost, the batches that the lagging owner lacks are the last copy. After a log loss, the owner with the longest log reports first.

**Limit.** The lagging owner's request can be the first that a coordinator's process sees: after its restart, or when `recover --lost` makes all owners ask at once.
The files are needed before the override, when it is unknown which log continues.

**The manual no longer has steps that apply files unchecked.** Each version of them had a counterexample, because a record has no version and no log index. The operator now compares each
coordinate with an export, and the order of the sets is only a guide. The report of `recover` and `scrub` says so too.

**Tests.** `SavedFileOrderTest.batchThatOnlyALaggingOwnerLacksIsNotOrderedAfterIntactWrites`.

## `documents-*` held documents whose delete is intact

**Found by** an independent tester. After `scrub --accept-loss`, importing the file brought back deleted documents.

**Cause.** `ReadableVersionCursor` merges the [removed tables](readable-blocks-of-damaged-tables.md) with the live documents, and sees no tombstones. The applied delete has left the log, so no file has it.

**Fix, in part.** The cursor skips a document of a removed table at a position without a mark, where the database has the current content. An owner saves such positions when it is behind, or has missed the salvage.

**Still open** under a mark. There a tombstone, which has no version, can also be older than the document in the removed table, which is then the last copy.
A mark covers deleted documents between two damaged blocks, and those of a block whose read error ends later.

**Failed attempt.** `TableSalvage` scanned the damaged table even where it was the only cause of a failure, looked up each key, and marked only the gaps that this scan could not read.
That hid the documents between two damaged blocks, and `SalvageFuzzTest` passed. But it trusts a file that the database has rejected. When another valid table had replaced the file,
the scan met no damage, and the documents of the real table vanished without a mark (`SalvageTest.tableThatAnotherValidTableReplacesIsMarked`). An outdated saved record is the lesser harm.
It also did nothing for a read error that ends later.

**No fix covers a delete in the damage.** Take two histories in which an old table has a document and a newer table is lost. In one the newer table deletes the document, and in the other it writes
only other keys. All readable bytes can be equal, so a node saves the same files in both. If it omits the document, the second history loses its last copy. Otherwise an import undoes the delete of the first.

**Tests.** `SalvageTest.documentOfARemovedTableIsHiddenByAnIntactDelete`. `deletedDocumentsBetweenTwoDamagedBlocksAreHidden` and `deletedDocumentsOfABlockWhoseReadErrorEndsAreHidden` are expected failures.

## A warning in the manual was the only protection

**Problem.** The files had the format of `import`, so the obvious command undid acknowledged writes, and a record gave no way to tell its age.

**Fix.** Each record names its arc, term, index and transaction. `import` refuses that member, as the importer of 0.3.1 refuses any unknown one, and knows earlier files by name.
`saved compare` reads the present documents, and `saved apply` writes the lines that an operator has kept, each on the condition that its document is still the compared one.

| Rejected | Reason |
|---|---|
| Import only where the document is absent | It brings deleted documents back. |
| Drop the batches whose transaction the partition has finished | That takes the partition's last number at the moment of the override, which no state keeps, and files of two overrides could hide each other's records. |

**Limit.** The number of a transaction in a coordinator's log is its index plus the arc's present offset, which is wrong for an entry from before an earlier accepted loss.

**Tests.** `SavedFilesIT`, `SavedFileOrderTest`. The expected failure that applied the set `-batch` blindly after a restart of the coordinator now checks the origin of those records, since no command applies them blindly.
