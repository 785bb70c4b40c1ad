# A throttled move of a written arc started over forever

**Found by** an independent tester, without any fault.

**Symptom.** With `--memory 512m`, a migration rate of 4 MiB/s and writes of 2 MB/s to an arc of 100 MB, the new owner pulled five copies in 120 s and went on.

**Cause.** The entries after a snapshot in transit were kept only in memory. `LogRetention` dropped them above `retainedLogBytes` (27 MiB at that size), so the installed snapshot no longer connected to the log.

**Fix.** The leader moves the excess commands of such an arc to a temporary file with checksums (`SpillFile`), and reads them back for the appends.
The file is closed when the receiver has caught up. A follower that is being probed after a dropped append now keeps its backlog too.

**Rejected.** A faster transfer would break the operator's limit, and a move must refuse no writes. The learner cannot take the entries before its snapshot without a new state in Raft.

**Result.** On real nodes, two new owners of an arc of 100 MB had each pulled six copies after 150 s. With the fix they pulled one, and the move ended after 27 s.

**Cost.** The event loop writes and reads the file, without a sync.

**Bounds.** The files take at most half of the disk's spare space. A spilled entry still takes 28 bytes of the retained log, which allows a million writes
during one snapshot at `--memory 512m`. Beyond either bound, or after a change of leader, the transfer starts over.

**Test.** `ThrottledMoveTest.moveEndsAlthoughTheWritesDuringItsSnapshotExceedTheRetainedLog`.

## Damage to the file stopped the node, and its age had no bound

A review suspected both. On real nodes, 100 overwritten bytes ended the leader with `IO_ERROR`, and under an erasure deadline of 20 s a file with overwritten documents was still open after 43 s.

**Fix.** A file that is damaged, or older than half of the erasure deadline, is dropped with its entries, as at the bounds above. The receiver then gets a new snapshot.
The 10 minutes of the log cannot apply: the receiver needs those entries for as long as its snapshot takes.

**Tests.** `ThrottledMoveTest.moveEndsAlthoughItsTemporaryFileIsDamaged`, `SpillFileTest`, `UnlinkedFileTest`.

**Limit.** A move of over a day also starts over at the erasure of a dictionary (`CompressedValuesTest.unfinishedImportIsRefusedInsteadOfDelayingTheErasure`). A snapshot holds the text
that was deleted after its start, so it cannot both last indefinitely and keep the deadline. For an arc of 1 GiB, that takes a rate of about 16 KB/s or less.

## The checkpoint of a stop read a damaged temporary file

**Found by** a review, and confirmed in the simulator. The node ended with `UnreadableEntryException` instead of stopping cleanly. Nothing was lost.

**Cause.** That checkpoint logs applied entries again for lagging replicas, and began at the base of the log.

**Fix.** It begins after the spilled entries. A replica that needs one of those gets a snapshot.

**Test.** `ThrottledMoveTest.leaderStopsAlthoughItsTemporaryFileIsDamaged`.

## The file exhausted a hidden quota

An independent tester ran a throttled move under a quota that `df` does not show. The file took the rest of it, and puts got `DISK_FULL` until the run ended 30 s later. Release 0.3.0 had no such file.

**Fix.** The file is dropped when an append to it is refused, or when the node is full.

**Still open.** Nothing tells the node its quota. In the same run, puts were still refused for about 3 s each time that the file reached it.

**Tests.** `ThrottledMoveTest.fullLeaderDropsItsTemporaryFile`, and the expected failure `temporaryFileDoesNotExhaustAQuota`.

## A salvage read a damaged temporary file

**Found by** a review, and confirmed in the simulator. A leader with damaged documents ended with `UnreadableEntryException` during `scrub --accept-loss`.

**Cause.** `UnappliedLogReader` saves the applied entries of such a replica, also the spilled ones.

**Fix.** It saves the readable entries, and logs the number of the others.

**Test.** `ThrottledMoveTest.leaderPreparesASalvageAlthoughItsTemporaryFileIsDamaged`.

## A rebuilt leader read a damaged temporary file

**Found by** a review, and confirmed in the simulator. A snapshot replaced the state of a damaged leader, and a salvage or an override arrived before the next maintenance, within 100 ms.
The node ended with `UnreadableEntryException`. Nothing was lost.

**Cause.** Without a state machine, a salvage, an override and a checkpoint read the log from its base, which included the spilled entries.

**Fix.** `RaftNode.discardState` drops the spilled entries, as the next maintenance did.

**Test.** `SpilledEntriesTest`. The window is too short to aim at on real processes.

## A salvage loaded the temporary file into the heap

**Found by** an independent tester. A damaged leader with 512 MiB of memory had spilled 269 MiB of writes to the lost range. `scrub --accept-loss` ended it with `OutOfMemoryError`.
The file does not outlive its process, so the repeated scrub saved none of those writes.

**Cause.** `UnappliedLogReader` collected all mutations of the lost intervals before it saved any.

**Fix.** `SpilledMutations` keeps only their indexes. `DocumentSaver` reads and saves them in chunks of 1 MiB, newest first. A repeated request no longer reads the log again.

**Cost.** The selected entries are read twice.

**Limits.** If the leader drops the file during the save, as when its move ends or its disk fills, the scrub fails and must be repeated. The older writes are then in no saved file.
The saver still keeps each distinct coordinate in memory.

**Test.** `ThrottledMoveTest.salvageSavesSpilledWritesInBoundedChunks`.
