# Open: `check-stop` passes although the remaining owners cannot reach each other

**Found by** an independent tester. One node led all arcs of three owners, and the link between the other two was blocked. All requests succeeded, and
`node check-stop` of the leader exited with 0. After its stop, those arcs returned 503. No data loss was seen.

**Cause.** `StopSafety` counts the `liveVoters` of the present leader, which is the node to stop. They show its own links, and not those that the next leader needs. `drain` reports the same result.

**Why the present reports do not suffice.** A follower reports `awaitedNodes` only while it has no live leader. In the simulator, 15 s after the cut, the `ReplicaStatus` of all three owners was that of a healthy arc.

**Rejected.** Inferring the link from other arcs that one of the two leads. They may share no such arc, as in the test, and a node is also missing from `liveVoters` while it recovers one replica.
Requiring such an arc as proof would refuse the restart of a healthy node.

**Possible fix, not tried.** `PeerMonitor` already tracks each peer that shares an arc. An optional field of `NodeStatus` could list the unreachable ones, and `StopSafety` could require a remaining owner that reaches
a majority. Earlier releases would report none, and so block no upgrade. It needs a test on idle nodes, which notice a cut or a restart seconds later, and one with the targets of a move.

**Test.** `StatusTest.leaderCannotStopWhileItsFollowersArePartitioned` is an expected failure. `leaderCanStopWhileItsFollowersReachEachOther` is its control.
