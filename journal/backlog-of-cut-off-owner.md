# An owner whose progress was unknown counted as caught up

**Found by** an independent tester. An owner was cut off from a leader that had restarted during a drain. It lacked a third of its documents, but the backlog was 0 and `resume` succeeded.

**Cause.** A leader judged a follower by what it had sent, not by what the follower had acknowledged, and a new leader assumed that nothing was missing. A follower that has not restarted does not know what it has missed.
The same cause hid up to 16 KiB that an unreachable follower lacked, and up to 8 MiB that had been sent to a peer before its pause.

**Fix.** After an election, and after each change of a follower's link, the follower is lagging until it acknowledges the log up to that moment. An unreachable follower is lagging unless it has acknowledged every committed command.
A new leader starts from the index that all followers had acknowledged to its predecessor, so an idle arc shows no backlog.
If all owners of an arc answer and none leads it, all count as behind. A node that does not answer still has no backlog, so `cluster wait` ends beside a node that is down.

**Cost.** A change of a leader can show as a backlog for a round trip, which is why [the earlier fix](backlog-of-returning-replica.md) avoided this rule. While all members answer on the current epoch, `resume` therefore polls up to three times,
and its refusal takes 400 ms longer. `cluster wait` does not succeed while such an arc has no leader. Appends in flight on an unbroken link still do not count, because every busy cluster has some.

A full node that is behind blocks `resume` while the drain refuses the deletes that would make room. The refusal now names the full disk and the ways out (`ResumeBlockersTest`).

**Failed attempt.** Counting every replica without a live leader, and missed entries without a command, failed `RelayFaultTest`: a refusal named the healthy followers of a dead leader, and a peer that lacked no record blocked `resume`.

**Tests.** `LaggingReplicaTest`: a cut link with and without a restart of the leader, an unanswered probe, a reconnected owner, and an arc without a leader.
