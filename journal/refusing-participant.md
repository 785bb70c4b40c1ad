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

**Twins.** `DATA_DAMAGED` from a participant is attributed in the same way. A participant that does not answer still aborts the whole group.

**Cost.** Each refused batch takes a transaction of its own, as a failed condition does. Groups that start with a delete are shorter.

**Test.** `RefusingParticipantTest`.

## Still open

Both have expected failures in that class, and need a change of the replicated state. We attempted neither.

- A fenced coordinator arc refuses batches whose documents all lie elsewhere. Its fence also promises that no transaction begins, except one that unseals.
- A transaction stays open until each participant has finished it. One without a majority thus blocks the root's later transactions, and the open
  mutations stay in the write budget of the coordinator's owners. Not counting them would remove a bound on memory that they really hold.
