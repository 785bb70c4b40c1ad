# `check-stop` passed although the remaining owners could not reach each other

**Found by** an independent tester. One node led all arcs of three owners, and the link between the other two was blocked. All requests succeeded, and
`node check-stop` of the leader exited with 0. After its stop, those arcs returned 503. No data loss was seen.

**Cause.** `StopSafety` counts the `liveVoters` of the present leader, which is the node to stop. They show its own links, and not those that the next leader needs. `drain` reports the same result.

**Why the present reports do not suffice.** A follower reports `awaitedNodes` only while it has no live leader. In the simulator, 15 s after the cut, the `ReplicaStatus` of all three owners was that of a healthy arc.

**Rejected.** Inferring the link from other arcs that one of the two leads. They may share no such arc, as in the test, and a node is also missing from `liveVoters` while it recovers one replica.
Requiring such an arc as proof would refuse the restart of a healthy node.

**Fix.** `NodeStatus` lists the unreachable peers that share an arc with the node. If the leader is to stop, or the arc is moving, `StopSafety` requires a majority whose nodes all reach each other.
One owner that reaches a majority is not enough: with five owners, its log may be older than theirs. A link counts as cut if either end says so.

**Limits.** Idle nodes notice a cut after about 4 s. A node of 0.3.1 reports no peers, so a link between two of those is not checked.

**Tests.** `StatusTest`: a cut between the followers, between idle nodes, and between the targets of a move.
