# Status and readiness showed faults as healthy

**Found by** independent testers.

| Symptom | Cause | Fix |
|---|---|---|
| `/ready` was 200 with both other nodes dead. | A follower keeps the id of its leader until a term ends, and without a majority none does. | A replica reports only a reachable leader. |
| `status` omitted arcs whose owners were all down. | It listed only what replicas reported. | It also takes the arcs from the topology. |
| A node whose disk hung was `up` and ready. | Only heartbeats carried that. | The node's status has it, in an optional field. |

**Twins.** The probe, the command line and the dashboard each derived a node's state. The last two took an empty node for `up`, and the dashboard a damaged one.
`NodeReadiness` and `StatusSummary.describeState` now serve all three. The JSON status lacked full disks. `check-stop` no longer counts a stalled node as a remaining owner.

**Tests.** `StatusTest`.

## Gaps in the metrics

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `leaderless_replicas` was 0 after the only owner of some arcs restarted empty. | It counted only existing replicas. | It also counts owned arcs without a replica. | `NodeReadinessTest` |
| `/metrics` lacked the four process counters of `status`. | It bypassed the handler that adds them. | It uses that handler. | `NodeRunnerTest` |
