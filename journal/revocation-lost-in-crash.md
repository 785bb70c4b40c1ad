# A revoked token worked again after a kill

**Found by** an independent tester.

**Symptom.** Six nodes confirmed a revocation and were killed 45 s later. The three without a replica of the controller restarted, and served the token.

**Cause.** The topology is in RocksDB, which has no log of its own. An idle node takes no checkpoint.

**Fix.** A change of the tokens flushes the store, and `token revoke` counts a node only once its status shows that flush as complete. That costs one flush per node and change.

**Twins.** We checked what else a node confirms from its topology. The controller's owners, recoveries and the required version were flushed already. Fences, moves and splits are
entries in the logs of their arcs.

**Test.** `RevocationTest`.

## Open: a revocation that no surviving disk holds

A review listed it as a lead. If every node that has stored a revocation is lost or rolled back, the token is valid again after `cluster recover`. That takes a majority of the controller's owners,
and every other node that `token revoke` has reached. The command first waits for the latest epoch of any reachable node.

No fix can keep just that revocation: the surviving disks equal those of a cluster in which nobody revoked the token. An override could only revoke all tokens, which would lock every application
out of a recovered cluster. The manual tells the operator to repeat recent revocations.

**Test.** `RevocationTest.revocationThatNoSurvivingDiskHoldsSurvivesAnOverride` is an expected failure.
