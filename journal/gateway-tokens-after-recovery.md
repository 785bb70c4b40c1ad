# A gateway kept its tokens after `cluster recover`

**Found by** an independent tester.

**Symptom.** After an intended rollback, a running gateway accepted a revoked token and refused a new one.

**Cause.** `BearerAuthenticator` kept the topology with the highest epoch, because the loops of its client could be at different ones. After the rollback that was the abandoned one.

**Fix.** The loops exchange their topology at the start and the end of each call, by `Topology.isNewerThan`, which compares histories. The authenticator takes what the client returns, and
empties its cache when the recovery id changes too.

**Twins.** `RouteTable.adoptTopology` also compared only epochs.

**Test.** `BearerAuthenticatorTest`.
