# A keyed batch across partitions failed in a failover

An independent tester paused the leader of a coordinator arc that had evicted results. 33 of 40 batches with an idempotency key got 504, and none without one.

A keyed write asks the arc of its first operation first. When it moved on to the coordinator arc, `WriteCall` lowered its low watermark to the first index of that arc,
as it must for a retry in a child arc. So the first attempt was already stale, and if it got no answer, no retry could be accepted.

A write across partitions of which no attempt can have been applied now takes the current low watermark. That covers the twin: a write without a key that turns out to span
arcs after a split. Doing so for every write would cost a round trip in each new child arc, which `WriteOutcomeTest` showed.

Test: `IdempotencyKeyTest.crossArcBatchSucceedsThroughAFailoverOfACoordinatorArcThatHasEvictedResults`. The fix has no cost.
