# A full participant admitted batches, and a fenced one refused the batches of others

**Found by** an independent tester, on 0.3.0.

**Symptoms.** Batches across partitions filled the reserve of a node whose puts got `DISK_FULL`, to the last byte. During a drain, 190 of 200 batches
on unfenced partitions got `DRAINING` while other clients wrote to a fenced one.

**Causes.** Only the owners of the coordinator arc were checked for space. And a participant's refusal had the mutation index -1, which
`TransactionRules.decide` records for every batch of the transaction.

**Fix.** A participant with a full owner refuses a prepare that adds data, before it logs it. The coordinator gives a refusal the index of the first batch
that addresses that participant. Earlier batches commit, later ones are proposed again, and a participant that no committed batch addresses gets an abort.
A group whose first batch adds no data ends before the first that does, so a delete never gets `DISK_FULL`. Both changes of the votes start when format
version 6 is finalized: an older replica cannot record `DISK_FULL`, and an older leader would send the commit to the refusing participant.

**Wrong guesses.** The coordinator cannot check the disks itself, because heartbeats flow only between nodes that share an arc. The fenced participant cannot
vote with the index, because it receives only its own mutations. The index alone would also have ended its owners: they hold no effects for the committed batches.

**Twins.** `DATA_DAMAGED` from a participant is attributed in the same way. So is a missing vote.

**Cost.** A batch that a damaged or unavailable participant refuses takes a transaction of its own, as a failed condition does. Groups that start with a delete are shorter.

**Test.** `RefusingParticipantTest`.

## A fenced coordinator arc

**Symptom.** A drain of the root's first partition refused batches whose documents all lay in unfenced ones.

**Fix.** With `BeginTransaction.limitsFenceToExtent`, that fence refuses only the writes that address the arc. Its documents and its version still do not change.

**No twin.** A full coordinator arc still refuses such a batch. It stores all the mutations, up to 16 MiB, in its log and its state, so it does need the space.

## One transaction for each refused batch

**Found by** an independent tester, as a regression of the two fixes above.

**Symptom.** During a drain, batches across partitions timed out at a rate that the cluster had committed before, instead of getting `DRAINING`.

**Cause.** A transaction committed a whole group, but refused only one batch. A full participant had the same effect.

**Fix.** `DecideTransaction.refusals` lists every batch of the group that addresses a fenced participant, or adds data to a full one. The coordinator does not
take the fences from its topology, which can still show a drain after `resume` has returned.

**Cost.** A decision is longer by one error message for each refused batch.

**Test.** `RefusingParticipantTest`.

## A participant without a majority

**Symptom.** After one batch on such a partition, the root's other batches timed out. After a large one, so did large puts to other roots.

**Cause.** A transaction stayed open until each participant had finished it, and its mutations stayed in the write budget.

**Fix.** The coordinator closes a transaction whose finish has had no answer for 1 to 2 s.

- An abort needs no record. A participant that stays locked requests a transaction (`LockResolver`), whose prepare aborts the earlier one.
- A commit goes to `Transactions.unfinishedCommits`, without its mutations. The participant gets it before any later prepare.
- The decision lists the extents that have voted. A new leader with an old topology could otherwise record the commit for a parent, and abort it on the child.
- The leader repeats the finish (`PendingFinishes`). Meanwhile, batches on that partition wait outside a transaction, where each would block the root for 4 s.

**Cost.** The first such batch still delays the others by about 4 s, once for each leader. A decision is longer by one extent for each participant.
Both fixes start when format version 6 is finalized.

**Test.** `RefusingParticipantTest`.

## Batches beside a refused one

**Found by** an independent tester, as two leads. The simulator confirmed both.

| Symptom | Cause | Fix |
|---|---|---|
| A batch that only deleted on a full partition, and put on another, got `DISK_FULL` if a later batch of its group put on the full one. | The participant refuses the whole prepare, and the first batch recorded that failure. | The decision is retryable, so only the batches in `refusals` record `DISK_FULL`. |
| A batch that was proposed again after the coordinator arc had filled got `OUTCOME_UNKNOWN` at its timeout. | `WriteService` checked the disks again, and a refusal outside the log is not final. | It checks them only before the first proposal, as it does the fence and the keys. |

**Cost.** The first batch is proposed again, in a smaller group each time: up to nine more transactions while puts to the full partition keep arriving.
Batches that were admitted before the coordinator arc filled can still use its reserve.

**Test.** `RefusingParticipantTest`.
