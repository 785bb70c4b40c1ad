# The end of the log had no parity during a sync

**Found by** an independent tester. After a kill during a sync, one flipped bit in an earlier, acknowledged group lost it.

**Cause.** Only the commit block held the parity of the incomplete stripe, and the next group overwrites that block before its own sync.

**Fix.** The commit block is also written to the place of the stripe's parity block, as a new kind that earlier releases take for an unwritten block.
Parity behind each group, in the same write, would be contiguous, but a torn write could again lose the old parity without the new.

**Cost.** Each sync writes one more page, which doubles the bytes for groups of one block. It takes no space. We did not measure the latency.

**Test.** `SegmentLogStoreTest.flippedBitInADurableGroupIsRepairedAfterAKillDuringTheNextSync`. Two tests there imitate an unfinished sync by erasing the commit block, and now erase its copy too.
