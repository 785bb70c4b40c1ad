# A stale leader and one old disk stopped an arc for good

**Found by** the simulator, in seed 86406 at d435742b.

**Symptom.** An arc moved to one new owner while its leader was paused. Another owner then started on a disk from before the move. The arc never served again, and nothing was lost.

**Cause.** The paused node still led in its old term, and the old disk followed it. They could not commit, since that disk had a new incarnation. The new owner had the whole log, but their membership did not name it, so no append brought its later term. Both refused its pre-votes because they had a live leader, and a pre-vote changed no term.

**Fix.** A replica adopts the term of a pre-vote's last entry. That term has had a leader, so an earlier leader is obsolete. A returning follower still changes no term.

**Test.** `DiskFaultTest.leaderThatMissedAMoveStepsDownAlthoughAnOldDiskFollowsIt`. An independent tester showed the bug on real nodes of 0.3.0, in 6 and 7 of 60 arcs, and saw the fix pass.
That took a leader which resumed before the restored node started, and a proxy that briefly held that node's bytes.
