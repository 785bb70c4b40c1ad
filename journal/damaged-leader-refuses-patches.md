# A damaged leader refused patches although two owners were intact

**Found by** an independent tester. With one damaged node of three and a slow repair, about 20% of all patches got 503, each until the rebuild of its arc started.

**Cause.** A leader with a damage mark refuses every mutation that reads a document, before it logs it. Only a suspension started the leadership transfer,
and that needs a logged entry that is unreadable, or an arriving snapshot. A node receives four snapshots at a time.

**Fix.** The refusal, in `WriteService` or `Participant`, also starts the transfer, and the retry reaches the new leader. A damaged follower reports an apply backlog,
so it gets no leadership in this way or as the preferred leader. If all owners are known to be damaged, the leader stays.

**Failed attempt.** A transfer as soon as the leader has a mark. The leader then also hands over to an owner whose damage is not detected yet, in an arc without any write.
Three scenarios of `ArcSalvageTest` and `MissedSalvageTest` failed. Two of them seem to depend on which owner leads. In the third, a former owner with the only intact copy
no longer supplied it, probably because it lacked the entry of the new term. An independent tester traced the first two to message holds of the tests. By the code, any later entry leaves such a former owner's copy only in `saved/`.

**Cost.** The first patch of each such arc waits for one transfer and a retry. The target can be an owner whose damage is not reported yet; it hands over in turn.

**Test.** `DamagedLeaderTest`.

## Open: the same key is damaged on all owners

An independent tester damaged one key on all three owners, of which only the leader had a mark. The new leader logged the retry of a patch of that key, which suspended all three, and plain puts got `DATA_DAMAGED` too.
Before the fix, a marked leader refused that patch and the puts went on; an unmarked leader should have logged it then as well. The fix stays, because the earlier bug took only one damaged node.
`putSucceedsAfterAPatchThatNoOwnerCanApply` is an expected failure.
