# The key of a batch across partitions could be used again

[The design](idempotency-keys.md) left this gap, and a review of the promises listed it: another request with the key and first coordinate of such a batch was
applied instead of refused. Only the coordinator arc recorded the key, and the other request goes to the partition of its coordinate.

The prepare now carries the key to that partition, which records it when the transaction commits. The twin is the opposite order: the other request
commits after the batch has begun. So the partition, or the coordinator arc at its decision, also votes against a key that has been used.

Tests: `IdempotencyKeyTest.partitionOfTheFirstOperationRefusesAnotherRequestWithTheKeyOfACrossArcBatch` and
`crossArcBatchIsRefusedIfAnotherRequestTakesItsKeyBeforeItIsPrepared`.

Such a key takes memory in two arcs. The fix needs format version 6, and so starts at finalization.
