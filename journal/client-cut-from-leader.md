# Open: a client that cannot reach a leader cannot write to its arcs

**Found by** an independent tester.

**Symptom.** With only the link between a gateway and one node of three cut, writes to the arcs that this node led got 503 or 504. Reads succeeded.

**Cause.** A follower names its leader, and relays only the requests of nodes. The nodes reach the leader, so none replaces it.

**Not fixed.** A relay of writes needs a way for the client to ask for it, and a memory budget on the follower.

**Test.** `ConnectedMajorityTest.clientWritesWhileOnlyTheNodesReachTheLeader` is an expected failure.
