# A restart erased the evidence of old disks

**Symptom.** On real processes, three nodes waited after a gateway's report, and served a deleted document once they and the gateway had been restarted.

**Cause.** `HistoryGuard` kept reports, the conflicting history and the proofs against forks only in memory. A restart is the first thing that an operator tries on a cluster that waits.

**Fix.** One metadata record, `StoredEvidence`, has all of them. Release 0.3.1 ignores its kind, so it needs no finalization.

| Decision | Reason |
|---|---|
| The document store, not the log | A rival's topology is large, and each checkpoint of the log would repeat it. |
| A report of a later epoch is flushed after 250 ms, if the node is still behind | Nodes are behind some client after every epoch, and a flush writes tables. |
| A stored rival counts as answering for 25 s after a start | An override in that time could discard a history that runs, but has not reconnected yet. |

**Twins.**

- A node that held a report, and missed the controller's poll, dropped it on adopting the fork's recovery. It now treats the report as a conflict at that moment.
- A valid node forgot its proof against a fork if it restarted before the controller had recorded it. It now answers the fork's report only after the flush.

**The lost report.** [The repetition had been reverted](lost-fork-report.md), because a restart during it forgot the rival. A removed node now repeats its report, to every owner of the rival's controller, until one answers.
A member waits only 3 s: arcs may wait for its vote, and the valid nodes fetch its topology themselves.

**Tests.** Four in `ForkedHistoryTest`, which all fail if the record is not loaded, and `LostForkReportTest`.
