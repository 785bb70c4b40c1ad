# Heavy users

## Problem

One user with large replies, long scans, large writes or patches of a large document delayed or failed the pages of all other roots. The memory budgets kept
a node alive, but nothing bounded a request's share of time. The target is no failed page and a p99 within 15 ms beside each such user.

## Method

`bench heavy-users --seconds 10 --warmup 20`: three nodes of 2 GiB without TLS, the gateway and the benchmark on five cores of a shared machine. Each row is 12 s of 1,000 pages/s, of which the
last 2 s are without the heavy user. For 0.2.0 (61098cc), the benchmark's classes ran with that build's client. The table is one run per version, in a cgroup with a high CPU weight; without
that weight, other programs took half of those cores, and the p99 of the same build was 10 to 40 ms.

| Heavy user | Page p99 in ms, Java: 0.2.0 | Now | HTTP: 0.2.0 | Now | Its own calls/s, Java: 0.2.0 | Now |
|---|---|---|---|---|---|---|
| None | 3.2 | 3.9 | 3.5 | 4.1 | | |
| Seller scans, as the first heavy user | 24 | **19** | 110 | 12 | 270 | 37 |
| The same again | 13 | 4.5 | 40 | 6.4 | 269 | 35 |
| 12 MiB replies | 87 | 10 | 82 | 10 | 29 | 5.8, and a quarter time out |
| 4 MiB puts, charged once | 383 | **17** | 251 | **16** | 27 | 5.7 |
| The same charged twice, as the first heavy user (a later run) | | **32** | | **22** | | 2.9, and a tenth are refused |
| The same again | | 7.3 | | 12 | | 2.9 |
| 200 patchers | 21, and 20 failed | 11 | 24, and 20 failed | 13 | 43 | 15, and most are refused |
| Deep scans | 121 | 5.8 | 75 | 5.8 | All time out | 2.0 |
| Stalled HTTP clients | | | 19 | 8.1 | | |

No page failed in these runs of the new version. Stalled HTTP clients caused no 429 on 0.2.0 either.

## Causes and changes

The changes were not measured one at a time, except where a figure says so. Those figures are single runs without the CPU weight.

| Cause | Change |
|---|---|
| A page waited behind 12 MiB in its socket and on the client's thread, and slow answers to large reads spoiled the scores of healthy nodes. | A second set of loops and connections. The hello names the class of a connection, so no request changed, and an old node ignores it. |
| A closed loop of large requests takes all the CPU that it is given. | Fixed byte rates while the node serves pages. |
| A deep scan made one seek per child, on a reader thread, for as long as it took. Its hedges did the same on the other owners. | It steps over subtrees of up to 8 documents, and runs in slices on the snapshot thread until the client's timeout. |
| 200 patches of 25 ms each stood in one log, ahead of every write of that arc. Pages of roots with such a write waited for them. | The leader already read a patch's documents, so it knows their size. Such patches wait before the log. |
| A waiting write polls the other owners with copies of itself, every 100 ms. | The delay grows with its size. Java pages beside 4 MiB puts went from 36 to 15 ms, in a build that also had cheaper storage. |
| The gateway copied a whole reply into one direct buffer on its event loop, and used G1. | Slices of 256 KiB, and ZGC. Together, from 156 to 15 ms beside 12 MiB replies. |

## What failed

- Patches first waited on the connection for small requests. 58 of 2,400 shoppers' writes were refused, by the client's queue estimate or for the backlog of the next item. Now they move to the other connection too.
- When the pages stopped, the pacer released all waiting patches into the log. Their number in progress is now limited at all times.
- A wait of 5 s turned refusals into `OUTCOME_UNKNOWN`, for 120 of 200 patchers: after a third of its timeout, a client sends a duplicate. The wait is 3 s.
- Halving the read rate from 96 to 48 MiB/s gained little (15 and 13 ms through HTTP). The tail follows the length of each stall more than their number.
- Writes that timed out after a restart were first blamed on the disk and on a lost wake-up. The cause was in the store: lookups that did not fill the block cache read
  a table's whole filter and index each time, 44 GB in a minute from a store of 100 MB.

## Not chosen

- An empty result with a cursor would end a deep scan at once, but a cursor promises more documents, and a read is one snapshot.
- One write in progress per node, instead of a byte rate, would limit writes of 100 KB to one per commit.

## The first heavy user

Three nodes, the gateway and the client on six cores, with 4 MiB puts by HTTP as the first heavy user, and seller scans next. Most slow pages fell into the first 0.6 s of each, when the cores were nearly all busy.
By a profile of that time, the gateway's two C2 threads took 340 to 460 ms and the nodes' 160 to 430. For the puts, validating eight documents took 210 ms in the gateway and about 190 in the nodes.
The gateway's loops also stopped for 11 to 15 ms at a time, in the page faults of the arrays that they doubled for each upload.

| Page p99 in ms, for each run | 4 MiB puts | Seller scans |
|---|---|---|
| 51dbc58 | 29, 45, 38 | 25, 24, 28 |
| [Less inlining](node-overload.md#recompilation) in the nodes, alternating with the first row | 33, 19, 31 | 21, 19, 16 |
| **Also in the gateway, with one C2 thread, uploads in blocks of 64 KiB, and one socket read per iteration** | 20, 85 † | 8, 64 † |
| Row 3 with C2 at nice 10 | 15, 28 | 12, 26 |
| Row 3 with one worker in the gateway instead of three | 26, 27, 15 | |
| Row 3 with both | 17, 28, 159 † | |

† The median was 11 to 20 ms. In the last of these runs, the only one that recorded it, the host took about 45% of the cores' time.

The changes of row 3 were not timed separately. In a second profile, the gateway's C2 took 36 ms of the first 400, and its loops had no run of 7 ms. The last three rows are within the noise, and were not kept.

Four runs of the whole benchmark on 2a5c115, with new processes for each. No page failed. In parentheses is the steal time: the percentage of the cores' time that the host took during that row.

| Page p99 in ms beside | Java | HTTP |
|---|---|---|
| Nobody | 1.3 (0), 6 (18), 5.9 (7), 10.5 (21) | **26.1** (31), 11.6 (28), **18.3** (20), 5.4 (6) |
| Deep scans | 6 (0), 12 (12), 9.7 (6), 13.7 (11) | **24.6** (17), **23** (14), **23.8** (12), 11.6 (0) |
| Seller scans | 11.8 (1), 12.8 (16), 12.1 (0), **20.4** (9) | **26.6** (23), **25.5** (14), **34** (6), 11.7 (0) |
| Replies of 12 MiB | 9.9 (3), 10.9 (8), 7.6 (2), 8.7 (0) | 12.6 (10), 14 (8), 14.3 (4), 9.4 (0) |
| Puts of 4 MiB | **19.6** (25), 9.7 (7), **36.9** (26), 7.5 (1) | 14.3 (18), 12.8 (4), **39.2** (29), **22.1** (24) |
| 200 patchers | **24.6** (8), 15 (8), **108.5** (21), 14 (2) | **18.3** (8), 12.3 (3), **82.4** (19), **42.5** (18) |
| Stalled HTTP clients |  | 10.9 (22), 10.9 (1), **32** (35), **69.1** (49) |

All 15 rows with a heavy user and less than 5% of steal time are within 15 ms. Of the other 29, 18 are not, and neither are two rows without a heavy user.
An earlier run, of 51dbc58 with less inlining in the nodes and the gateway, had every row within 14.4 ms.

## Open

- Puts of 4 MiB as the first heavy user still give a p99 of 15 to 28 ms. Eight arrive at once, all are validated twice before the pacer holds them, and each of three leaders starts one at once.
  A rate that starts low, and that also covers validation, was not built.
- The heavy user pays more than it must on a large machine, because the rates are constants. Merging the waiting patches of one document would serve all 200 patchers.
- Hedged copies of a long scan run on the other owners until the call ends, when the client [cancels them](abandoned-reads-keep-running.md).
- A client of 0.2.0 has one connection, so its own pages still wait behind its large replies.
- Backups use the second connection, but no byte rate.
- `scripts/faults overload` still fails, and none of these changes addresses it. One run, with the nodes on two cores and the clients on three, had a peak of 70,276 calls/s and kept 57% of it at five times that rate.
  Page p99 was 21 ms before the overload and 40 ms after it. Beside the flooding clients it was 975 ms, and 577 calls/s were refused, where [0.2.0 refused none](node-overload.md) in other runs.
  See the [later runs](node-overload.md#recompilation).
