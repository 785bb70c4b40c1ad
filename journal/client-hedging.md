# Hedging reads in the client

## Problem

A page has 15 ms. A paused node keeps its sockets open, and an election takes hundreds of milliseconds. Any voting owner can
serve a linearizable read, so the client only has to decide when to ask a second one, without doubling the load of a busy cluster.

## Options

The first three were rejected by argument, not measured.

| Option | Weakness |
|---|---|
| Always ask two owners | Doubles the read work, and contacts all three owners. |
| Hedge after a fixed delay | Once the usual latency passes the delay, every read is hedged. |
| Hedge within a budget | A pause makes all reads of one node late at once, far beyond any small budget. |
| A budget for single late reads, and no budget for a stalled node | Chosen. |

The delay is four times the mean latency, and at least 4 ms. The budget is one hedge for 200 reads. A node that answers no read
in time has stalled: its reads are hedged after 2.5 delays, only to a healthier owner, and new reads avoid it. Pings, not pages,
find out when it is back. On a manual clock (`HedgingTest`), 500 reads caught by a pause all finish within 12 ms, and a rise of
all latencies to 30 ms adds at most 5% of requests.

## Mistakes

- A late read marked its node as silent even while that node answered others. Any other slow node then counted as healthier.
  Silence now means no answer of any kind for one delay.
- Choosing the I/O thread by leader gives larger batches, but leaves a thread without connections to the other owners, so the first
  hedge would pay for a handshake. Every 64th read of an arc now opens them. The gain of either change was not measured.

## Measured

The scenario of `scripts/benchmark-node-faults`: five nodes and the generator on one machine, 5,000 pages/s with writes, 30 s, one run
each. Unrelated builds kept the load average at 58 to 73 on 22 cores, and that noise exceeds the effect of the faults.

| Fault | Page p50 | p99 | p99.9 | Maximum | Pages on over two nodes | Errors, wrong answers |
|---|---|---|---|---|---|---|
| None | 4.5 ms | 34.0 ms | 76 ms | 139 ms | 1.2% | 0, 0 |
| Each node paused for 2.5 s | 2.0 ms | 12.7 ms | 24 ms | 705 ms | 0.6% | 0, 0 |
| Two nodes killed and restarted | 3.6 ms | 28.0 ms | 57 ms | 183 ms | 2.0% | 0, 0 |

The five seconds in which a pause began had a p99 of 12 to 24 ms, and the other 25 had 7 to 20 ms. In three of the five, the slowest
page took 381 to 705 ms, about as long as the failover of writes. The likely cause is a root with an uncommitted write in a
follower's log: no owner can answer for it before the election.

## Later

The mean latency let one slow node set the delay. [Owner scoring](owner-scoring.md) replaced it with a percentile, and raised the budget to one hedge for 50 reads.
