# A throttled move of a written arc started over forever

**Found by** an independent tester, without any fault.

**Symptom.** With `--memory 512m`, a migration rate of 4 MiB/s and writes of 2 MB/s to an arc of 100 MB, the new owner pulled five copies in 120 s and went on.

**Cause.** The entries after a snapshot in transit were kept only in memory. `LogRetention` dropped them above `retainedLogBytes` (27 MiB at that size), so the installed snapshot no longer connected to the log.

**Fix.** The leader moves the excess commands of such an arc to a temporary file with checksums (`SpillFile`), and reads them back for the appends.
The file is closed when the receiver has caught up. A follower that is being probed after a dropped append now keeps its backlog too.

**Rejected.** A faster transfer would break the operator's limit, and a move must refuse no writes. The learner cannot take the entries before its snapshot without a new state in Raft.

**Result.** On real nodes, two new owners of an arc of 100 MB had each pulled six copies after 150 s. With the fix they pulled one, and the move ended after 27 s.

**Cost.** The event loop writes and reads the file, without a sync. A damaged file stops the node.

**Bounds.** The files take at most half of the disk's spare space. A spilled entry still takes 28 bytes of the retained log, which allows a million writes
during one snapshot at `--memory 512m`. Beyond either bound, or after a change of leader, the transfer starts over.

**Test.** `ThrottledMoveTest.moveEndsAlthoughTheWritesDuringItsSnapshotExceedTheRetainedLog`.
