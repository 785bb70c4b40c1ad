# Open: a client with a limited token keeps using snapshots of all machines

**Found by** an independent tester.

**Symptom.** All machines resumed snapshots that included `/dev/shm`. A gateway with a prefix token, which had seen a later epoch, returned a deleted document for all 40 s watched.

**Cause.** `ClientAuthorizer` takes a `ReportHistory` only from a cluster-wide `write` token, even if a node has signed it.

**Not fixed.** Accepting signed reports from every token lets the weakest token stop nodes. Whether it could obtain such a signature, for example from a fork, has not been analyzed.

**Test.** `HistoryReportTest.signedHistoryIsAcceptedFromATokenWithPrefixes` is an expected failure.
