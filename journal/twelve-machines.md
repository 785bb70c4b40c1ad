# The page on twelve machines

On 0.2.0, 20 ms of delay on one of twelve nodes held shoppers' p99 at 48 ms. [Two-voter reads](one-round-trip-reads.md), [owner scores](owner-scoring.md),
[leadership transfers](slow-nodes.md) and [the client as coordinator](split-root-pages.md) were each measured in the simulator or on one machine. This is their sum on separate machines.

## Method

Three clusters at the same time, at commit 7602fed with the gateway of b12eb69. Each had twelve virtual machines of 4 cores in three zones, `--memory 8g`, TLS, and 7.3 million shoppers:
23 GB of JSON and 6.6 GB of files per node, loaded in 7 minutes. **The files fit the page cache**, so these runs say nothing about cold reads. Four more machines sent 9,000 pages/s from 100 clients.
The third cluster had random order ids. Traffic crosses user-space tunnels, and processors differ by up to a factor of two.

## Results

No request failed and no answer was wrong. Over the whole runs, shoppers' pages had a median of 3.0 to 3.3 ms, a p99 of 9.0, 8.1 and 8.0, and a p99.9 of 18 to 23.
The quorum floor had a p99 of 5.0, 3.4 and 3.6, and 1.7 to 1.9% of the pages touched a third owner. The split seller's median was 7.3, 7.7 and 6.8.

Milliseconds, for the three clusters. The floor is given where a window missed 15 ms.

| Phase | Shoppers' p99, worst 10 s | Floor | Split seller's p99 |
|---|---|---|---|
| First split | **18.1, 22**, 13.6 | 6.8, 4.2 | **62, 57**, 18 |
| No fault | 9.0, 9.3, 8.4 | | 13, 14, **88** † |
| 30 ms of delay on one node | 7.7, 9.9, 7.1 | | 14.5, 13.7, **97** † |
| One capped disk | 7.1, 8.4, 9.2 | | 15, 12, 12 |
| 5% loss on one node | 12.0, 9.1, 8.6 | | **177**, 23, 10 |
| One starved CPU | 9.4, 9.2, 7.5 | | 14, 15, 12 |
| One node freezes for 20 to 80 ms | 8.4, 7.5, 7.2 | | 15, 12, 12 |
| The slow node changes every few seconds | 16.6, 9.1, 7.5 | 12.3 | **98, 87**, 13 |
| Two slow nodes in different zones | 13.5, 7.8, 11.4 | | 20, 17, 11 |
| A pause | 11.0, 7.3, 6.8 | | |
| A kill and return | **16.1**, 7.8, 8.3 | 10.7 | |
| Loss of a zone | **71, 44, 18.6** | 5 to 6 | **913, 950, 32** |
| Its return | **28**, 13.8, 12.6 | | **115, 93**, 22 |
| Growth by one node | 8.9, 7.5, 9.5 | | 15, 15, **31** |

† The window in which the delay began.

Write p99 stayed at 12 to 19 ms through the slow-node faults, except for 36 ms in one run with two slow nodes. The new node received 17.5 to 18 GB of JSON in at most 130 s.

A slow node no longer shows in shoppers' pages. **What remains are the first seconds of a change.** The seller's page needs the leader of every written partition, so it waits for an election, or for a transfer.

## Higher rates

All three clusters ran each rate at once, which saturated the network between the machines. These figures mostly measure that.

| Load | Shoppers' p99, ms | Floor | |
|---|---|---|---|
| 45,000 pages/s | 169 | 67 | |
| 90,000 pages/s | | 424 | Requests failed |
| 54,000 pages/s, with 10,500 writes/s to the seller | | 122 | No failure; the seller's median page took 182 ms |

## Why a change is slow

A profile of the window of the split showed code that ran for the first time on the event loop: the derivation of codecs, class loading, the linking of lambdas and call sites, and a burst of compilation after deoptimizations.
We guessed that the deoptimizations cost most. Limits on uncommon traps and a lower priority for the compiler threads gained nothing: with them, the loss of a zone had a p99 of 22 to 29 ms.
[code-warm-up.md](code-warm-up.md) has the later attempts.

## After the changes for zones and split roots

Commit e425909 has [moments-of-change.md](moments-of-change.md) and [split-root-leaders.md](split-root-leaders.md). Its three runs, at the same time on three clusters, are in [superseded-performance.md](superseded-performance.md#slow-nodes-and-changes).
**They cannot show whether the targets hold**, because the hosts were far more contended than above: the floor had a p99 of 20 to 43 ms, and nearly every window missed with or without a fault.

A run before them had only the first of those changes, ten generator machines, and a floor of 10 ms. It missed 36 of 59 windows, and no request failed. Shoppers' p99 over the floor, in ms:

| Window | 7602fed, three runs | That run | e425909, three runs |
|---|---|---|---|
| The whole run | 9.0/5.0, 8.1/3.4, 8.0/3.6 | 18/10 | 35/21, 88/43, 35/20 |
| The worst of the first split | 18/6.8, 22/4.2, 14 | 13/6.5 | 34/18, 214/72, 58/40 |
| The first of a zone's loss | 71, 44, 19 over 5 to 6 | 20/12 | 27/20, **179/44**, 23/15 |
| The first of its return | 28, 14, 13 | 25/12 | 23/15, **195/29**, 36/18 |

In three of these four runs, those windows no longer stand out from the others, at up to about twice the floor. In the most contended cluster they still do, and we did not trace why.
The seller's p99 over the loss of a zone was 537 ms without the second change, and 150, 848 and 42 with it.

The pages' p99 was 1.6 to 2.4 times the floor in all seven runs. So a limit of the floor plus 5 ms can hold only while the floor is below about 7 ms.
