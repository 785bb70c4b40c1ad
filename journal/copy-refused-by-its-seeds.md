# A copy that its seeds refused replaced the watermark

**Found by** an independent tester, after the fix in refused-start-replaced-watermark.md. An old copy of a stopped node's directory was started with a wrong token.
It exited, but had replaced the watermark, which then no longer vouched for the current disk.

**Cause.** A member asks its seeds in the background, after the recovery.

**Fix.** If a watermark exists that is not bound to this directory, the node asks its seeds before it replays the log. That also covers the twins: seeds of another cluster,
and a removal or a finalization that only the seeds know. Another `--zone`, `--machine` or `--address` was already refused by the stored topology.

**Cost.** Such a start, and the first one after an upgrade, waits up to 3 s for each seed that neither answers nor refuses the connection.

**Rejected.** Asking first at every start would delay ordinary restarts while a seed is paused or cut off.

**Limit.** A block-level snapshot from the node's last run keeps the change time of `identity`, so it asks its seeds in the background as before.

**Test.** `NodeRunnerTest.copyThatItsSeedRefusesChangesNeitherTheWatermarkNorTheLog`.
