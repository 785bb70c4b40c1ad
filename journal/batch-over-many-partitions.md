# One batch over many partitions stopped a node

**Found by** an independent tester: 1,000 puts under a root of 1 KB, in 192 partitions, at `--memory 512m`.

**Cause.** A vote names the index of the failed mutation, so each participant got all mutations, those of the others as placeholders with the position of the root. That was 1 MB for each.
Repeated recursive deletes went to every partition in the same way, and a group could hold 40,000 small mutations.

**Fix.** `ParticipantWrites` uses a placeholder of 8 bytes, only up to the last mutation that can fail in that partition, and omits a repeated delete of a foreign subtree. A group with a condition, a patch or a subtree delete has at most 2,048 mutations. That limit first applied to all groups, and an independent tester showed that plain batches then overloaded a root (`RefusingParticipantTest`).
No format changes. Sending no placeholders and translating the index in the coordinator was rejected: after a failover, a coordinator of 0.3.0 would misread the vote and commit a failed write.

**A second cause.** The batch then got `UNAVAILABLE`, while the nodes stalled for seconds. `Position.compareTo` was a loop over words, which is slow without the optimizing compiler that small nodes lack.
With `Arrays.compareUnsigned` the batch takes 0.3 to 0.7 s, on three nodes that share three cores.

**Tests.** `TransactionGroupTest.preparesDoNotGrowWithPartitionsTimesCoordinates`, `groupWithCopiesHasABoundedNumberOfMutations` and `participantsOfUnconditionalPutsGetOnlyTheirOwnMutations`. Nodes that 0.3.0 had lost this way started on the fixed build and passed a scrub.
