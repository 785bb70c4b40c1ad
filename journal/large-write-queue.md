# The queue of large writes

All figures are from the simulator, whose clients have a timeout of 5 s.

## Problem

At eb4b4386, seeds 5296 and 7196 each had a write that timed out without any fault. We logged the attempts and refusals of every write that took over 3.1 s.
Both writes, of 3 and 1.7 MiB, had waited in the queue that [paces large writes](heavy-users.md) beside pages. There a write of the maximum size delays the next one by 2 s.

| Cause | Change |
|---|---|
| A split or a move made the waiting attempt obsolete, and the next attempt joined the end of the queue. Seed 7196 queued three times. | An attempt carries the age of its call in `CallTiming`, and the queue is ordered by the start of the call. |
| The limit of 3 s applied to each attempt. Each duplicate waited 3 s more, and a refusal settles nothing while another attempt is pending. | Once a call is 3 s old, all its attempts expire at two thirds of its timeout. After a lost attempt no refusal settles the outcome, so then they do not. |
| Only the head of the queue was checked for obsolescence. The client sends the leader no new attempt while one is pending. | The whole queue is checked every 20 ms. |
| After `STALE_EPOCH`, a client backed off although it already had the new descriptor. | It sends the next attempt at once. |

The changes were not measured one at a time. Clients send `CallTiming` only after format version 5 is finalized.

## Results

The first 150 seeds that have requests of the maximum size and no faults, with about 49,500 writes. A seed is deterministic, so each ran once per build.
The second build did not yet have the final timing of the first poll, which is up to 8 ms later.

| | e4259098 | After |
|---|---|---|
| Longest write of a seed: median, p90, p99 in s | 0.91, 2.98, 4.05 | 0.87, 2.57, 3.34 |
| The five largest of those, in s | 3.67, 3.74, 4.02, 4.05, 4.15 | 3.33, 3.33, 3.33, 3.34, 4.33 |
| Writes over 1 s, 2 s and 4 s | 238, 57, 3 | 213, 59, 1 |
| `OVERLOADED`, of any cause | 1,452 | 1,425 |

The write of 4.33 s, in seed 23783, is small and was not queued. Its arc had no leader in the outage that follows the load. The wait in the queue now ends at 3.33 s.
Waits of 2 s remain as frequent, because they follow from the byte rate.

The final build, 4dde9c4d, passed all 128 such seeds up to 100,000. Their longest writes took 3.82, 3.78 and 3.51 s, and no other seed exceeded 3.34 s.

We suspected that the longer backoff of 7960e032 made timeouts more frequent. None of the 150 seeds failed with it, but it added up to 200 ms to single retries of the longest writes.

## Not built

| Option | Why not |
|---|---|
| The leader remembers the first arrival of each request id | A new leader knows nothing of it, and no node knows the call's timeout. |
| Earliest deadline first | Clients with long timeouts would starve. |
| Expire every call at an age of 3 s | After a long election, a call with a long timeout could not wait at all. |

## Open

- A write that starts at the last moment has a third of its timeout for its replication, and for a transaction that blocks it.
- A queued write of a few hundred KiB still polls the other owners with copies of itself.
