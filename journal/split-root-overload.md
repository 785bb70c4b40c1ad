# An overloaded split root committed nothing

**Found by** an independent tester, who read the code. It then showed on real processes, also on 0.3.0.

**Symptom.** Three nodes with a round trip of 200 ms got 120 batches across partitions per second, of which they can commit about 50. After 15 s, every call ended with `OUTCOME_UNKNOWN`, and none with `OVERLOADED`.

**Cause.** Nothing bounded the queue for the next transaction. A waiting attempt got `UNAVAILABLE` after 1 s, and its retry kept the age of the call. Each group started with the oldest calls, which ended before its decision.

**Fix.** While more writes wait than a group carries, `TransactionGroups` refuses those that it has never proposed and whose callers prefer a refusal, which is after two thirds of their timeout. The same run now commits about 50 batches per second throughout, and the others get `OVERLOADED`.

**Cost.** After an outage of more than two thirds of the timeout, a backlog of more than one group is refused, although some of it could have committed.

**Limit.** A transaction that takes about a third of the timeout can still outlast its calls. In the simulator, with a timeout of 4 s and delays of up to 100 ms, 6 of 400 calls timed out.
A proposed write can no longer be refused, and the leader does not know how long its transaction will take. `excessIsRefusedAlthoughATransactionTakesAThirdOfTheTimeout` is an expected failure.

**Test.** `TransactionOverloadTest`.

## With failed conditions

**Found by** an independent tester, also on 0.3.0. At 100 batches per second, of which every fifth had a false condition, two thirds ended with `OUTCOME_UNKNOWN`.

**Cause.** A transaction ends at its first failed write. The writes behind it counted as possibly applied for the rest of their attempt, so none could be refused.

**Fix.** A proposed write waits up to 1 s for the end of its transaction. If the same state machine then has no open transaction, no result for the write and no eviction past its
low watermark, the attempt had no effect, and its refusals are definite again. A late write that was proposed before is refused even if the queue fits in one group.
After a crash of the leader, a split or a longer transaction, the answer is still `OUTCOME_UNKNOWN`, which the client retries.

**Cost.** An attempt can last 1 s longer. After an outage, a late batch behind a failed condition gets `OVERLOADED` instead of a second proposal.

**Tests.** `TransactionOverloadTest`, `ProposedBatchRefusalTest`.

## With a change of the leader

**Symptom.** The test with failed conditions began to fail, with 19 `OUTCOME_UNKNOWN`. The retry budget was suspected, wrongly: 0.3.1 fails it with 14 of the seeds 1 to 16, and seed 1 was one of the other two.

**Cause.** The coordinator arc got another leader during the load. The former leader answered `OUTCOME_UNKNOWN` at once for each write of its open transaction, 60 with seed 1.
No later refusal can settle such an attempt, so these calls retried until their timeout.

**Fix.** The former leader waits, as a follower and within the same 1 s, until it has applied the end of that transaction. The proof that a write had no effect uses only applied state, so it holds on a follower too.
The transaction is identified by its id, because a follower can apply its end and the next beginning together. Before, 13 of 16 seeds failed; now none of 32 does.

**Limit.** A former leader that is cut off, or that has not applied its proposal yet, still answers `OUTCOME_UNKNOWN`.
