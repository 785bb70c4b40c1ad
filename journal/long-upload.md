# A long upload never succeeded

**Found by** an independent tester, also on 0.3.0.

**Symptom.** On a link of 2.5 Mbit/s, a put of 4 MiB failed whatever its timeout. The client closed the connection after 11 s and uploaded again.

**Cause.** Only input reset the response timeout of a connection. A node cannot answer before the frame is complete, and a heartbeat waits behind it.

**Fix.** `NodeConnection` writes a large buffer in slices of 64 KiB, and counts a shrinking backlog of its channel as activity. A progressive promise was rejected, because TLS does not pass the progress on.

**Limit.** What the kernel has accepted must still arrive within 10 s. A node still closes the connection if a large frame is incomplete after 30 s, as [the manual](../docs/operating/deployment.md) states.
So a put of 4 MiB needs about 1.1 Mbit/s, whatever its timeout.

**Test.** `NodeConnectionTest.uploadKeepsItsConnectionWhileItProgresses`.
