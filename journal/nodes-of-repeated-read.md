# A repeated read omitted the nodes of its earlier attempts

**Found by** an independent tester, who compared `nodes` of large reads with the nodes' counters on 0.3.0.

**Cause.** Each attempt collected its own nodes. The client repeats a read on its connection for large requests after `TOO_LARGE`, and kept only the last list.

**Fix.** The refusal carries its nodes to the repetition. The twins do the same: a restart after a split in `Router`, a conflict or a delegation in
`SplitRootReader`, and a conflict or a larger reservation in `ReadRound`. No format changes. A read across partitions allocates one more set.

**Tests.** `ReportedNodesTest` and `ReadContactsTest`.

## Refused and unanswered attempts

Only a successful reply named the nodes that its sender had called. A refusal now names them too, in an optional field, and a coordinating node adds the owners that it polled.
For an ordinary read without an answer, the client lists all owners of the arcs that it overlaps, which can be more than took part. Waiting for the answer would defeat the hedge.
Test: `ReadContactsTest.pageListsTheNodesThatAnAbandonedCoordinatorCalled`.
The same holds for a tentative read, which its reader may confirm with any voter: `ReportedNodesTest.unansweredTentativeReadListsAllOwners`.

That list was too long for the scan of a client, which is hedged often: `MaximumLoadIT` saw a page name an owner whose counters had not changed. Such a scan now probes no voter, so the client lists only
its receiver and the leader to which it may be forwarded. **Cost.** A follower that scans instead of a late leader no longer catches up first, so its attempt conflicts more often.
An owner that has just become the leader, unknown to the client, can be missing. Tests: `ReadContactsTest.pageWithAnUnansweredScanListsNoOwnerThatTookNoPart` and `followerThatScansInsteadOfItsLeaderProbesNoVoter`.

### A leader that only an unanswered scan reached

The simulator confirmed it. The leadership moves to a node that the client does not know as the leader, which gets the forwarded scan. The reply is delayed, and the leadership moves back before the hedge. `nodes` omits that node; the documents are right.

The client gets the same replies as without those changes. Listing all owners would name nodes that took no part, as before, and waiting for the reply would defeat the hedge.
A term in the reply would show this case, but not a follower that forwards to an earlier leader.

**Fix.** The believed leader gets a scan that it may not forward. If it no longer leads, it scans itself and names the leader. Any other scan may be forwarded, and counts for all owners if it stays unanswered.
A follower also names each leader that it has called without an answer.

**Tried first:** a field that names the only leader to which a scan may go. A follower then cannot use the successor of a late leader. In `scripts/simulate --split-root` (one seed, simulated time), the p99 of the seller's pages was:

| Phase | Before | With that field | Chosen |
|---|---|---|---|
| Zone loss | 15.2 ms | 17.5 | 14.9 |
| Rotating delay | 15.9 ms | 21.5 | 17.6 |

Other phases varied by up to 3 ms in both directions. Outside the phase that starves all nodes, 33 pages exceeded their budget both before and after.

Tests: `ReadContactsTest.pageListsAnInterimLeaderExactlyIfItGotAScan` and `followerThatScansInsteadOfItsLeaderNamesItAndProbesNoVoter`.

## A cursor page contacted a node that owned nothing of its coordinate

An independent tester saw this in the nodes' counters. Only the partition with the root's position coordinated reads. From format version 6 the client takes the one with the position
of the read's coordinate, or of its only subring.

**Cost.** Only the root's first partition can check seals. A read that another coordinates scans its emptied partitions.
Test: `ReadContactsTest.cursorPageContactsOnlyOwnersOfItsCoordinate`.
