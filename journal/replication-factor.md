# Changing the replication factor

## Problem

`cluster start --nodes 1`, then `cluster add --nodes 2` and `cluster wait`, left `replication_factor` at 1. The planner gave each node a third
of the arcs, so the loss of any one disk lost a third of the documents. Only the controller's arc grew to three owners. Nothing could change the factor.

## Mechanism

A move already names any set of owners, and a joint membership change handles sets of different sizes. So the setting changes in one epoch, and
`ReplicaCountRepair` resizes each arc before the other steps of the planner. Consensus did not change.

A new owner is chosen by the fewest shared zones and machines, then by being below its target size, then by the fewest new peers. A surplus owner is chosen
first among unreachable nodes, because the new membership needs a live majority, and a single remaining copy must be readable.
In `ReplicaCountRepairTest`, a model without processes:

| Change | Nodes | Zones | Copied, of the final bytes | Minimum | Fullest node / mean | Most peers |
|---|---|---|---|---|---|---|
| 1 to 3 | 12 | 3 | 66.7% | 66.7% | 1.007 | 7 |
| 3 to 5 | 240 | 1 | 40.0% | 40.0% | 1.006 | 30 |
| 3 to 5 | 60 | 3 | 40.0% | 40.0% | 1.019 | 23 |
| 5 to 3 | 240 | 4 | 0.9% | 0 | 1.020 | 20 |
| 3 to 1 | 24 | 3 | 0.6% | 0 | 1.027 | 2 |

An empty plan ended the backlog. While a node is down, the plan for 1 to 3 is empty too, so `cluster wait` would have returned with one copy.
The controller now keeps the backlog while any arc has fewer owners than the factor.

## Clusters that do not say why they have one copy

Build 95c767b does not store whether a factor of 1 was given or was the default.

| Option | Result |
|---|---|
| Treat it as explicit | A node that is upgraded and then grows keeps the fault. |
| Treat it as the default, and raise it whenever there are three nodes | The upgrade itself triples the disk use of a large cluster that chose 1. |
| Treat it as the default, and raise it only when the third node joins | Chosen. The upgrade moves nothing. An unwanted copy can be deleted again; a lost one cannot be had back. |

A cluster that had already grown stays at 1. `status` says so until an operator sets the factor, to either value.
