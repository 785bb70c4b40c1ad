# Refused batches overloaded a split root

**Found by** an independent tester, on real processes with 5 ms of link delay and no fault.

**Symptom.** With 10 to 30 refused batches per second, most other batches of that root got `OVERLOADED`. The refused ones had a false condition, or an idempotency key that a concurrent put used first.

**Cause.** A participant's vote names only its first failed write, and the transaction ends there. So each refused batch takes one transaction, and a root runs one at a time.

**Fix, for keys.** With its vote, the participant's leader lists every write whose key is used (`PrepareResponse.keyFailures`). That does not depend on the writes before it.
The coordinator records them as `DecideTransaction.refusals`, as it does for a fence. The other writes commit in the next transaction.

**Cost.** One optional field of format version 6, and a second lookup of each key. The way in which entries are applied is unchanged.

**Test.** `TransactionOverloadTest.reusedKeysOfAParticipantOverloadNoOtherBatch`.

## Open: failed conditions

Release 0.3.0 behaves alike. The same fix does not carry over, and no other was built:

- A condition depends on the earlier writes of the group, and no participant knows which of those commit.
- Each later write could be refused if it fails against the state before the transaction. Its error must be that of its first failing operation on any partition, which includes the coordinator arc.
  That arc evaluates only when it applies the decision, so its further failures would have to become logged outcomes, or a replay after a loss could not repeat them.

**Test.** `TransactionOverloadTest.failedConditionsOverloadNoOtherBatch`, an expected failure.

## Seeded runs sent no keyed batch

`SimulatedClient.write` set a key on every operation, so the router refused each keyed batch of several operations before it was sent: 301 in seeds 1 to 30, and none committed.
It now sets the key on the first operation, which changes the run of seeds that were recorded before. `SimulationTest` and `LossSimulationTest` require `keyed_batches_committed`.

Each key of a seeded run is unique, so only scripted tests cover a reused key.
