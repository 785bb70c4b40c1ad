# Writes stalled on a dropped idle connection

**Found by** an independent tester, as a lead. Behind a proxy that silently drops idle connections, as a firewall does, 30 writes to six nodes took 9 s instead of 0.4 s. Three nodes showed no delay.

**Cause.** An idle client polled only one node every 5 s, and a silent connection is replaced after 11 s, later than the write timeout.

**Fix.** `NodeConnection` sends its cluster query after 20 s without input. That keeps the state of a firewall, and replaces a dropped connection within 31 s.
A shorter response timeout alone was rejected, because it would end slow calls.

**Cost.** One small request per idle connection every 20 s.

**Test.** `NodeConnectionTest.idleConnectionSendsAHeartbeatAndClosesWithoutItsResponse`.

## A write just after the drop

A review listed it as a lead. When a proxy dropped the connections of a gateway to three nodes, the next put got 504 in three runs of three, although new connections worked.

**Failed attempt.** After a small write, 2 s of silence caused a heartbeat, and 5 s closed the connection. The same puts then succeeded in 5.4 to 6.4 s.
But an independent tester showed that puts of 60 KB which needed 6 to 10 s on a slow link got `OUTCOME_UNKNOWN`, without any fault: the heartbeat queued behind
the frame, and the retry competed with the bytes of the closed socket. That was worse, so we undid it.

**Fix.** The heartbeat proves nothing only if it waits behind other bytes. `DropDetector` therefore sends it *before* the bytes that take the unanswered requests above 4 KiB, or after 2 s of silence behind at most 4 KiB.
Without any input, the connection closes 3 to 4 s after the request. That time does not run while another live connection of the client has large requests unanswered, since they may share the link.

The first version sent the leading heartbeat only on connections that had been idle for a second. On real processes behind a proxy, puts of 60 KB then still failed: one connection of the gateway
had no probe, counted as an upload, and so kept the others open.

An independent tester found two more false drops. Behind a shared link of 100 KB/s with a queue of 6 s, two reads of 300 KB delayed the answers to the probes: six small puts
got `OUTCOME_UNKNOWN` after 16 reconnections, where the gateway of 0.3.1 needed 5.6 s. Large responses in transit now stop that time too.
And the leading heartbeat closed an upload whose socket still made progress, which now counts as its answer.

**Limits.** Another process that delays the link by 4 s causes reconnections. A connection that is dropped with over 4 KiB of requests unanswered still takes 11 s. A node that pauses for 4 s loses the quiet connections that wait for it, and their calls retry.
`TCP_USER_TIMEOUT` was rejected: it needs a native transport, and a proxy acknowledges the bytes that it drops.

**Tests.** `NodeConnectionTest`: a small and a large write after a drop, a large write in transit, and an upload or a download on another connection.
