# A failed copy of a log segment kept deleted text

**Found by** an independent tester, who let the sync of that copy fail with ENOSPC at a start.

**Cause.** `DurableFiles.replaceFile` deleted its temporary file only after a failed write, and no start deleted it.

**Fix.** It also deletes the file after a failed sync or rename, and a start deletes the copies that a crash or an earlier release has left.

**Test.** `SegmentLogStoreTest.incompleteCopyOfASegmentIsDeletedAtTheStart`. The failed sync was checked only on a real process.
