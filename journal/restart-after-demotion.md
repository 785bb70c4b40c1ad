# Open: an owner that restarts after its demotion completes no majority

**Found by** an independent tester.

**Symptom.** Of three nodes, n3 was killed, 13 s later n2, and then n3 started on the same boot and disk. All arcs waited for n2. With 2 s instead of 13, they served. Nothing was lost.

**Cause.** `Reconfiguration` demotes a voter after 10 s, which erases its incarnation id. It then counts for no quorum, and its promotion needs one.

**Not fixed.** Letting the same instance count again changes the replicated membership and the safety argument of elections.

**Test.** `ConnectedMajorityTest.ownerThatRestartsAfterItsDemotionCompletesAMajority` is an expected failure.
