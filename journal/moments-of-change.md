# A zone's loss, its return and a first split

## Problem

On [twelve machines](twelve-machines.md), slow nodes no longer showed in shoppers' pages, but the first second of these three changes did. [Code warm-up](code-warm-up.md) had blamed code that
runs for the first time, and none of its remedies helped. That was one cause of several.

## Method

Twelve nodes of 4 cores with TLS, 23 GB of JSON each and 9,000 pages/s from 100 clients. Each run had new processes on a copy of the loaded data. The seller split after about 40 s, and a zone was cut off for 20 s after 85 s.
**The hosts were contended**: the quorum floor was 6 to 14 ms, and single machines lost up to half of their CPU time. Each row below is one run. Three temporary probes found the causes:

- The running and waiting time of every thread, from `schedstat`, every 100 ms.
- In the client, the attempts and answers of each read that took over 15 ms.
- In the node, the duration, CPU time and stack samples of each loop iteration that took over 8 ms.

## Causes

| Finding | Change |
|---|---|
| The load generators' 25 I/O threads shared 4 cores with the network tunnels, and waited up to nine times as long as they ran. | More cores for the generators. This was the measurement's fault. |
| At the return, the slow answers came from the nodes that had stayed, not from those that returned. Each leader sent all missed entries at once, in frames above 1 MiB, and iterations took up to 88 ms. | Leaders pace the catch-up. |
| Clients sent reads and probes to a returned node at its first answer. It was behind and demoted, so the read took two more round trips. | After an absence of 3 s, its scores start at 0.5. |
| At the loss, each waiting write polled the survivors every 8 ms. Polls are shared only within one client, so 100 clients doubled the CPU time of the nodes' loops and of their own. | Up to 40 ms, the backoff is a quarter of the call's age, not 1/32: about 20 polls in 500 ms instead of 56. |
| Each refusal of such a poll compared whole arc descriptors in a set, which was 7% of the loop's samples. | It compares ids and revisions. |
| A split connects nodes of one zone for the first time. Their certificate checks ran in the interpreter, for 15 ms per node on the loop. | Netty delegates them to another thread. |
| At all three, up to 90 deoptimizations per second kept the optimizing compiler at 0.4 to 0.8 cores. | `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, which compile unused branches too. |

## Results

Shoppers' p99 in the worst second, in ms. Ordinary seconds had 12 to 25.

| Build | Split | Loss | Return |
|---|---|---|---|
| Before, with ten generator machines | 52; 42 | 19; 61 | 85; 74 |
| Paced catch-up, scores after an absence, certificate checks | 35 | 60 | 26 |
| Also the trap limits | 34 | 37 | 25 |

The backoff and the cheaper refusal came last, and were measured only together with the rest, in [twelve-machines.md](twelve-machines.md).

The trap limits had [seemed useless](code-warm-up.md#options) on an overloaded machine. Given to every fourth node of one run, they left the compiler at 4 and 9% of a core during the return, against 15 to 64% on the nodes with the default limits.
We measured their cost on 22 machines, each with three nodes, TLS and 6,000 pages/s in memory, three alternating runs with and without. The median ratio of CPU time per page was 1.006, and the range 0.86 to 1.09.
**We removed them again**, because that load hid their cost. In memory at 40,000 pages/s, with three nodes on six cores of an idle machine, 20,000 shoppers, and three runs of 15 s after 40 s of warm-up:

| Build | Pages per CPU-second | Page p99, ms |
|---|---|---|
| 39bddf5 | 13,868; 14,555; 14,474 | 16.8; 20.4; 30.2 |
| **With the default trap limits** | 14,336; 16,043; 16,713 | 11.5; 12.9; 13.4 |
| Also with the default inlining | 15,064; 17,447; 18,500 | 21.1; 9.7; 8.6 |
| 0.2.0, the second of three copies | 14,505; 14,380; 15,398 | 7.2; 9.9; 5.5 |

## What failed

| Attempt | Result |
|---|---|
| Only the first compiler, which never deoptimizes | Those nodes had the most long iterations at the return: 22 each, against 2 to 11. |
| `SCHED_IDLE` for the compiler and for compactions | No difference: during the split the loop waited for a core 17 to 28% of the time, against 12 to 28% on the other nodes. |
| A scheduler slice of 100 µs, or a nice value of -10, for the loop | No difference that the noise let us see. |
| `SCHED_FIFO` for the loop | It ended the waits for a core. Not kept, because it needs a privilege and can starve the machine. |
| A quarter of the age up to 200 ms | In seed 82445, with two of three disks capped, a write across partitions spent 0.8 s in four such waits and reached its timeout of 5 s. The limit of 40 ms did not save it: each retry also went to the end of the queue of transactions. Ordering that queue by the start of the call took the longest write to 2.8 s. |
| Start pacing when a probe of the follower ends | It never started: nothing is sent to an unreachable follower, so its log still matches. |
| Count as paced while bytes are withheld | Releasing the last bytes started the pacing again, for good. `CatchUpTest` found both. |
| Pace whenever the other voters are reachable and have been sent everything | If the disk of one of them hung, commits waited for the paced follower's whole backlog. Pacing now ends when an entry has waited 100 ms for its commit. `CatchUpTest` has the script. |
| The longer backoff for every wake-up of a call | The first poll beside a responsive leader came after about 124 ms instead of 104, and `WriteOutcomeTest` failed. It is now at most 8 ms late. |

## Pacing delayed the return of a demoted voter

A node was paused for 15 s and demoted. One second after its return a second owner was cut off, and their shared arcs failed, although two owners ran. A demoted voter was admitted only once it had caught up, at 4 MiB/s per leader.
Pacing ends when the quorum needs a follower, but that admission needs the lost owner's vote.

A leader now admits a demoted voter as soon as the pacing delays it. It then equals a voter that returns within 10 s, and counts as live only once it has caught up. Ending the pacing instead would have restored the bursts above.
On three nodes with 1,000 pages/s and 3,000 writes/s during the pause, 49 of 60 arcs lost their majority before the change, and no call failed after it, in one run each. `CatchUpTest` has the script.

## Open

- The partitions of a split move at the same moment, so nearly all of twelve nodes flush and compact together, and a hedge finds no idle owner.
- A generator whose host withholds its CPU raises the pages' p99 about twice as much as the floor's, because a page needs more wake-ups than an echo.
