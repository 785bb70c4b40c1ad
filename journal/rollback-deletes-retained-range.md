# A rollback to 0.2.0 deleted a retained range

An independent tester showed on real processes that a rollback deletes the documents that a node retains for a child arc, also if they are the last copy.

Release 0.2.0 cannot be changed, and it must delete them: it would install the child's snapshot over them, and so bring deleted documents back. Storing the range as a lagging
replica would keep it, but 0.2.0 could then elect that replica without an operator.

So while a rollback to 0.2.0 is possible, `RollbackCopies` copies each retained range to a pending saved file. `cluster recover` keeps and names it. Otherwise the node deletes it once it has a state of all its arcs.

Test: `LostCommitsTest.retainedRangeThatARollbackDeletesIsSavedByAnOverride`. Cost: one uncompressed copy of each such range, only before the finalization of an upgrade from 0.2.0.

The copy starts within a second after the range is retained. A node that is rolled back before it is complete, or whose disk is full, keeps only the part that was written
(`retainedRangeSurvivesARollbackBeforeItsCopyIsComplete`).
