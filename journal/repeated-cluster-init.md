# A repeated, interrupted or concurrent `cluster init`

**Found by** an independent tester.

| Trigger | Symptom |
|---|---|
| A repetition while a node ran on an empty directory, with factor 1 | Its arcs were created again: 18 of 60 documents got 404, and versions repeated. |
| Three nodes of five crashed during the command | They joined without arcs. The repetition succeeded, with a fifth of the arcs on no node. |
| Three commands at once | The nodes were divided between cluster ids for good. |

**Cause.** Each node created its arcs at one request, if it was empty. An empty node cannot tell whether it has missed the creation or lost its disk since.

**Fix.** The command stores the first topology as *prepared* on every node but the first, and then creates the cluster on the first. Only a node with that
record creates arcs, in the batch that deletes it, whether the command or a join tells it of the cluster. A command that finds a cluster prepares nothing, and fails if an arc has
no replica left. Concurrent commands prepare ids of their own, and the first node takes one. This also removes the minute for which a described node stopped joining. It costs two more flushes per node.

**Rejected.** Refusing a repetition above epoch 1 fails, because a cluster can serve at epoch 1 for good. A cluster id derived from the members would end the race, but
clients could then not tell a new cluster from its predecessor.

**Twins.** Arcs otherwise come only from splits and snapshots. `cluster start` uses the same code. Concurrent commands with different lists of nodes can still create two clusters.

**Tests.** `ClusterInitIT`, `ClusterCreationTest`.
