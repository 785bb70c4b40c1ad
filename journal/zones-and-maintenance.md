# Outages of zones, and maintenance

## The problem

At 5287bea9 a zone that was down for ten minutes was rebuilt in the other two, which added 52% to each node, and was copied again at its return. Page p99 went from 11 ms to 305 and 191.
And nothing reserved a stop: two calls of `check-stop` could each pass, and together stop an arc.

## What counts as an outage

These options were reasoned about, and only the last was built.

| Option | Objection |
|---|---|
| All nodes of the zone are down | With 79 of 80 down, everything is rebuilt. And the first node that returns after an hour ends the outage, while the others are long past their delay. |
| A fixed share of the cluster is down | It needs a setting, and does not tell a zone from scattered failures, which must be rebuilt. |
| **At least two nodes, and more than half of the zone** | Two dead nodes in a zone of three wait for the operator. The alert fires for them. |

Three details each have a case in `MaintenanceTest`:

- The delay of a node restarts when its exemption ends, because a zone returns node by node.
- A node that is already rebuilt does not count. Otherwise a zone of three that loses a node a month would stop being repaired at the second.
- Nodes that stop together count as down up to a report interval apart. With a delay of 1 s, the first would be rebuilt before the outage is seen. So a delay is at least 1.5 times the maximum age of a report.

The outage is not in the topology. An epoch for each one would refuse operators' requests as stale just when they are needed, and a new leader learns it in 4 s, long before any delay ends.
A requested rebuild is in the topology, per node, so that it survives a failover and ends for each node at its return.

## Maintenance

The controller checks the owners and the targets of pending moves inside the edit, and edits are serial, so the second of two conflicting requests is refused.
The command adds the check of `check-stop`, before the commit and after the handover, since only the leaders know who is catching up.

| Option for the handover | Result |
|---|---|
| The node may not lead, as during its shutdown | Not built. It would not campaign either. If the leader dies while that node has the longest log, the arc has no leader until the maintenance ends. |
| **The planner prefers other leaders** | No change in Raft or in clients, which follow the preferred leader already. The node can still win an election, and hands over again. |

The duration is measured by the monotonic clock of the controller's leader, like the rebuild delay. An end by the wall clock would survive failovers exactly, but a clock that is ahead would end the reservation while an operator relies on it.
