# A leader with a slow link was not replaced

**Found by** an independent tester, before the release. The fix for [large writes](large-write-deposes-leader.md) caused it.

**Symptom.** One node of three sent at 1 Mbit/s. After one put of 3 MB, small puts to its other arcs got 504 for 20 to 30 s.

**Cause.** Each byte of a frame restarted the timeouts in `PeerMonitor`, without a limit.

**Fix.** The frames between two heartbeats postpone the timeouts by at most 1.5 s. That limit is lifted if another peer has exceeded it within a minute, so elections end where all links are slow.

**Twins.** A sequence of shorter frames counts towards the same limit. `SnapshotReceiver` had a limit already.

**Cost.** Where all links are slow, a write that needs over 1.9 s in transit loses that long to one failover. Two slow nodes among fast ones can both keep their leaderships while their frames arrive.

**Tests.** `SlowLinkTest.leaderWithTheOnlySlowLinkIsReplaced` and `leaderKeepsItsTermIfOtherLinksAreSlowToo`.
