# Concurrent batches with one key timed out

**Found by** an independent tester.

**Symptom.** Six different batches across partitions were sent at once with one idempotency key. One was applied, and some of the others got `OUTCOME_UNKNOWN` after 10 s, instead of `INVALID_REQUEST`.

**Cause.** They were proposed in one group. The transaction skipped all but the first, but the leader counted each as proposed. The refusal of a key is not final, so it then reported an unknown outcome, which no later refusal can settle.

**Fix.** A group omits a write whose key an older waiting write has. That write waits outside the log, and gets the first one's result or the refusal.

A put could also take the key of a later member while its transaction was open, as another tester showed. That member now waits for the end of the transaction, which makes the refusal definite (`laterBatchOfAGroupIsRefusedIfAPutTakesItsKey`).

**Failed attempt.** The group first ended at such a write. A second tester repeated each of 100 batches per second after 20 ms, and only 420 of 1,500 committed.

**Test.** `IdempotencyKeyTest.concurrentCrossArcBatchesThatReuseAKeyAreRefused` and `repeatedKeysDoNotDivideAGroup`. The former's first version also passed without the fix, since the batches did not wait for an earlier transaction, and so shared no group.
