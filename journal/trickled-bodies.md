# Trickled bodies held a gateway's memory for good

**Found by** a review, as a lead. It repeated on a real gateway.

**Symptom.** 560 connections with a `read` token each sent 60 KB of a body, and then one byte every 5 s. Every put of 100 KB got 429, also after the token was revoked.

**Cause.** Any byte restarted the stall timeout, and the budget of bodies refuses only new bytes.

**Fix.** `UploadRate` refuses a body with 429 if it has grown by less than a sixteenth in a period of 10 s in which the budget refused a request. The same puts then succeeded after 25 s.
The first version checked only when content arrived, and a tester then trickled the size line of a chunk. Every read of the socket now checks.
A limit on the age of a body was rejected, because an overload would then end all slow uploads, and none would complete.

**Cost.** While the budget is exhausted, a body of 16 MiB needs 100 KB/s at its end. A client with a valid token can still fill the budget by sending new bodies, since there is no quota per token.

**Tests.** `HttpMemoryTest.slowBodyIsRefusedOnlyOnceAnotherRequestLacksItsMemory` and `UploadRateTest`.
