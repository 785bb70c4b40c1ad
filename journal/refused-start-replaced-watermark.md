# A refused start replaced the watermark

**Found by** an independent tester. A second start of a running node, on an old copy of its directory, exited for its port. The node's own disk was then
taken for an old copy, and the copy was trusted and served old documents.

**Cause.** The recovery takes the watermark, and it ran before the port was bound.

**Twins.** A start with a wrong `--address` was refused after the recovery too. One with another `--listen` was not refused at all.

**Fix.** The port is bound first. It does not listen until the recovery has ended, because clients would otherwise wait for a node that cannot answer yet.
The stored topology is checked before the log is replayed. A watermark whose lock is held refuses the start.

**Tests.** `NodeRunnerTest` compares the watermark and the log's files around each refusal. `SharedMemoryFileTest` has the lock. All three failed before.
