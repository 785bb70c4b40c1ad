# `import` named a valid line

**Found by** an independent tester. The token permitted lines 1 to 500 of a root, but not line 501. The command stored nothing and named line 1.

**Cause.** A refused batch was reported with its first line.

**Fix.** `Importer` bisects a batch after an error that one record can cause, and stores the parts in order. Other errors, such as a drain or a timeout, still name the first line of the batch.

**Test.** `ImporterTest.namesTheRefusedRecordOfABatchAndStoresThoseBeforeIt`.
