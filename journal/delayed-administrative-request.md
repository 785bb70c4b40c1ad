# A delayed `cluster set` undid a later one

**Found by** an independent tester, with a proxy that held back the first attempts of `cluster set --replication-factor 1`. The command retried and succeeded, a later one restored the
factor of 3, and then the old bytes arrived: two copies of every document were deleted.

**Cause.** Only drain and resume named the epoch that they relied on.

**Fix.** Changes of the settings and of the members carry it too, in an optional field, and `TopologyDraft.requireCurrentRequest` checks it. A request without an effect also counts as a change,
so that repeating the current value supersedes an interrupted command. The command line retries a lost race for 20 s instead of five times, because several removals may run at once.

**Twins.** Weights, replacements and removals share the fix. A delayed join, token change, split or finalization cannot undo a later request: ids and revoked tokens are remembered, and the others only go forward.

**Tests.** `MembershipTest.aDelayedCopyOfAChangeCannotUndoALaterOne` and `anAbandonedChangeCannotFollowALaterOneThatHadNoEffect`.

**Cost.** One more round trip per command. The command line and the controller's leader must both run 0.3.1.
