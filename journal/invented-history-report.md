# A `write` token could stop the cluster

**Found by** an independent tester.

**Symptom.** After one `ReportHistory` with an invented history, every node refused reads and writes until `cluster recover`.

**Cause.** Reports are evidence against old disks, and most clients have `write` tokens, so nodes believed them.

**Fix.** Nodes sign the history that they send with an HMAC under the root token, which old disks do not roll back. A report of a `write` token needs that signature.

**Cost.** Older clients have no signature. Until the finalization their reports can still delay a recovery, which a `write` token can abuse after a power cut, but cannot stop a
node that serves. After it they are refused. A signature ends with its root token; clients renew theirs every 5 s.

No fix can exist for that abuse: the honest report of an older client has the same bytes, and ignoring it would serve old documents. It is the expected failure
`inventedEpochIsRefusedBeforeTheFinalization`.

**Rejected.** Requiring `admin` would remove the evidence of nearly every gateway.

**Twins.** `ClientAuthorizer` permits no other request below `admin` that changes a node's state beyond documents and bounded commit pauses.

**Test.** `HistoryReportTest`.
