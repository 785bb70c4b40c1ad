# Open: a client that cannot reach a leader cannot write to its arcs

**Found by** an independent tester.

**Symptom.** With only the link between a gateway and one node of three cut, writes to the arcs that this node led got 503 or 504. Reads succeeded.

**Cause.** A follower names its leader, and relays only the requests of nodes. The nodes reach the leader, so none replaces it.

**Not fixed.** No promise is broken: the arc serves every client that reaches its leader, and the call ends by its timeout with an error that says whether it may have written.

A relay of writes would be a new feature with a risk of its own. A write's [deadline](late-write-after-timeout.md) refers to the clock of the client's connection, which the leader
cannot read. A write that stalled between the follower and the leader could thus overwrite a later one. A relay needs that translation, a memory budget on the follower, and a request for it.
Moving the leadership instead would let two clients with opposite cuts, or any `write` token, keep an arc in elections.

**Test.** `ConnectedMajorityTest.clientWritesWhileOnlyTheNodesReachTheLeader` is an expected failure.
