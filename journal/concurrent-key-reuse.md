# Concurrent batches with one key timed out

**Found by** an independent tester.

**Symptom.** Six different batches across partitions were sent at once with one idempotency key. One was applied, and some of the others got `OUTCOME_UNKNOWN` after 10 s, instead of `INVALID_REQUEST`.

**Cause.** They were proposed in one group. The transaction skipped all but the first, but the leader counted each as proposed. The refusal of a key is not final, so it then reported an unknown outcome, which no later refusal can settle.

**Fix.** A group ends before a write whose key it already has. That write waits outside the log, and gets the first one's result or the refusal.

**Cost.** A concurrent retry through another gateway ends a group early.

**Test.** `IdempotencyKeyTest.concurrentCrossArcBatchesThatReuseAKeyAreRefused`. Its first version also passed without the fix, since the batches did not wait for an earlier transaction, and so shared no group.
