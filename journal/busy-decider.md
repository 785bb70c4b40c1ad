# A busy decider

## The problem

All checkouts of a seller pass through the event loop of its decider. Once [pages paused no commit](pages-without-pauses.md), that loop was the limit: on twelve nodes it was 70% busy at 2,500 checkouts per second and 93% at 5,000,
while the next busiest was at 49%. On 240 nodes it would also make four system calls per checkout, since its steps go to random shoppers' leaders and share no frames.

One run each of `scripts/benchmark-checkout-mix` on 32 idle cores, with the p50 and the p99 in ms. Both precede the changes of the next section.

| Build | Checkouts/s | Shopper's page | Seller's page | Failed requests | Elections |
|---|---|---|---|---|---|
| 3dda55b7, with commit pauses | 2,500 | 1.1 / 5.1 | 10.4 / 216 | 1,208 | 126 |
| | 5,000 | 1.5 / 6.9 | 17.9 / 78 | 2,681 | 120 |
| 7ef8141d, without | 2,500 | 1.2 / 4.3 | 5.2 / 14.1 | 0 | 12 |
| | 5,000 | 1.5 / 5.4 | 7.1 / 23.3 | 0 | 91 |
| | 10,500 | 2.4 / 51 | 72 / failed | 108,941 | 153 |

## Where its time went

Shares of that loop, from async-profiler, with six nodes on six shared cores and 100 buyers. No method had over 4% by itself.

| Work | Share | Change |
|---|---|---|
| Four calls through the router, their answers and its timer | About 15% | A busy node calls the believed leader directly, and uses the router after a failure (`StepSender`). |
| Sending frames | 16% | It sends the steps of a phase to the stripe's leader, which calls the shopper's. That adds a hop to each of two phases. |
| Five timers per checkout, which kept its objects for seconds | 4.5%, and 2% for moving objects | `LazyTimeouts` |
| Validation | 3 to 6% | I/O threads do it. |
| Encoding a second of counter values at once | One stall of several ms per second | Sections of 256 values |
| Evaluating, logging and applying the decision | About 30% | |

That machine was too noisy to measure these apart: the loop took 245 µs per checkout before the first four, and 230 µs after.

| Not built | Reason |
|---|---|
| A faster codec | The four messages of a checkout take 3.5 µs in a microbenchmark, and about ten times that on the loop. The cost is cold caches, not instructions. |
| The snapshot of the primary on an I/O thread | It would have to decline while a commit is not yet applied, about a third of the time, so the p99 would stay. |
| Another node coordinates, and sends the decider only the votes | By the profile it would halve the decider's work, and it is the next step. But the decider would no longer know its running attempts, on which the aborts and the chains rest. It needs leases, and a new model. |

## The steps of a page overtake the writes

A second profile of the loop was as flat: codecs 23%, applying 12%, and system calls for sockets 10%. We found no contained change worth more than a few percent, and left the commit protocol alone.
But a page need not wait for that work. Its step was handled after the sockets, whose acknowledgements had raised the commit index, so its barrier then waited until the end of the iteration too.
The steps now have a queue of their own, which the loop also drains before it polls, when everything committed is applied.

Alternating runs of `scripts/benchmark-checkout-mix` at 5,000 checkouts per second, with only this change switched, and with temporary timers in the client and the loop. No request failed in a measurement. Times are in ms.

| Pair | Seller's page p50 / p99, without | With | p99 of the primary's step, without | With | CPUs waited for their host, in s of 115 |
|---|---|---|---|---|---|
| 1 | 6.7 / 40.7 | 5.4 / 26.0 | 29.3 | 7.6 | 16 and 26 |
| 2 | 6.0 / 28.2 | 5.1 / 13.4 | 16.6 | 8.3 | 5 and 1 |
| 3 | 5.2 / 19.5 | 4.7 / 15.8 | 10.1 | 5.6 | 1 and 2 |

Each pair improved, but the ranges overlap, and **two of three runs still miss 15 ms**. The step's figure covers only about the last 16 s. With the change, 12 of the 18 windows of 5 s had a p99 of 9 to 12 ms, and the others 16 to 55.
So what remains is occasional stalls, whose cause we have not found; one run with a window of 23 ms had a single election and no conflict. The busiest loop used 69 to 88% of a core, and an iteration took 0.7 to 1 ms of CPU time at the median and 3 to 7 ms at the p99.
One run with three times the heap and the JVM's default inlining limits gained nothing: 4.8 / 17.3, with refusals outside the measurement.

## Stalls and slow networks

- **Admission.** At a round trip of 15 ms, 10,500 checkouts per second are 1,400 in progress, and the limit was 1,024. Any one late timer lowered it. It is now 4,096 and falls only after four late timers in a row,
  and the backlog of a stall may wait for 800 ms.
- **A collapse at 250 ms.** On 16 separate nodes the goodput fell from 2,750 to about 1,000 per second, with the decider's loop half idle. A permit that expired after 250 ms lowered the limit, down to 256, and 256 in 250 ms are 1,024 per second.
  `scripts/simulate --noisy --checkout-mix 20000` reproduced it, with 1,092 per second and 8,319 failed calls. Only a transaction that takes over 600 ms now lowers the limit, and late timers do so at most every 100 ms.
  The same run then had 4,764 per second and no failed call, and neither had one at a round trip of 30 ms.
- **Queries.** Each intent older than 100 ms asked its decider, so a slow network or a backlog added two requests per checkout. An intent for which nothing waits now asks after 500 ms.
- **Elections.** We suspected `LeaderCheck`, wrongly: it replaced no leader in a run with 91 elections. The busy node called itself slow and handed over all its arcs, the hot one to a follower that had not compiled a decider's code.
  It now keeps that arc while its loop uses 65% of a core, which a starved or distant node does not. That includes plain writes: with 10,500 per second and a cold JVM, one arc had changed its leader every 2.5 s for a minute.

## Keyed writes

`scripts/benchmark-keyed-writes` has passed once: none of 7,722,750 writes failed, and all 540 repeated keys returned their version. It had six cores, beside other benchmarks on the same disk, and the CPUs waited 333 s for their host in 771 s.
The median was 3 to 6 ms. The p99 was 383 ms in the first minute, 893 ms in the seventh, and 5.5 to 22 ms in the others. We do not know the causes of those two.

An earlier run failed. With three nodes and the client on six cores, the first 5 minutes had no failure and a p99 under 9 ms. Then other processes took those cores, the leader called itself slow, and
9,650 of 7.7 million writes got `OVERLOADED`, all within one minute. The last 6 minutes, which include the first expiries of keys, had none. All 539 repeated keys returned their version.
The leadership kept changing every 2 s, since the loops used only 30% of a core and waited as long for one. An earlier run, which we stopped after 2 minutes, had 11,137 failures in its first 90 s.

## Carts of 20 sellers

| Cause | Change |
|---|---|
| Each part filled the cache with its stock, and each later write copied all 200 cached documents of that root. That was 13% of the loop and a third of the readers. | A part that creates a document needs a load anyway, and fills no cache. |
| A third of the carts restarted all 21 parts after waiting 20 ms for a lock that lasted ten times as long. | A wide transaction waits 10 ms per part. Restarts fell from 5,230 to 109. |
| Intents were queried, and 19,603 of the answers led to an abort step. | See above; 291 remained. |

Together they took three nodes on six shared cores from 337 to 517 checkouts per second, and the CPU time from 14.6 to 9.3 ms, in one run each. **PostgreSQL's rate is out of this protocol's reach.** A cart is 41 entries on three replicas and
21 loads from the store, and the profile is flat again. PostgreSQL writes one commit record on one machine.
