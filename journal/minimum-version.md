# One minimum version, and features instead of version numbers

## Problem

0.3.1 ran beside 0.2.0 and 0.3.0. That took 41 version checks, 17 constants for format versions 5 and 6, copies of retained ranges for a rollback,
a second kind of logged outcome, and a finalization inside `cluster recover`. Five known issues and parts of three more existed only before a finalization.
The data of every release must still open, also after a kill. The new write path also needed a way into the main branch before users may reach it.

## Features

`Feature` maps each name to a format version, so the topology still stores two integers, and 0.3.1 can read it.

| Option for unfinished features | Why not, or why |
|---|---|
| A system property that raises `Release.CURRENT` | One JVM runs simulator seeds with and without the feature. |
| The next format version, 8 | A build that announces 8 would be taken for the next release, whose 8 means something else. |
| A set of feature names in the topology | A second mechanism beside the two steps of a finalization, for tests only. |
| `enabled` above `required` | A node that learns of the finalization after a client would answer `INVALID_REQUEST` instead of `UNAVAILABLE`. |
| **Format version 1000, with protocol version 7** | Creation and finalization are the ordinary code with another argument. Two functions of `Release` convert between the numbers. |

## Clusters that are not a finalized 0.3.1

Without its checks, a node writes format 6 at once. An older release would fail on the new tags, or skip optional fields and apply an entry differently.
The protocol version cannot tell the cases apart, because an unfinalized 0.3.1 announces 6 too. The stored `required` version can.

| Option | Why not, or why |
|---|---|
| Refuse such a directory unless an option is given | The documented start command would no longer open old data, and the option proves nothing about the other nodes. |
| Start, and exclude older releases | Safe, but the first step of a mistaken rolling restart could not be undone, and would force an outage. |
| Finalize at 7 on each node | A node that returns on a very old disk during a pending upgrade would use features that a rollback cannot read. |
| **Ask the members first, then store `enabled` 6 and `required` 7** | A mistaken start exits with both ways forward. The stored pair is that of an interrupted finalization, so `finalize-upgrade` needs no new case. |

The question to the members is only a courtesy: one that it misses is refused as a peer. The criterion is `required`, not `enabled`, because a member of a finalized cluster
can have missed the last step. The flush of the new pair starts before the replicas load, but nothing waits for it; a kill within those milliseconds leaves a disk that the old release still opens.

**Wrong guess.** We took the joining node's own refusal to be enough. The test with real builds showed that `cluster add` adds the member before it starts the process.
The refused node stayed a member, and blocked the very finalization that its message asked for. The command now checks first.

## What stayed

Flags in log entries (`limitsFenceToExtent`, `abortsEarlier`, `inheritsOutcomes`), the outcomes in an old `SetFence`, arcs that do not log outcomes yet, and key expiry before the first tick.
They decide how a stored entry is applied, so old logs replay identically on all replicas. `ReadIntervals` keeps an unused required component.
A rollback copy that is still pending is now kept like any pending file, since a rollback may have made it the last copy.

The change deleted 1,009 lines of main source and added 327, including the new guard and reformatted lines.

## Checks with real builds

Each of the four releases was killed whole while 8 clients wrote conditional batches, half of them across partitions, and was started on this release (one run each, not automated).
All 362, 596, 738 and 352 acknowledged batches were whole, no refused one had an effect, and a scrub found equal replicas. `ReleasedDataIT` does the same on recorded directories.

## Failed requests in rolling restarts

One of three runs between 0.3.0 and 0.3.1 had 172 failed requests on an overloaded machine, without their codes. We repeated it from 0.3.1, with `--window-log`, which keeps the codes:
four nodes with 768 MiB, 4,000 shoppers and 1,000 pages/s, all on four cores of a shared machine. Each run upgraded every node, rolled it back, upgraded it again and finalized.

| Also on those cores | Client | Restarts under load | Failed | Page p99 in the worst 2 s |
|---|---|---|---|---|
| Integration tests, at first | 0.4.0 | 12 | 0 | 1,352 ms |
| A build and integration tests | 0.4.0 | 12 | 0 | 230 ms |
| A build and the simulator | 0.3.1 | 12 | 0 | 164 ms |
| 16 busy loops and the lint | 0.4.0 | 8 | 0 | 136 ms |

So the failure did not recur, and its cause is unknown. The worst window was at the first stop of the first run, while other clusters started on the same cores; we did not isolate its cause.
