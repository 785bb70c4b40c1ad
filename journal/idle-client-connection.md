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
the frame, and the retry competed with the bytes of the closed socket. That was worse, so we undid it. A write just after a silent drop can still time out.

`NodeConnectionTest.droppedConnectionClosesInTimeForTheRetryOfAWrite` is an expected failure. A fix must also keep the connection of a write that is still in transit.
