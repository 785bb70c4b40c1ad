# An overloaded split root committed nothing

**Found by** an independent tester, who read the code. It then showed on real processes, also on 0.3.0.

**Symptom.** Three nodes with a round trip of 200 ms got 120 batches across partitions per second, of which they can commit about 50. After 15 s, every call ended with `OUTCOME_UNKNOWN`, and none with `OVERLOADED`.

**Cause.** Nothing bounded the queue for the next transaction. A waiting attempt got `UNAVAILABLE` after 1 s, and its retry kept the age of the call. Each group started with the oldest calls, which ended before its decision.

**Fix.** While more writes wait than a group carries, `TransactionGroups` refuses those that it has never proposed and whose callers prefer a refusal, which is after two thirds of their timeout. The same run now commits about 50 batches per second throughout, and the others get `OVERLOADED`.

**Cost.** After an outage of more than two thirds of the timeout, a backlog of more than one group is refused, although some of it could have committed.

**Limit.** A transaction that takes about a third of the timeout can still outlast its calls. In the simulator, with a timeout of 4 s and delays of up to 100 ms, 13 of 400 calls timed out.

**Test.** `TransactionOverloadTest`.
