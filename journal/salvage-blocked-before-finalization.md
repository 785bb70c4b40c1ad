# A salvage, a removal and the finalization waited for each other

**Found by** an independent tester, between the rolling restart and `finalize-upgrade`, with one owner lost and the other two damaged at different keys. The arc kept answering `DATA_DAMAGED`. 0.3.0 repairs it, so this was a regression of the [salvage entry](salvage-entry.md).

**Cause.** The salvage needs format version 6. The finalization needed every member, including the lost one. That member stays until its arcs have moved, and the damaged arc moves only after the salvage.

**Fix.** `UpgradeFinalizer` skips a leaving member that is down and does not answer the poll, as `MemberCleanup` and the salvage do. One that answers must still run the new release. If the skipped member starts again on an older release, its peers refuse its connections, and it stops if it receives the required version.

**Twins.** `cluster recover` does not need the finalization while a node is unreachable.

**Test.** `UpgradeFinalizerTest.leavingNodeThatIsDownDoesNotBlockTheFinalization`. No test starts the skipped member again.

**Cost.** The skipped member can return only on the new release.
