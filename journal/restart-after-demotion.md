# Open: an owner that restarts after its demotion completes no majority

**Found by** an independent tester.

**Symptom.** Of three nodes, n3 was killed, 13 s later n2, and then n3 started on the same boot and disk. All arcs waited for n2. With 2 s instead of 13, they served. Nothing was lost.

**Cause.** `Reconfiguration` demotes a voter after 10 s, which erases its incarnation id. It then counts for no quorum, and its promotion needs one.

**Why n1 and n3 must wait.** A demotion promises n2 that every later commit includes it. That lets n2 continue with a rebooted n1, whose disk may be old. Compare two histories after the demotion of n3:

1. n2 stops. n1 reboots, and n2 returns.
2. n2 stops. n3 returns, and commits a write with n1. Then n3 is cut off, n1 reboots on an old disk, and n2 returns.

n1 and n2 have the same state and get the same messages in both. They serve in the first, so they would serve without an acknowledged write in the second.
No proof of n3's incarnation helps, because n2 never hears of it. So at most one of the two pairs can be allowed to serve.

**Failed attempt.** We counted the demoted node's vote toward a `SURVIVORS` election, and promoted it. The expected failure passed, and the second history lost its write
(`ConnectedMajorityTest.ownerAndARebootedOneServeWithoutTheDemotedOwner`).

**The only safe alternative** is never to demote. Any reboot beside a dead node would then stop the arc until `cluster recover`. The present wait needs two owners down at once, and ends
when the second returns, so we kept it.

**Test.** `ConnectedMajorityTest.ownerThatRestartsAfterItsDemotionCompletesAMajority` is an expected failure.
