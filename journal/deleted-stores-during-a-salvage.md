# A node exited instead of restarting empty after its stores were deleted

**Found by** CI: `NodeRunnerTest.nodeThatHasLostBothStoresRefusesANewCluster` timed out once. On a loaded machine, about a third of its repetitions did.

**Cause.** The writer of file copies can create the deleted directory again, so that the manifest is restored and a salvage starts. That reopens the database, and RocksDB reports the missing `CURRENT` file
with a text that `NodeRunner` did not take for a missing file. The node then exited.

**Wrong guess.** That the test's client had learned the cluster's id, and was refused by the empty node.

**Fix.** That text makes the node open its stores again too, which quarantines them.

**Test.** `NodeRunnerTest.missingCurrentFileCountsAsAMissingFile`. No test forces the race.

## A second race

The same test timed out once more in CI. 150 repetitions on an idle machine passed; on two busy cores 3 of 496 failed, each with `the database is closed`.
A failed reopening releases its lock before its exception reaches the dispatcher, and the writer of sidecars, which had waited for that lock, reported first. That message names no missing file, so the node exited.
Now every access after a failed reopening throws the failure of the reopening (`FailedReopeningTest`).
