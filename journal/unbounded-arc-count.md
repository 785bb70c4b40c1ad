# A small arc size ended every node

**Found by** an independent tester. After `cluster set --max-arc-bytes 1024`, three nodes with 30 MB of documents and `--memory 512m` ran out of heap, and again after restarts.

**Cause.** Nothing bounded the number of arcs. Two rounds of 16-way splits turned 60 arcs into 15,360, with a third to follow. A heap histogram showed 148 MB for
15,360 replicas, almost 10 KB each, of a heap of 216 MiB. Arcs never merge.

**Fix.** `ArcLimit` derives the limit from the node with the largest share, so weights, zones and the factor count.

- `TopologyDraft.requestSplit`, through which every split passes, drops one that would exceed 1,000 replicas on that node. Pending splits count.
- The planner requests only what fits. Otherwise its plan would never be empty, and no change of the members would complete.
- The effective arc size grows with the data, so that splits by size take about half of the limit at most. A bare cap would let one wrong setting use up the room for hot roots for good.
- `split` is refused near the limit. A removal, weight or factor that would take a node beyond 3,000 replicas is refused. A cluster that is already beyond that can still replace nodes.

A higher minimum for the setting was rejected: any fixed size is too small for enough data.

**Twins.** A join with `--weight 0.001`, which the manual recommends for a replacement, took 60 arcs to 180, because the planner narrowed the arcs for the lightest node.
It now ignores nodes below 1% of the mean weight. The migration rate and the rebuild delay were read for overflows at `Long.MAX_VALUE`: they are computed as doubles or saturate.
The counts of `split`, the factor and the weights already had limits.

**Tests.** `ArcLimitTest`; all six cases failed before.

**Cost.** Beyond about 250 GiB of JSON on one node, arcs are larger than 1 GiB.

## A cluster that already has too many arcs

Release 0.3.0 left three nodes with 15,360 arcs. With the limit they stayed within the heap, but did not serve: thousands of elections delayed the heartbeats, and each lost peer reset their backoff.
`ReplicaRegistry` now ticks at most 256 replicas every 10 ms (`IdleArcsTest.aNodeSpreadsItsElectionsOverSeveralTicks`). A node with more busy replicas than that checks their timers less often.

Single runs, with all nodes on three shared cores:

| Restart | `--memory` | Without the bound on ticks | With it |
|---|---|---|---|
| Processes | 512m | 146 leaders after 75 s | All ready after 98 s, with all 30,000 documents. An export did not end within 60 s. |
| Processes | 2g | A complete export | A complete export |
| All machines | 512m | No controller after 100 s | The controller serves; some arcs do not after 6 minutes |
| All machines | 2g | Not run | 11,200 leaders after 3 minutes, and rising |

## A reboot of all machines

A real cluster with 14,000 arcs showed two more causes.

| Cause | Fix | Test |
|---|---|---|
| A start took 100 s, because loading the write results of an arc visited those of all earlier arcs. | `ResultAdmission` keeps its totals. The start takes about 15 s. | `ResultSharingTest` |
| The controller's recovery needs the status of each owner, and allowed 1 s for it. Under load, a status of 14,000 replicas took longer. | The timeout is 1 ms per replica of an average node, and at least 1 s. | `ManyArcsRebootTest` |

**Failed attempt.** With only 16 replicas per tick, there was still no controller after 90 s.

**Cost.** Above 1,000 replicas per node, a silent member delays the controller's recovery for longer.
