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

## Checked with real releases

Each run had three nodes and 30 documents. No automated test has these cases.

| Case | Result |
|---|---|
| One node is lost, two have rebooted, one of them upgraded. `recover --lost` from 0.2.0 or 0.3.0. | The earlier node accepts the override, and the arcs continue with all documents. The command of 0.3.0 exits with 1 all the same, that of 0.2.0 with 0. |
| The same with both survivors upgraded | It is refused, and nothing changes. |
| Then `recover --lost --finalize-upgrade` on this release | All documents, and higher versions |
| Two nodes restart empty, and the third has missed an epoch | `finalize-upgrade` gets `UNAVAILABLE`. `recover --accept-log-loss --finalize-upgrade` continues from the third. |

In the first case the override has the defects of its release. That code cannot be changed, so the guide says not to run it.
The guide had also named only the finalization for the last case.
