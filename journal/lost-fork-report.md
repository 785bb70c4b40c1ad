# A lost report let a fork's gateway stop the valid cluster

**Found by** an independent tester, with real processes and a proxy that reset one connection.

**Symptom.** A removed node ran a fork on a copy of its disk, met the valid history, and quarantined its stores. Later a gateway of that fork stopped the valid cluster until `cluster recover`.

**Cause.** Before a quarantine, a node [reports its history](unrecorded-fork-proof.md), so that the valid one ignores the fork's clients. `HistoryProber` took any response for a delivery, also the error of a failed call.

**Fix.** The node repeats the report each second, while its rival stays proven. Only an acceptance, `INVALID_REQUEST` or `FORBIDDEN` ends that. Releases 0.2.0 and 0.3.0 skip the new field and accept the request.
The report goes only to an address that has confirmed the rival, because another owner's address can belong to a node of the fork.

**Cost.** If that owner fails just after its confirmation, the node keeps its stores and serves nothing until the owner returns or the controller has other owners.

**Limit.** The receiver answers before the controller has recorded the proof. If every member that has the proof restarts before that, the fork's client still causes the stop.

**Tests.** `LostForkReportTest`, `HistoryProberTest`.
