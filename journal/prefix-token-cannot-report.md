# A client with a limited token kept using snapshots of all machines

**Found by** an independent tester.

**Symptom.** All machines resumed snapshots that included `/dev/shm`. A gateway with a prefix token, which had seen a later epoch, returned a deleted document for all 40 s watched.

**Cause.** `ClientAuthorizer` took a `ReportHistory` only from a cluster-wide `write` token, even if a node had signed it.

**Fix.** Every token that may read may pass on a signed history. The first fix had refused that, because the weakest token could then stop nodes. But a signature proves that a node
of this cluster was on that history, so the report does only what a meeting of the two nodes would do. The signature of a fork can make the valid history wait, if [nothing proves](forked-histories.md)
which is which. `cluster recover` ends that for good, because it overrides every history without an override.

**Test.** `HistoryReportTest.signedHistoryIsAcceptedFromATokenWithPrefixes`.
