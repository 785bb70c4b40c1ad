# A missing log segment ended the node

**Found by** an independent tester. The node started and was repaired, and exited with `NoSuchFileException` at its next checkpoint.

**Cause and fix.** The checkpoint deletes or recycles every released segment. Both now skip one that does not exist. The store's other deletions and renames follow a listing
or the creation of their file.

**Test.** `SegmentLogStoreTest.missingSegmentCanBeReleased`.
