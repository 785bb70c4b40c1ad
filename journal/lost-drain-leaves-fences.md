# A drain that the controller has lost leaves its fences closed (open)

**Found by** an independent tester, also on 0.3.0. One owner of the controller missed `drain --all`, the other two lost their disks, and `cluster recover` continued from the first.
`resume` succeeded and `status` showed no drain, but 91 of 100 puts got `DRAINING`.

**Cause,** from reading. The arcs' logs keep the closed fence. `TopologyDraft.needsFenceChange` compares only the desired fence, never a newer one that an arc reports.
Without `--accept-log-loss`, `ControllerStore` also uses the lost epochs again.

**Fix.** None has been tried.

**Test.** `DrainTest.resumeOpensTheFenceOfADrainThatTheControllerHasLost` is an expected failure. It does not cover the reused epochs.
