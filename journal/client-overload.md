# Overload in the client

## Problem

At about 1.5 times the capacity of three nodes, the benchmark got 1,100 pages/s, with the nodes half idle and the client
saturated by 200,000 calls in flight.

## The client's own loop

The timer scanned every call each millisecond; calls are now sorted by their wake time. Netty also ran queued submissions before it
read any response; the loop now starts 128 calls and polls its sockets. One run each, on one busy machine:

| Pages/s offered | Sorted timers and shedding | Also polling between batches |
|---|---|---|
| 55,000 | 21,102 | 21,529 |
| 200,000 | 1,598 | 16,808 |

## The queue of a node

Once a queue is longer than the timeout, every reply is useless. A fixed window per node would refuse a harmless burst, so the
router predicts the wait from recent answers, and refuses a call that would wait over a fifth of its timeout. Goodput in the
queueing model of `OverloadTest`, as a share of capacity, with each row adding to the one before:

| Change | 2x load | 5x load |
|---|---|---|
| No shedding | 0% | 0% |
| Predict from the pending attempts | 22% | 0% |
| Count abandoned attempts, which the node still serves | 0% | 0% |
| Ignore pings, which overtake the queue and reset the estimate | 100% | 100% |

Detection takes 200 ms. After a jump to 20x, the model's leader needs 12 s for what it received in that time, and goodput then
returns to 100%.

## Not solved by this

The model is too kind: its nodes serve in order at constant cost. With these changes, `scripts/faults overload` on three nodes that
shared two cores still fell from a peak of 27,400 calls/s to 1,254 pages/s and 7,000 writes/s at 5x. Those nodes accepted about six
times the reads that they delivered. The router also does not treat a node's quick `OVERLOADED` as a sign of congestion.

## A stall looked like an overload

The prediction divided the latency of one answer by the queue length at its sending. After a stall, that charges the stall to each request: for
500 ms at two thirds of capacity, it predicts about 1.35 s where the wait is 0.3 s. All printed errors of the stall runs in
[node-overload.md](node-overload.md) were such refusals by the router. It now counts the answers over 100 ms and leaves out the longest gap.

A slow start and an overload cannot be told apart at first. So the limit is half of the timeout for 2 s, and a fifth after that. Accepting
everything for those 2 s was not built: at 20x, the model's leader would collect two minutes of work.

One `OVERLOADED` from a node also halved the window, which turned a few refusals into thousands. The window now starts at the current queue
length, loses 2 for each refusal and gains 1/16 for each answer.

## Writes amplified an overload

Counters in the router showed what it sends at 300,000 offered calls/s, with the nodes on two cores. Hedged reads and probes were the suspects, but both stop at a long
queue: fewer than 40 per second. The writes did not stop.

| Cause | In 0.2.0 too | Change |
|---|---|---|
| An overloaded leader is clearly slower than an idle owner, so a write asked that owner first. Only a first attempt can be refused, so the redirect bypassed the limit of the leader's queue. | No | A write is refused if the leader's queue is too long, and bypasses the leader only for a short queue. |
| After a third of its timeout, an attempt was repeated in the same queue, which admits a wait of half the timeout. | Yes | Two thirds in a long queue. |
| A write that had waited for 100 ms polled the other owners with copies of itself, and waiting calls were checked every few milliseconds, which took a third of the client's loop. | Yes | At a long queue, polls and checks follow the hedge delay, which is long only if most answers are late. |

The model of `OverloadTest`, with writes at twice the capacity of one leader and idle followers:

| Variant, cumulative | Goodput |
|---|---|
| Before | 0 from the ninth second on, with `OUTCOME_UNKNOWN` |
| First and third change | 100%, except for a gap of 1.5 s while the leader serves duplicates |
| Second change | Above 90% from 4 to 8 s, where that gap was |

Real processes, as the range of seven windows of 3 s in one run each. The machine had a load average of 50 to 65 and the nodes were still compiling, so
the successes (26,000 to 64,000 calls/s) say nothing about the change; the run with it had the fewest.

| Version | First attempts of writes/s | Copies/s | Checks of waiting calls/s |
|---|---|---|---|
| 0.2.0 (61098cc) | 4,300 to 6,200 | 2,200 to 2,800 | 75,000 to 117,000 |
| a587be5 | 2,900 to 6,100 | 2,200 to 4,700 | 124,000 to 371,000 |
| First and third change | 3,500 to 5,500 | At most 40 | 28,000 to 56,000 |

Open: below capacity, on nodes that are all short of CPU, 9 to 20% of the write attempts got `NOT_OWNER`, and almost none on 0.2.0. The probable cause is that the leader is briefly stalled, and so counts as clearly slower.

## A saturated I/O thread

Below 16,384 calls, a client admitted every call to the queue of its thread, and the router counted the timeout from the end of that wait. So the wait settled at the timeout, and a call could take twice that.
Passing on only the remaining timeout would have left every call without time for its answer.

`QueueWaitPolicy` deducts the wait, and refuses a call that has waited for three quarters of its timeout with `OVERLOADED`. From then on the limit is a quarter, until a read timeout passes without a refusal.
In the queueing model of its test, at twice the capacity, over 95% of the thread's time starts calls that have half of their timeout left. With at most 128 calls the wait is a pause, and does not count. Before the first topology, only a wait of the whole timeout does.

Real processes on a busy machine: one I/O thread whose callbacks take 2 ms, 1,000 reads/s for 20 s, and a timeout of 2 s. Three alternating runs each. The reads are the last 10,000.

| | Successful reads | Of those, within the timeout | Their median | Longest call of the run |
|---|---|---|---|---|
| Before | 3,753 to 4,059 | 5 to 55 | 2.2 to 2.3 s | 2.7 to 3.6 s |
| After | 3,836 to 4,258 | All | 0.66 to 0.80 s | 1.9 to 2.02 s |
