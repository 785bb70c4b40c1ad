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
