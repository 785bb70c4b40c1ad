# A lost report lets a fork's gateway stop the valid cluster

**Fixed in 0.4.0**; see [stored-evidence.md](stored-evidence.md). The rest of this entry describes 0.3.1. Found by an independent tester, with real processes and a proxy that reset one connection.

**Symptom.** A removed node ran a fork on a copy of its disk, met the valid history, and quarantined its stores. Later a gateway of that fork stopped the valid cluster until `cluster recover`.

**Cause.** Before a quarantine, a node [reports its history](unrecorded-fork-proof.md), so that the valid one ignores the fork's clients. `HistoryProber` takes any response for a delivery, also the error of a failed call.

**Failed attempt.** The node repeated the report each second, and quarantined its stores only after the answer. An independent tester showed two regressions on real processes, so it was reverted:

- If the owner that had confirmed the rival was lost before the report, the node retried that address for good. `cluster recover` on the valid side was refused, because the fork still answered.
- The rival is only in memory. A node that restarted before the delivery, while no valid node answered, served old documents and acknowledged writes again. That is worse than the stop.

Reporting to every owner that has confirmed the rival removed the first regression, but not the second. A restart during the one remaining call, which ends within 3 s, still forgets the rival.

**Not tried.** Quarantine first, keep the report on disk, and repeat it from the empty node. The receiver must then also answer only after the controller has recorded the proof: today it answers before.

**Tests.** In `LostForkReportTest`, `clientOfTheForkDoesNotStopTheValidNode` is an expected failure, and `forkQuarantinesItsStoresAlthoughNoReportIsDelivered` guards against both regressions.
