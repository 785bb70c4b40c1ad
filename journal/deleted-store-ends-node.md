# A deleted store ended a running node

**Found by** an independent tester. After `stores/documents` was deleted, the next flush ended the node with `IO_ERROR`. Only a manual restart quarantined the stores.

**Cause.** Only the opening of a store classified missing files. At run time, ENOENT was an I/O error like any other.

**Fix.** After ENOENT, `NodeRunner` opens the stores again, which restores or quarantines them. A failure of that start still ends the process. So does a missing `identity`,
because the disk may be unmounted.

**Test.** `NodeRunnerTest.storeThatIsDeletedUnderARunningNodeIsQuarantined`.
