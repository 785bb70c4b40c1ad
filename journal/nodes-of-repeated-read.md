# A repeated read omitted the nodes of its earlier attempts

**Found by** an independent tester, who compared `nodes` of large reads with the nodes' counters on 0.3.0.

**Cause.** Each attempt collected its own nodes. The client repeats a read on its connection for large requests after `TOO_LARGE`, and kept only the last list.

**Fix.** The refusal carries its nodes to the repetition. The twins do the same: a restart after a split in `Router`, a conflict or a delegation in
`SplitRootReader`, and a conflict or a larger reservation in `ReadRound`. No format changes. A read across partitions allocates one more set.

**Tests.** `ReportedNodesTest` and `ReadContactsTest`.

## Still open

Both have expected failures in `ReadContactsTest`.

- Only a successful reply names the nodes that its sender called. Those of a node that refused or answered late are missing. A page that waited for late replies would lose its hedging.
- An owner of the coordinator arc serves a cursor page, even if that arc holds nothing of the coordinate. Coordinating it in the client would only move
  the problem to pages above 1 MiB. Any partition would have to coordinate reads, and check seals without the coordinator arc.
