# Changes that waited for a dead node

**Found by** an independent tester.

**A removal stayed at 99%.** With one of four nodes dead, the replicas of another have nowhere to go. Waiting is right, but the command had no timeout and only counted the unreachable nodes.
`BacklogWait` now names the faulty nodes with their zones, and ends after a minute without progress, or ten if it knows no cause. Refusing the removal would not do: the node can also die a moment later.
`cluster wait` now takes its epoch from the controller, because the reachable nodes may lack the last change. Test: `BacklogWaitTest`.

**Lowering the factor left arcs waiting.** In the seconds before the controller notices a death, the planner can choose the dead node as the only owner. Raft rightly does not enter such a membership,
but `MemberCleanup` cancelled only moves that *gain* a dead node. It now also cancels those whose targets lack a live majority, after 15 s.
Test: `MembershipTest.loweringTheFactorJustAfterANodeDiedLeavesNoArcWaitingForIt`, in which 20 arcs waited before. A node that dies after the membership entry is the arc's only owner, and the arc waits for it.
