# Placement and epoch fencing in other systems

## Problem

Arcstore must keep a root's documents together, move them while writes continue, and stop a node with an old topology from acting as an
owner, all without trusting a clock. This entry compares five systems on three questions: what is placed, who decides, and what stops a
stale participant. It rests on their documents and source, listed at the end; none of them was run. "Taken" and "rejected" are design decisions.

| System | Unit of placement | Authority | Fence |
|---|---|---|---|
| TiKV | Region: a key range with a Raft group | Placement Driver (PD) | Two counters per region, compared on requests |
| CockroachDB | Range: a key range with a Raft group | The range's descriptor, changed by transaction | Lease checked at apply; replica ids; generation |
| ScyllaDB | Tablet: a token range of one table | One Raft group (group 0) | Cluster-wide barriers; sessions |
| Cassandra (CEP-21) | Token range | A metadata log on a few nodes | Epochs on messages; quorum barriers |
| Cosmos DB | Physical partition, under a key of up to three levels | The service | Not described in the source |
| Arcstore | Arc: an interval of positions with a Raft group | The controller, one Raft group | The arc's epoch, checked again at apply |

## TiKV

PD learns sizes and traffic from the heartbeats of stores and region leaders. Its plans are sequences of three operators: add a replica,
remove one, and transfer leadership. It sends them in heartbeat replies, and a leader may skip them. A store that has been silent for 30
minutes, by default, has its replicas rebuilt elsewhere [1].

A region's epoch is a pair. `version` changes with a split or merge, and `conf_ver` with membership. Reads and writes compare only `version`,
while a split compares both. The test is equality, so a replica that is behind the client also refuses, and the error can carry the current
region. The source warns that the table of which command checks which counter can never be changed without breaking upgrades [2].

**Taken.** Fencing per range, so that one change does not invalidate every client's routes. Refusals that carry the current route. Checking
in both directions: an Arcstore node that is behind the request catches up before it answers. Plans made of a few small steps, with a limit on their rate.

**Rejected.** Counters that are local to a range: resume must ask whether all nodes have the same topology, and one cluster-wide number answers that.
An arc therefore records the global epoch of its last change. The cost is that a move also makes that arc's clients refresh, which TiKV avoids.
Also rejected are reads under a leader lease [2], which assume bounded clock drift.

## CockroachDB

Renewing a lease per range did not scale: the RFC estimates 1.39 million renewals a second for 1,000 nodes with 10,000 replicas each, against
about 417 for one liveness record per node. A lease then names its holder's liveness epoch, and another node can take it only after that record
expires. A write carries the lease under which it was proposed, and every replica compares it with the current lease when applying.
The RFC names the availability of the liveness range as the main drawback [3]. Later lease designs were not examined here.

Two more fences came from specific failures. Removed replicas that had deleted their state could vote for a stale peer and form a second
live copy of a range; the fix is replica ids that are never reused, plus a tombstone [4]. A merge followed by a split at the same key left a
descriptor looking unchanged to a concurrent rebalance; the fix is a generation counter [5].

**Taken.** The check at apply time, which is the centre of Arcstore's fence: a write that stalls after its first check is ordered against the fence
by the arc's log. Liveness per node instead of per range. Replica ids that are never reused. Comparing epochs and never descriptor contents.

**Rejected.** Leases. They need a maximum clock offset, failover waits for an expiry, and a shared liveness record joins the failure domains
of all ranges. Arcstore pays for a probe to a second owner on reads instead, and keeps the controller off the data path.

## ScyllaDB tablets

Group 0 holds the tablet map and a state machine for each tablet in transition. For ordinary tables a move goes through stages: write to both
replica sets, stream, read from the new set, clean up. Global barriers make sure that no request still uses an older stage. Tablets move in
parallel. A table's tablet count doubles or halves as a whole, with a gap between the two thresholds to prevent oscillation [6].

Barriers on requests do not cover background work. The design document shows how a leftover stream of a failed move can arrive after a delete
has been garbage-collected, and revive the row. Each stage that needs one therefore gets a session id, and work under a closed session is refused.
Strongly consistent tablets move differently: the new replica joins the tablet's Raft group as a non-voter, receives a snapshot, and is promoted [6].

**Taken.** An explicit table instead of random ring tokens, so that a planner can balance bytes. The state of each move in the replicated
metadata, so that a new controller leader resumes it. Fencing of snapshot chunks as well as client requests. Learner, snapshot, then promotion.

**Rejected.** A cluster-wide barrier inside a move, since one dead node that has no part in it can then fail it. Only resume waits for every peer.
Dual writes, which the Raft log makes unnecessary. Splitting a whole table at once: one large seller must split without affecting other roots.

## Cassandra, CEP-21

A few nodes serialize all metadata changes into one log, and each entry is an epoch. Every node applies the log in order and publishes an immutable
snapshot. A node that sees a gap can fetch the missing entries from any peer. Requests carry the epochs relevant to them, and a coordinator checks
the placement again after it has collected the replies. Operations are planned in advance as phases, and may overlap if their ranges are disjoint [7].

Between phases, a progress barrier waits until a quorum of the affected replicas, by default in each data centre, has seen the epoch. After a timeout it
retries at weaker consistency levels, down to a configured minimum [8].

**Taken.** This is the closest model for the controller: one numbered sequence of immutable topologies, a small voting group that can change members,
and deltas that any node can serve. Also waiting only for quorums of the ranges concerned.

**Rejected.** Weakening a barrier after a timeout. Arcstore's resume has no force option; an operator removes or replaces the dead node in an explicit epoch.
Validation by the coordinator after the replies, too: it can discover that a write went to the wrong replicas but cannot undo it, whereas a check in the log
can refuse it for good.

## Cosmos DB hierarchical partition keys

A plain partition key is limited to 20 GB. With a key of up to three levels, such as tenant, user and session, items that share the first level stay on one
physical partition until it reaches 50 GB and splits. A query that names a prefix goes only to the partitions that hold that prefix. The levels are chosen when
the container is created. The documentation warns that a tenant's writes are confined to one partition until its data causes a split, which can take four to six hours [9].

**Taken.** The shape of a position: a hash of the root first, then the rest of the path, so that small roots stay together and only a large one spans nodes.
Routing a subtree read to the arcs that intersect it.

**Rejected.** A declared hierarchy of three levels: any depth of a coordinate can be a split point. Hashing the lower levels (the key kind is `MultiHash`),
because "the last 10 orders" needs them in order. Waiting for size before splitting: the hot seller needs splits by load. Keeping the order has a price, since
increasing ids all land on the last arc. Stripes bring hashing back for those collections only.

## What follows for Arcstore

1. One global epoch orders topologies, as in Cassandra. Each arc fences with the epoch of its own last change, in the manner of TiKV.
2. The arc's log decides whether a write passed the fence, as in CockroachDB. A node that never heard of the change cannot form a majority.
3. Background transfers are fenced like requests, as in ScyllaDB, and a removed replica's id never returns.
4. The price of having no leases is a network round trip per read. Batching probes must keep that cheap, and only the benchmark can show that it does.

## Sources

Commits are the revisions that were read. Of 2, 5, 6, 8 and 9, only the relevant parts were read.

1. `pingcap/docs`, `tidb-scheduling.md`, commit `06a79bd1` (the Japanese edition).
2. `tikv/tikv`, `components/raftstore/src/store/util.rs`, commit `000e704b`: `admin_cmd_epoch_lookup`, `compare_region_epoch`, `Lease`.
3. `cockroachdb/cockroach`, `docs/RFCS/20160210_range_leases.md`, commit `595c1783`.
4. `cockroachdb/cockroach`, `docs/RFCS/20150729_replica_tombstone.md`, commit `2a9cb895`.
5. `cockroachdb/cockroach`, `docs/tech-notes/range-merges.md`, commit `2859886a`.
6. `scylladb/scylladb`, `docs/dev/topology-over-raft.md`, commit `04bdaede`.
7. `apache/cassandra`, `src/java/org/apache/cassandra/tcm/TransactionalClusterMetadata.md`, commit `137982ca`.
8. `apache/cassandra`, `src/java/org/apache/cassandra/tcm/sequences/ProgressBarrier.java`, commit `004f4b76`.
9. `MicrosoftDocs/azure-databases-docs`, `articles/cosmos-db/hierarchical-partition-keys.md`, commit `01ea2879`.
