# Starting clients exhausted the heap of their seeds

Found by a tester on release 0.3.1; the case of `/v1/status` by a search for the same mistake. All processes shared four cores, one run each.

## Symptom

400 Java clients started together against four nodes of 512m with a topology of 1.2 MB. All four nodes ended with `OutOfMemoryError`.
400 concurrent requests for `/v1/status?arcs=true` ended their node too.

## Cause

A node encoded the topology for each request. The check of the output budget ignored frames on the heap, because a large read waits for memory before
it is built, and it took the size of a topology or status for 0. Each request for `/v1/status` held a report of every replica, and nothing limited their number.

## Fix

- `ClientSession` refuses a topology or node status above 64 KiB while the output budget is exhausted. The client asks the next seed.
- `StatusQueryBudget` lets status queries wait for a share of a 16th of the heap, on nodes and gateways, and refuses them after 5 s.

| Option | Result |
|---|---|
| Encode each topology once | Not built: the bytes depend on the base epoch, the token and the release of the client. |
| Let concurrent requests share one status query | Not built: a request would get an older status, or wait for two timeouts of a silent node. |

| 400 at once | Before | After |
|---|---|---|
| Clients that each get one document, on two I/O threads | 88 succeed, four nodes end | 266 succeed, no node ends |
| `/v1/status?arcs=true` | 1 succeeds, the node ends | 62 succeed, 338 get 429 |
| `/v1/routes`, and `/metrics` of a node | All succeed | All succeed |

## Cost

`/v1/status` and the `/metrics` of a gateway make one more request for the topology. A node whose output budget is exhausted reports no large status, and so
looks unreachable to that query.

## Tests

`ResponseTransitTest.topologiesForManyConnectionsStayWithinTheOutputBudget` holds 432 MB without the fix. `StatusQueryBudgetTest` covers the second limit.
