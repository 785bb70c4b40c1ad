# Open: a gateway closes connections whose writes are in progress

**Found by** an independent tester.

**Symptom.** 3,000 connections each sent a put with a cookie of 9,000 bytes while the node paused. 1,002 were closed without a response, and their writes were applied.

**Cause.** `EvictingBudget` closes the oldest holder whatever its state. That applies to the budget for heads and to the limit on connections.

**Not fixed.** Exempting such connections needs a refusal with `OVERLOADED` before the handler starts, or their memory is unbounded again.

**Test.** `HttpMemoryTest.connectionWithAWriteInProgressIsNotEvicted`, which uses the limit on connections, is an expected failure.
