# The last node of a replaced cluster took every new client

**Found by** an independent tester, before the release. The fixes for [a foreign seed](foreign-seed-stops-member.md) and [a foreign node](client-uses-other-cluster.md) caused it.

**Symptom.** While one node of four was down, the cluster was created again on the other three. That node then started on its old directory. Twelve of twelve new gateways chose its cluster:
reads got 503, or with replication factor 1 old documents, and acknowledged puts were lost.

**Cause.** `ClusterJoiner` refused a directory only if the seeds included all other members. `SeedComparison` took a topology that listed every seed as proof, and asked none of them.

**Fix.** After a refusal, a starting member also asks the other members. It exits if none answers for its cluster, and a majority of them, at least two, refuse it.
A client asks listed seeds too. It chooses a cluster only if that lists every foreign seed, and its own seeds outnumber those that it has not removed. Otherwise it fails and names each seed's cluster.

**Rejected.** A plain majority of seeds. Two reused addresses of a large cluster look the same as a successor on two of three seeds, so either choice can be wrong.

**Twins.** An empty node joins through the same comparison. An old node that never restarts keeps running, and new clients fail until it is stopped.

**Cost.** A new client with several seeds fetches up to five topologies. It waits 1 s if half of its seeds are silent, and fails if one member and one reused address of a member answer.

**Tests.** `ReusedAddressTest.lastNodeOfAReplacedClusterIsRefusedAtItsStart` and `clientsDoNotChooseTheLastNodeOfAReplacedCluster`.

**Open in 0.3.1.** If every seed of the new cluster is down, or silent for 1 s, a new client takes a running node of the old one and keeps that cluster. It gets the same answers from a valid cluster
with one reachable seed, which it must accept. A required majority of seeds would refuse such clients, also `status` and `cluster recover`; a longer wait only moves the limit. Neither was built.
`ReusedAddressTest.clientDoesNotChooseTheLastNodeOfAReplacedClusterWhileTheOtherSeedsAreDown` is an expected failure.

## The client names its cluster

Only knowledge from outside the seeds can decide, so 0.4.0 adds it to `ClientOptions`, to `--cluster-id` and to `cluster.json`. The handshake already had a field for the id, so nodes of 0.3.1 refuse such a client too.
A client that knows the id skips the comparison of the seeds.

An issued token never gave a wrong answer here: the former cluster lacks its digest. But it got `UNAUTHENTICATED`, which an application takes for a revocation. It now names its cluster, and gets `UNAVAILABLE`.

| Form of the token | Outcome |
|---|---|
| `arc_EPOCH_CLUSTER_SECRET` | Not built. Gateways of 0.3.1 match the old form, and may run after the finalization. |
| **32 bits of the secret are a digest of the id, and 32 a checksum** | The form stays. 192 random bits remain. An old token passes the checksum with a probability of 2^-32. |

The root token precedes the cluster, and so cannot name it. With that token and no id, the case above remains; it is a limit of the fault model, and keeps its test.
`ReusedAddressTest.clientThatNamesItsClusterIgnoresTheLastNodeOfAReplacedOne` tests the others.
