# Idle clients filled the connection limit of every node

**Found by** an independent tester. 1,200 idle clients held about 1,950 connections to each of three nodes with `--memory 512m`, against 800 with the library of 0.3.0. New clients got `UNAVAILABLE`, and `/health` failed.

**Cause.** Both loops of a client poll a [random member](gateway-on-an-isolated-node.md), and no connection was ever closed. The comparison of the seeds also left up to four open.

**Fix.** The dispatcher releases a connection that only polls or the comparison have used, once no request on it is pending. The peer then counts as not connected, but not as down.
An idle client keeps the connections of its first topology request, usually one.

The poll now waits for its member, and asks others only after a failure. With the earlier hedge after 100 ms, a connected but isolated node would always have answered before the handshake of a slow link had ended.

**Cost.** One handshake per loop in 5 s, unless calls already use that member, and another while a member is down. A silent member delays a poll by up to 5 s. A first call to a node is less likely to find an open connection.
An independent tester ran 500 idle clients with TLS: each of three nodes used 11% of a core instead of 4%, and 260 descriptors instead of 1,090. The TLS session cache of such a client was still growing after 200 s, by about 2 KB per handshake.

**Test.** `TopologyPollTest`, `NettyClientTest.connectionOfATopologyPollClosesAfterItsResponse`.
