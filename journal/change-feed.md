# The change feed

## The problem

Nothing outside the cluster could follow its changes; polling 43 million roots takes two hours. A feed must have every committed change once and in order, through failovers, moves, splits and transactions.
The customer has 240 nodes and about 5,000 arcs, most of them idle in any one second. An archive will need the same changes, so `node.capture` knows nothing of feeds.

## The design

Every replica derives a hidden row from each change that it applies. Its key is the second, the root hash, the commit time, the version and the position, and a cursor is such a key.
An arc's resolved time is the minimum of its last entry's time and its write intents' times. A reader passes a second once every arc of its range has resolved it.

## Decisions

### Who merges the arcs

| Option | Result |
|---|---|
| The client | 240 connections for each consumer, and a token with prefixes sees only rounded arcs. Not built. |
| A cursor with a position for each arc | Needs no resolved time, but has 5,000 entries, changes with each split, and cannot order the partitions of one root. Not built. |
| **Any node, with one call per leader and round** | Chosen: `ChangeReader`. It costs one more hop. The node caches the reader under the cursor that it has returned, so a page usually comes from memory, and losing the cache costs one round. |

An arc's quota follows its rate, and a reply names the key and size of the first change that did not fit. So a round over 5,000 arcs fits 4 MiB, and one document of 4 MiB needs no larger quota for the others.

### Resolving idle arcs

A resolved second is a promise that binds every later leader, with any clock. The plan was an empty entry per arc and second.

| Option | Result |
|---|---|
| Trust the clocks within a bound | A slow clock after a failover loses changes silently. The planted bug `RESOLVE_WITHOUT_ENTRY` is this. |
| A logged lease of 60 s, within which the leader promises from memory | Safe, but each new leader must start at the end of the lease. Its commit times are then up to a minute ahead, which an archive cannot restore to. Not built. |
| A floor for each node, carried by its frames and confirmed by a probe | Safe only if each voter stores the floor before it answers, also a learner that later votes. That needs the same frames, and one sync per node instead of a shared one. Not built. |
| **Log the entry, but only when it lets a change through** | Chosen. Each reply has the second of the arc's newest change. While no arc has one, nothing needs resolving, and polls read only memory. Once a minute the cursor advances anyway, to stay within the retention. |

So a cluster with a change in every second does pay one entry for each idle arc and second. That is about 20 entries for each node, which share their frames and syncs, however many consumers there are.

### A clock that is ahead

The time of an arc never falls. If the others waited for their own clocks, the changes of one arc would be held back by the whole error, which a consumer cannot tell from a loss.
So after 1.25 s a leader skips to the newest second that any arc has. That spreads the error to all arcs, and an archive must say so. Since a second then takes 1.25 s, the clocks catch up.
Expiry uses `SteadyClock`, which follows a forward jump at twice the normal speed. A node that starts with a wrong clock can still expire rows early; consumers are told.

### The start

A feed begins at a whole second, chosen after every arc has logged its settings and finished its older intents, which lack previous documents. All arcs then resolve that second before `create` returns.
Any read of a feed that has not started does this, so an interrupted `create` needs no repair. The cursor `now` is the same step. Without it, a consumer that scans again would start at the oldest change, which expires during its scan.

### Smaller ones

- Only the arc that contains the position of a subtree delete records it. A restore must apply that row to every arc of the subtree.
- An arc that records changes logs whole documents instead of large patches. A replica skips the patch of a damaged document, and would have lacked that row for good.
- A gap is state of the arc, not a row. It concerns every shard and every child of a split, and a salvage can delete rows. It sorts after its second, or a replayed put could restore a lost document after the new scan.
- An override yields gaps also if it has lost nothing, because no arc can tell.
- A token with prefixes gets `FORBIDDEN` for a wider feed instead of a filtered one. The serving node tests that, since the connection's topology can still have an older feed with that name.
- Retention alone bounds the disk, but the rows could then fill it and keep writes out for a day. So a full disk halves them every 10 s, and compacts the deleted ones at once.

## What we got wrong

- A feed with a prefix asked only its own arcs for its start. Another arc then took the started feed for one whose settings it had lost, and reported a gap.
- The oldest cursor came from the slowest clock, and so could precede what another arc had expired. A consumer then got `CURSOR_EXPIRED` forever. Two of the first 500 seeds found it.
- A redirect by the controller repeated the whole start, and cost a second. We noticed only because a planted bug survived.
- One seed ran out of time for its moves at 4.5 KB/s, because the rows were many times its documents. Seeds with feeds have eight times the rate. A real move carries the rows too, and the planner does not count them.

## Measurements

`scripts/benchmark-feed` with three nodes and the client on four cores, on a machine with a load average above 80. It sent 1,500 writes/s of 400 bytes, a tenth of them transactions of two roots, in windows of 10 s.
The retention was 4 s, so the figures include the sweep, but not the compactions of a day of rows.

| | CPU of all nodes per write, µs | Lag p50, ms | Lag p99, ms |
|---|---|---|---|
| No feed | 682, 723, 615 | | |
| One feed and its consumer | 866, 827, 733 | 531 to 533 | 1,021 to 1,022 |
| With previous documents, one window | 987 | 543 | 1,032 |

A feed adds 14% to 27%. Previous documents added about 45% in all, because a blind put must then load its document. The lag is the wait for the end of the second.

| CPU per node, ms/s, one window each | No feed | A waiting consumer |
|---|---|---|
| 10 writes/s | 37.7 | 43.0 |
| Idle | 7.7 | 7.3 |

One run with twelve nodes on an idle machine of 32 cores, at 10,000 writes/s, had no failure in its measured windows:

| | No feed | Feed | With previous documents |
|---|---|---|---|
| CPU of all nodes per write, µs | 900, 835 | 1,043, 928 | 1,028 |
| Lag p99, ms | | 1,032, 1,028 | |
| CPU per node at 10 writes/s, ms/s | 27.7 | 34.8 | |
| CPU per idle node, ms/s | 9.7 | 9.1 | |

A run of the fault harness with 28 kinds of faults had 462,000 changes. The mirror equalled the export, and 310,000 changes matched acknowledged writes. It ended early, because the replacement of a dead node
missed its 120 s, with 1,141 arcs on four cores that also compiled. The moves used a fifth of their permitted rate. We did not separate the share of the feed, which logs an entry per arc and second.
A second run, with full disks, damage and requests of the maximum size, passed the checks of the feed on 184,000 changes, and missed the same limit with 1,066 arcs, at a load average above 100.

## Open

- The harness throttles moves by the size of the documents, without the change rows.
- The sweep deletes row by row. A range deletion per bucket would need the lowest expiry of all replicas in it.
- A cursor has no positions of arcs. After a start on old disks that no operator accepts and no client detects, a consumer keeps the lost changes.
- A leader that is deposed without knowing it can make a page empty for a few seconds although a change exists. No cursor passes that change.
- The lag metric exists only on nodes that have served the shard since their start, so a consumer that never started raises no alert.
