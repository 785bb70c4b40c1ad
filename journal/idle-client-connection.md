# Writes stalled on a dropped idle connection

**Found by** an independent tester, as a lead. Behind a proxy that silently drops idle connections, as a firewall does, 30 writes to six nodes took 9 s instead of 0.4 s. Three nodes showed no delay.

**Cause.** An idle client polled only one node every 5 s, and a silent connection is replaced after 11 s, later than the write timeout.

**Fix.** `NodeConnection` sends its cluster query after 20 s without input. That keeps the state of a firewall, and replaces a dropped connection within 31 s.
A shorter response timeout was rejected, because it would end slow calls. A write soon after a drop for another reason can still time out.

**Cost.** One small request per idle connection every 20 s.

**Test.** `NodeConnectionTest.idleConnectionSendsAHeartbeatAndClosesWithoutItsResponse`.
