# A growth was reported complete while the joining node was empty

**Found by** an independent tester. A joining node was down for 25 s during a drain. It stayed empty after its return, and `cluster wait` and `resume` succeeded.

**Cause.** The moves to the silent node were cancelled, the next plan avoided it and was empty, and an empty plan ended the rebalancing. A drain allows no balancing after that.

**Fix.** `ClusterState.joiningNodeIds` lists the members that have joined or changed their weight since the rebalancing began. `Rebalancer` does not end the rebalancing while a plan avoids one of them. Removing that member ends the wait, and so does the rebuild delay.

**Cost.** A joining or reweighted member that is down delays the end of any change of the members, by at most the rebuild delay after the last failover. The field needs format version 6.
Until an upgrade is finalized, only the leader of the controller remembers the joins, and after a failover a growth can end early, as in 0.3.0.
No stored format of that version has room for the joins. `JoiningNodeTest.growthBeforeTheFinalizationWaitsAcrossAFailover` is an expected failure.

**Tests.** `JoiningNodeTest`. `MembershipTest.movesToANodeThatDiesAreSuperseded` had waited for a backlog of zero beside the empty node; it now waits for the end of the moves.

## Failed attempts

Waiting for every unreachable member: no change of the members would complete beside a node that is down.

The first fix took the members without arcs for the joining ones, which was wrong in both directions after a failover. A joining node that already owned an arc counted as an older member, so `cluster wait` and `resume` succeeded early.
A member that had died and been rebuilt long before counted as joining, so an independent tester's `node remove` exited with 1 after a rolling restart.

The second fix listed only new ids. An independent tester raised the weight of a paused node, and `cluster wait` and `resume` succeeded with nothing moved. A lowered weight had the same result, and `node replace` changes a weight too.
