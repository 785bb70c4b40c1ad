# Unknown quantities were shown as nearly zero

| Symptom | Cause | Fix |
|---|---|---|
| A removal that a dead node blocked reported 97% and 1 record left, while the node held 234 documents. | Only planned moves counted their documents, and no receiver was available. | Each replica of a leaving node without a move counts its documents. So does each copy that a raised replication factor lacks. |
| The same, if no owner of a pending arc answers, or a joining node is down. | Such a step counts as 1. | The backlog is marked as a lower bound, and `cluster wait` shows no percentage. |
| A total outage showed 0 underreplicated arcs. | Only leaders counted. | The first reachable owner counts an arc without a leader. Counting at every owner would have tripled the sum that the alert prints. |

A node without a topology omits both metrics. No node can count an arc whose owners are all down.

**Tests.** `StatusTest` and `BacklogWaitTest`.
