# An idle gateway stayed on an isolated node

**Found by** an independent tester, as a lead. A gateway whose only seed was cut off from the other nodes still accepted a revoked token, and answered a new one with 503, for all 45 s of a run.

**Cause.** The topology poll preferred connected nodes. The isolated node always answered, so the gateway never asked another.

**Fix.** The poll of every 5 s asks a random member. A second tester showed that it still skipped every member whose connection had once closed, as in a rolling restart. It now also pings one of those.

**Cost.** A [short connection](idle-clients-exhaust-connections.md) per I/O thread in 5 s.

**Test.** `TopologyPollTest`.
