# Open: a throttled move of a written arc starts over forever

**Found by** an independent tester, without any fault.

**Symptom.** With `--memory 512m`, a migration rate of 4 MiB/s and writes of 2 MB/s to an arc of 100 MB, the new owner pulled five copies in 120 s and went on.

**Cause.** The entries after a snapshot in transit are kept only in memory. `LogRetention` drops them above `retainedLogBytes` (27 MiB at that size), so the installed snapshot no longer connects to the log.

**Not fixed.** Keeping them without a bound would exhaust the heap, a faster transfer would break the operator's limit, and a move must refuse no writes.
The entries have to go to the source's disk, or to the learner during the transfer. A higher migration rate shortens the transfer and so avoids it.

**Test.** `ThrottledMoveTest.moveEndsAlthoughTheWritesDuringItsSnapshotExceedTheRetainedLog` is an expected failure.
