# An accepted loss undid writes that a client had seen

The manual listed these as limits, and an independent reader of it counted them as bugs. We reproduced each in the simulator. All need a crash of every owner between a conditional write and its
[logged outcome](logged-outcomes.md), and the loss of a document that the write read.

| How it showed | Fix | Test in `ReplayAfterLossTest` |
|---|---|---|
| A read returned the write, and the replay undid it. | A read waits until the outcomes on which its root depends are logged. | `readWaitsForTheLoggedOutcomeOfAWriteToItsRoot` |
| A child arc acknowledged it to a retry, and the replay undid it. | A child arc inherits the unlogged outcomes and logs them itself. A salvage of the parent reads them from that log. | `batchWhoseResultOnlyAChildArcHasSentKeepsItsEffects` |
| A later put was acknowledged, and the replay gave it another version. | Every result waits for the earlier outcomes of its arc. | `putBehindAnUnloggedOutcomeKeepsTheVersionThatItsClientSees` |

The cause was one rule with exceptions: only results of writes that read documents waited. Now nothing that depends on an unlogged outcome reaches a client.
We looked at every user of `ReadBarrier` and `confirmOutcome`. `WriteResolver` was a twin: it could log the effects of a patch on top of such a write. A backup does not wait, because it pauses the commits.
It can so hold a committed write that a later loss undoes in the cluster.

## Cost

While an arc has an unlogged outcome, which lasts one commit, its other writes and the reads of the roots that they wrote wait for that commit. If the leader dies in that moment, those reads wait for the election.
Arcs with only puts, deletes, single patches and resolved writes never wait. The flag of `SplitArc` is new in format version 6.

The first version made those reads fail for a whole rebuild if the leader was suspended at the write, because only a leader that has applied it logs its outcome.
A suspended leader now hands over to a voter without a backlog (`DamageTest.suspendedLeaderHandsOverBeforeItsRebuildEnds`). That also keeps the writes of such an arc available.

## What has no fix

An acknowledged batch is still applied without its patches of lost documents. The result of a patch is a function of the lost document, and no disk has either. The patch is saved, and the document is in a reported range.
