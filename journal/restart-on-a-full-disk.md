# Restarts on a full disk needed more than the ballast

An independent tester **found** both bugs.

## The node never served

After a kill during a sync, the start [copies the last segment](failed-sync.md), of up to 64 MiB. If that lacks space, `SegmentTail` now saves the last group, truncates the segment before it,
and appends it again, which also gives it new blocks. The whole copy stays the first choice, because an earlier release would not complete an interrupted rewrite.
A last group that is larger than the ballast still waits for space.

**Tests.** `SegmentLogStoreTest.restartAfterAKillDuringASyncNeedsNoSpaceForTheWholeSegment` and `interruptedRewriteOfTheLastGroupIsCompleted`.

## The node never deleted

A full disk lowers the size at which a checkpoint is due. One started before the replayed entries were applied, logged 50 MB of them again, and blocked the log.
A checkpoint now waits while more than 1 MiB of the replay is left. It stops waiting after 30 s without progress, because a damaged replica may never finish.

**Test.** `CheckpointerTest.checkpointWaitsForTheReplayUntilThatEndsOrStalls`.
