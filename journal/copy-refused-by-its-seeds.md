# A copy that its seeds refused replaced the watermark

**Found by** an independent tester, after the fix in refused-start-replaced-watermark.md. An old copy of a stopped node's directory was started with a wrong token.
It exited, but had replaced the watermark, which then no longer vouched for the current disk.

**Cause.** A member asks its seeds in the background, after the recovery.

**Fix.** If a watermark exists, the node asks its seeds before it replays the log. That also covers the twins: seeds of another cluster,
and a removal or a finalization that only the seeds know. Another `--zone`, `--machine` or `--address` was already refused by the stored topology.

**Cost.** Each restart on the same boot waits up to 3 s for each seed that neither answers nor refuses the connection, until one confirms the cluster.

**Failed attempt.** At first only a file copy asked its seeds early. A block-level snapshot keeps every attribute of its files, so its refused start still replaced the watermark.
We reproduced that with a copy of a loop device, and it no longer does.

**Test.** `NodeRunnerTest.copyThatItsSeedRefusesChangesNeitherTheWatermarkNorTheLog`.
