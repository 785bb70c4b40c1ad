# A gateway closed connections whose writes were in progress

**Found by** an independent tester.

**Symptom.** 3,000 connections each sent a put with a cookie of 9,000 bytes while the node paused. 1,002 were closed without a response, and their writes were applied.

**Cause.** `EvictingBudget` closes the oldest holder whatever its state. That applies to the budget for heads and to the limit on connections.

**Fix.** A connection is pinned in both budgets while the handler of an authenticated request runs, which the timeout of its call bounds. Pinned connections get seven eighths of a
budget. A further request gets `OVERLOADED` before its handler starts, and so does one whose connection has just been evicted.

**Test.** `HttpMemoryTest.connectionWithAWriteInProgressIsNotEvicted` and `writeWhoseHeadExceedsTheBudgetOfActiveRequestsIsRefused`.
