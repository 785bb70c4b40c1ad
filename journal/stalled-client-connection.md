# A dead connection with a full socket was never replaced

**Found by** an independent tester, who dropped the packets of a gateway's connection during large uploads. Every large write to that node then got 504, and after 8 minutes the gateway was out of heap.

**Cause.** The response timeout of `NodeConnection` started when a frame was written, and any input stopped it. A full socket takes no frame, so it never started again. The queue dropped the request of an ended call only when its turn came.

**Fix.** A full socket counts towards the timeout, and each tick releases the requests of ended calls.

**Test.** `NodeConnectionTest`.
