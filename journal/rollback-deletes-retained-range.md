# A rollback to 0.2.0 deleted a retained range

An independent tester showed on real processes that a rollback deletes the documents that a node retains for a child arc, also if they are the last copy.

Release 0.2.0 cannot be changed, and it must delete them: it would install the child's snapshot over them, and so bring deleted documents back. Storing the range as a lagging
replica would keep it, but 0.2.0 could then elect that replica without an operator.

So while a rollback to 0.2.0 is possible, `RollbackCopies` copies each retained range to a pending saved file. `cluster recover` keeps and names it. Otherwise the node deletes it once it has a state of all its arcs.

Test: `LostCommitsTest.retainedRangeThatARollbackDeletesIsSavedByAnOverride`. Cost: one uncompressed copy of each such range, only before the finalization of an upgrade from 0.2.0.

At first the copy started after the range was retained, so a rollback during the copy, or on a full disk, still deleted documents. Now the copy precedes the snapshot or the deletion that skips the split.
Until then 0.2.0 finds an ordinary lagging replica. Test: `RollbackCopyTest`. Cost: a node that cannot write the copy stays behind on those arcs until it can, or until the finalization.

A range that 0.3.0 has retained is copied at the next start, as before. Nothing can precede its creation.

## The copy filled the disk

An independent tester restarted a node whose compressed documents were five times as large as JSON. The copy took all free space, so the cluster refused puts, and the partial file kept the snapshot from completing.

A node now measures the copy first, writes one at a time and only into half of its spare space, and deletes it after a failure or once snapshots have replaced its range. A restart no longer copies a range of this release again.
Tests: `copyWaitsForTwiceItsSizeOfSpareSpace`, `rangeIsCopiedOnce`.

A review found that a crash during a copy left a partial file, which took space from the next copy and which an override would have kept. A copy now gets its name when it is complete, and a start deletes the others (`SavedDirectoryTest`).
A saved file that a crash has ended within a character also no longer fails the listing of all files.

The tester also suspected that a node which misses `cluster recover` lets the arc start empty, and then deletes its copy. It now keeps its pending files before it answers that it has no range
(`nodeThatMissesTheOverrideKeepsItsCopyBeforeTheArcStartsEmpty`).

## A range that 0.3.0 has retained

An independent review of the tests found that a failed copy of such a range was not repeated before the next restart, so a rollback after a temporarily full disk still deleted it. It is now repeated every minute
(`failedCopyOfARangeOfRelease030IsRepeated`).

A rollback to 0.2.0 before that copy is complete still deletes the range. It exists before this release first runs, so no copy can precede it. The node logs `Do not roll this node back` after each failed copy.
`rangeOfRelease030SurvivesARollbackBeforeItsCopyIsComplete` is an expected failure.

An independent tester saw each restart add another copy of such a range, three of 62 MiB. Only the process knew that it had made one. The name of the file now has the epoch of the range instead of the time,
and a node makes no copy if that file exists (`rangeOfRelease030IsCopiedOnce`).

## Open: a copy can exhaust a quota every minute

This is a lead from a review, not seen on real processes. The spare space does not show a quota. A copy that exceeds one takes all that is left until it fails and is deleted, and it is repeated every minute.
Other writes can find the disk full meanwhile. Without the retries, a rollback would delete the range although the quota has been raised. A fix must reserve the measured size of the copy without taking the last bytes;
we have not tried it. `retriesOfACopyDoNotExhaustAQuota` is an expected failure.
