# A repeated checkout got DRAINING after its item had sold out

An independent tester found it by reading. After a transaction has failed in the part of its decider, the next one with that decider evaluates its own part first, so that a sold-out item locks nothing.
That evaluation also checked the fence and the disk. If another part had the idempotency key, the repetition of an applied transaction therefore got `DRAINING` or `DISK_FULL` instead of its result.
Both say that the transaction has had no effect.

The early evaluation can end a request only if the decider has the key, so it now runs only then. For the other requests it was wasted work.

`TransactionKeyTest.repetitionGetsTheOriginalResultBehindAFenceAfterAFailureOnItsCounter` fails without the fix.
