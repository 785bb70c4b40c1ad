# A node was ready without a vote in an arc that was moving off it

**Found by** an independent tester as a lead: a restarted node passed `/ready`, and then answered that it had no voting replica. The simulator and real processes confirmed the gap with an empty disk and a slow move.

**Cause.** `NodeReadiness` skipped every arc that was moving off the node, although the node is an owner until the move completes. A rolling restart that waits for `/ready` could then stop a second owner.
`check-stop` refused that stop, since it asks the leader for its live voters.

**Fix.** It skips such an arc only once the node's own replica has applied its removal.

**Cost.** Such a node is not ready until it votes again or the move completes.

**Tests.** `StatusTest.ownerWithoutAVoteIsNotReadyWhileItsArcMovesAway` and `sourceOfAMoveStaysReady`.
