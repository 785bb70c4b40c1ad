# `cluster recover` was unsafe or impossible before a finalization

**Found by** reading, and by an independent tester. Partitions refused the batches of a rewound coordinator arc. With factor 1, no command recovered an emptied controller:
creating it again needs format version 6, which only the controller could enable.

**Cause.** Earlier releases cannot apply a [`RecoverArc`](numbers-after-lost-commits.md), so only the versions jumped. A finalization needs every member and the controller.

**Fix.** The command and each node refuse an override before the finalization. With `--finalize-upgrade`, the command checks the release of every reachable node. Each node then enables
version 6 in its own topology (`OverrideHandler`), and the controller records it with the override. A node of an interrupted finalization needs no such consent, since it can no longer be rolled back.

**Twin.** Two emptied owners beside a lagging one rewound their arc without any override. Before the finalization, an election that may lack commits now waits (`LostCommitsTest.arcWithTwoEmptiedOwnersWaitsForAnOverrideBeforeTheFinalization`).

We rejected refusing only the batches of split roots until a later finalization. A leader on an earlier release would ignore that, and lost splits and controllers would still have no recovery.

**Tests.** `LostCommitsTest.partitionsAcceptBatchesOfACoordinatorThatWasRewoundBeforeTheFinalization`, `ReleasedDataIT.recoveryFinalizesTheUpgradeOnlyOnRequest`.

**Cost.** A recovery ends the possibility of a rollback, and needs the new release on every surviving node and for the command.
