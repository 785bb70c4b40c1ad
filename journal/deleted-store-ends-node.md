# A deleted store ended a running node

**Found by** an independent tester. After `stores/documents` was deleted, the next flush ended the node with `IO_ERROR`. Only a manual restart quarantined the stores.

**Cause.** Only the opening of a store classified missing files. At run time, ENOENT was an I/O error like any other.

**Fix.** After ENOENT, `NodeRunner` opens the stores again, which restores or quarantines them. A failure of that start still ends the process. So does a missing `identity`,
because the disk may be unmounted.

**Test.** `NodeRunnerTest.storeThatIsDeletedUnderARunningNodeIsQuarantined`.

## Without both stores, the node counted as new

**Found by** an independent tester. After all of `stores` was deleted, a single node started empty, and `cluster init` created a new cluster on it. A stopped node did the same.

**Cause.** A lost store was detected only by the presence of the other one.

**Fix.** `start-marker` lies outside the stores, and exists once the node has been in a cluster. With it, new stores get an empty `quarantine-*`, which makes `cluster init` refuse the node.

**Limit.** Earlier releases wrote no marker, so stores that are lost before the first start of this release are not detected.

**Test.** `NodeRunnerTest.nodeThatHasLostBothStoresRefusesANewCluster`.

## Each reopening retained the previous server

**Found by** an independent tester, in a class histogram. Each reopening kept up to 25 MiB of heap.

**Cause.** Each `NodeServer` registered a callback with the future of the stop request, which never dropped it.

**Fix.** `NodeRunner` refers only to the running server.

**Test.** `NodeRunnerTest.reopeningOfTheStoresReleasesThePreviousServer`.
