# A growth was reported complete while the joining node was empty

**Found by** an independent tester. A joining node was down for 25 s during a drain. It stayed empty after its return, and `cluster wait` and `resume` succeeded.

**Cause.** The moves to the silent node were cancelled, the next plan avoided it and was empty, and an empty plan ended the rebalancing. A drain allows no balancing after that.

**Fix.** `Rebalancer` remembers the members that have owned no arc since the rebalancing began. It does not end the rebalancing while a plan avoids one of them. Removing that member ends the wait, and so does the rebuild delay.
Waiting for every unreachable member was rejected: no change of the members would complete beside a node that is down.

**Cost.** A member that is down and owns no arc delays the end of any change of the members, by at most the rebuild delay.

**Open.** The set is not in the topology. A new leader of the controller takes a joining node that already owns an arc for an older member, and ends the rebalancing if that node is down. The node gets the rest of its share once it is back and no drain is in force.

**Tests.** `JoiningNodeTest`; the open case is an expected failure. `MembershipTest.movesToANodeThatDiesAreSuperseded` had waited for a backlog of zero beside the empty node; it now waits for the end of the moves.

## Open: a rebuilt member counts as joining

An independent tester removed a node after a rolling restart, beside a member that had died and been rebuilt long before. Everything moved, but the command exited with 1, since the backlog stayed at 1. Release 0.3.0 exited with 0.
`Rebalancer` takes every down member without arcs for a joining one, and a failover restarts the rebuild delay. The expected failure is `JoiningNodeTest.removalCompletesBesideARebuiltMemberAfterAFailover`.
