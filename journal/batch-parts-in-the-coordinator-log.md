# A lost part of a batch was readable in the coordinator's log, and saved nowhere

**Found by** the simulator, with `--accept-loss --seed 651`. A partition lost its whole part of an acknowledged batch. The log of the coordinator arc still held the batch.

**Cause.** A node saved only entries of its own replicas that it could not apply. The coordinator's owners had applied theirs, knew of no loss, and deleted them at their next checkpoint.

**Fix.** An owner whose election is blocked asks the owners of the coordinator arc to save that partition's mutations (`LoggedBatchParts`). They scan their log files, because applied entries are not in memory,
and skip the batches that the partition has finished. A save at the override alone would be too late: an idle node empties its log after 30 s.

**Twins.** `recover --lost` rewinds a partition without a blocked election, so an override sends the request too. A participant logs only its own part, so it has no copy of another's.

**A checkpoint before the loss is known** still deletes the entry, and that is correct. The part was synced on a majority of its own owners, so only damage to a majority loses it.
The partition then stays `UNAVAILABLE` and reports the loss, and an override saves whatever is readable at that time. An applied entry of another arc is no replica, and no rule could keep it:
while those owners are down, the coordinator cannot distinguish damaged logs from intact ones, and it must erase its log within 10 minutes, however long they stay down.

**Tests.** `LostCommitsTest.partOfABatchThatOnlyTheLogOfItsCoordinatorHoldsIsSaved`, `LogLossTest.coordinatorSavesALostPartOfABatchBeforeItsNextCheckpoint`,
`LogLossTest.partOfABatchThatIsLostAfterTheCheckpointOfItsCoordinatorStopsItsPartition`.

**Cost.** `SaveBatchParts` is new in format version 6. Each request reads the log once, and large entries of that node wait meanwhile. The files stay, even if the arc then recovers without an override.
