# A batch across partitions committed after its call had ended

**Found by** an independent tester, as a lead from the code. It repeated on four real nodes.

**Symptom.** The coordinator arc went down after it had logged a batch, and the call ended with 504. When the arc returned, the batch committed.
In the simulator it so overwrote a put that another partition had acknowledged after the call's end.

**Cause.** The leader checked [the deadline](late-write-after-timeout.md) only before `BeginTransaction`. That entry orders the batch against no other write:
a participant is locked only by its prepare, and the coordinator arc not at all.

**Fix.** The leader checks the deadlines again when it proposes the decision, with every participant locked. The writes before the first expired one commit.
A deadline refers to one process's clock, so a new leader knows none and aborts. `DecideTransaction.isRetryable` keeps that abort from becoming the
write's result, and the client's retry starts another transaction. Older replicas cannot apply that flag, so until the finalization of format version 6 a new leader still commits.

**Rejected.** A check before the prepares misses a put to the coordinator arc itself. A recorded abort would fail a batch at each change of leader.

**Cost.** A change of leader repeats the open transaction. A batch whose evaluation outlasts its timeout no longer takes effect.

**Test.** `LateTransactionTest`.
