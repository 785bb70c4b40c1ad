# Writes stalled on a dropped idle connection

**Found by** an independent tester, as a lead. Behind a proxy that silently drops idle connections, as a firewall does, 30 writes to six nodes took 9 s instead of 0.4 s. Three nodes showed no delay.

**Cause.** An idle client polled only one node every 5 s, and a silent connection is replaced after 11 s, later than the write timeout.

**Fix.** `NodeConnection` sends its cluster query after 20 s without input. That keeps the state of a firewall, and replaces a dropped connection within 31 s.
A shorter response timeout alone was rejected, because it would end slow calls.

**Cost.** One small request per idle connection every 20 s.

**Test.** `NodeConnectionTest.idleConnectionSendsAHeartbeatAndClosesWithoutItsResponse`.

## A write just after the drop

A review listed it as a lead. When a proxy dropped the connections of a gateway to three nodes, the next put got 504 in three runs of three, although new connections worked.

After a small write, 2 s of silence now cause a heartbeat, which a node answers at once, and 5 s close the connection. The same puts then succeeded in 5.4 to 6.4 s.

**Cost.** A node that pauses for over 5 s loses those connections. A refusal that it sends afterwards does not arrive, so a call can end with `OUTCOME_UNKNOWN` instead.

**Not changed.** A write above 64 KiB keeps the timeout of 10 s. Its heartbeat would queue behind it, so a slow link would look like a dropped one.

**Test.** `NodeConnectionTest.unansweredSmallWriteClosesItsConnectionInTimeForARetry`.
