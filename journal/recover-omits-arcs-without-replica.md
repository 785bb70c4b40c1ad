# `cluster recover` did not name the way out for an arc without a replica

**Found by** an independent tester, on real processes.

**Symptom.** All three owners of an arc lost their disks, and two restarted empty. `cluster recover --lost` for the third failed after 30 s with "see 'arcstore status'", which showed no loss.

**Cause.** The message took the arcs with a loss from the summary of `status`, which must assume that an unreachable owner still has its replica.

**Fix.** `LeaderWait` also counts the arcs whose owners are all empty or named by `--lost`, and then suggests `--accept-log-loss`. `status` is unchanged, since it does not know which nodes are lost.

**Test.** `LeaderWaitTest.failureSuggestsAcceptingTheLossOfArcsWhoseOwnersAreEmptyOrLost`.
