# A client could not write while only the nodes reached the leader

**Problem.** With a cut between one client and one node, that node kept its leaderships, and all writes of the client to those arcs failed.

| Option | Result |
|---|---|
| The client asks for a transfer of the leadership | Rejected. Two clients with different cuts would move it back and forth, and any token could do so. |
| Followers relay every write | Rejected. Each poll of a failover would become a copy that waits for the silent leader. |
| A follower relays a write that names its leader as unreachable | Chosen. |

A client names a leader after a second without any answer from it, which is longer than a failover. It uses the last follower that has named that leader, and pings the leader until it answers.
The follower answers `OUTCOME_UNKNOWN` as soon as it loses that leader, so the retry does not wait.

**Deadlines.** A write must not be proposed after its call has ended, and its deadline is in the clock of one connection. The follower converts it to the leader's monotonic clock
by the send time of the leader's last frame, which can only make it earlier. Sending the remaining time instead would ignore a delay between the nodes.

**Measured** on three real nodes behind proxies, with the gateway cut from one: before, 8 of 30 puts failed in each round. Now the first round took up to 1.05 s and the next 0.07 s, without a failure.

**A second copy.** On a slow link, the upload itself makes the leader look unreachable. A large write was relayed, and then copied to the leader when that answered a ping:
one put of 400 KB sent 1.6 MB and timed out. It now stays with its relay until that attempt counts as lost.

**Limits.** It needs the finalization. A write of 1 KiB or more that is already pending at the leader is not relayed until that connection closes, because it may be what keeps a slow link silent.
Administrative commands still need a connection to the controller's leader.

**Tests.** `WriteRelayTest` and `ConnectedMajorityTest.clientWritesWhileOnlyTheNodesReachTheLeader`.
