# A client used a node of another cluster

**Found by** an independent tester.

**Symptom.** One machine of three was lost. Its replacement had the same address and root token, and first ran a cluster of its own. Clients of the
first cluster got 404 for stored documents, and a quarter of their acknowledged puts went to the other cluster.

**Cause.** Only topologies named a cluster. Arc ids and epochs start at the same values in every cluster, and the client ignored the node id in the handshake.

**Fix.** Before the first request that depends on it, a connection asks the node for its cluster id. `IdentityCheck` then refuses each attempt for another
cluster or node id as `UNAVAILABLE`, unsent. That costs one round trip per connection. An id in the handshake would be free, but older nodes do not send one, and an empty
node can join a cluster after its handshake.

**Twins.** We read every sender of a request, and every use of a seed.

| Where | Mistake | Now |
|---|---|---|
| A foreign node with another root token | Its `UNAUTHENTICATED` ended calls that the other owners could serve. | The `Hello` names the cluster, and the node checks that before the token. |
| The first topology of a client or a joining node | The fastest seed decided, and could be the foreign node. | `SeedComparison` asks up to four other seeds, and fails unless [one cluster explains all answers](last-node-of-a-replaced-cluster.md). A silent unlisted seed costs 1 s. |
| The loops of a client | Each could choose another cluster. | `SharedTopology` keeps the first. |
| `ResolveToken`, and requests to a node by id | A foreign node could vouch for a token, or take a `cluster recover`. | The same check as for reads |
| `Hello.Peer` | Frames named their cluster, but a foreign node with a member's id replaced that member's connection. | Refused |
| `HistoryProber` | A foreign answer ended the evidence of a silent seed. | It stays evidence. |

A gateway that outlives its cluster now answers 503 with the reason, and writes nothing to a new cluster at the same addresses. We did not let it follow
that cluster: for a single node, that is this bug again. If only the foreign seed answers a new client, nothing shows the mistake.

**Tests.** `ReusedAddressTest`, `NodeNetworkTest.peerOfAnotherClusterIsRefused`.

A tester found that `clientsUseOnlyTheirOwnCluster` passes without the client's checks of the cluster id and the node id. The node's refusal of the `Hello` suffices there, and the foreign node has the same node id.
The client's checks remain necessary for empty nodes and earlier releases. Each check now has a test that fails without it alone: `IdentityCheckTest`, `ConnectionIdentityTest`, `StatusQueryTest`, `ResumeBlockersTest`,
`TopologyDeltaTest`, `NodeNetworkTest`, `HistoryProberTest` and `RivalTopologyTest`.
