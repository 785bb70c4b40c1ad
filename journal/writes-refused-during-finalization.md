# Valid writes got 400 during a finalization

**Found by** an independent tester, with a gateway that learned of the finalization before a node did.

**Cause.** The gateway added `CallTiming` to its retries, and the node refused that field with `INVALID_REQUEST`, which is final.

**Fix.** Every member stores the required version before any client can see it enabled. So a request that the required version covers gets `UNAVAILABLE`, and the client retries. This holds for all request types.

**Test.** `ConnectionVersionTest`.
