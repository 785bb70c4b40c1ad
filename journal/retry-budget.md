# Retries multiplied the load of an outage

**Problem.** While all arcs were unavailable, 200 pages/s became 22,800 reads/s at the nodes. Every waiting call asked each owner again after 8 to 200 ms, for its whole timeout.

**Goal.** At most three requests per call during an outage, and no slower failover. A first attempt of a read is already two requests, with its probe.

## Options

| Option | Why not |
|---|---|
| Longer backoffs | The load still grows with the timeout, and every failover gets slower. |
| One poller per arc, as writes have | Writes still sent 5,100 requests/s to 60 arcs, and a fleet has thousands. |
| One token bucket | Arcs that stay down would drain it, and the failover of any other would wait. |
| A deposit per success, as in gRPC | A total outage has no success, so nothing would notice its end but new calls. |

Only the writes' figure was measured; the other options were rejected by reasoning.

## Design

- An attempt is charged only after a node has refused the call, or while its arc has refused all calls for 1.5 s. Hedges keep their own budget.
- A failover account allows a burst of 256 retries and three times the calls of a second. An outage account allows 32. Each call pays off 0.25 and 0.5, and time pays off 10 per second in each.
- A call that is answered gets its retries back, so a failover leaves no debt.
- Up to six retries per call are free if the arc has a new leader or has answered another call. So the waiting calls resume within one backoff of the first success.
- In an outage, reads send no probe, and the topology is refreshed five times a second instead of twenty.
- Backoffs above 40 ms are shortened at random by up to half. Jitter that lengthens them would slow a failover.

Below about 30 calls/s the fixed rates dominate, and the factor is above three. Each I/O thread of a client has its own budget.

## Measurements

`RetryLoadTest`, in the simulator: three nodes, 60 arcs, 200 calls/s, and all requests of the client in the first 15 s of the outage.

| Outage | Reads before | After | Writes before | After |
|---|---|---|---|---|
| Two nodes killed | 1,681/s | 424 | 5,121 | 419 |
| Two paused | 2,172 | 440 | 5,130 | 432 |
| All rebooted, one missing | 19,921 | 423 | 5,113 | 399 |
| All isolated from each other | They succeed | | 5,017 | 386 |

On real processes that share a machine (three nodes and a gateway, all rebooted and one missing, 200 reads/s for 15 s, one run each), the nodes counted 27,133 reads and confirmations per second before, and 469 after.

In the simulator, after the repair, the mean latency of the waiting and the new calls was 815 to 836 ms before, and 827 to 830 ms after.
The mean and the highest latency of writes in a failover were identical before and after, at 10, 200 and 2,000 writes/s: at most 11 ms after a kill, and 541 ms after a pause.

## Writes that bypass a slow leader

At 240 nodes, 26% of the write attempts got `NOT_OWNER` ([where-the-time-goes.md](where-the-time-goes.md)), because a client tries another owner first if its leader looks slow.
Such detours are now limited to one per 50 writes if the same leader answers in the end, unless it calls itself slow. The first version forgave the detours that were in flight when the credit ran out,
and allowed 175 per 2,000 writes in `RetryBudgetTest`. The effect on the fleet is not measured.
