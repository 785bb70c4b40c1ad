# Writing an archive

## The problem

A backup was always full and passed through one process: 6 TB took six hours, and everything since it was lost. The customer has 240 nodes and about 5,000 arcs.
The archive must be at most 15 s behind, restore one root without reading the rest, and never claim a moment that it cannot restore.

## Decisions

### Who writes the changes

| Option | Result |
|---|---|
| Each leader uploads the rows of its arcs | No network hop, but 240 objects every 5 s at any rate, which is 4 million a day. A root's changes are in other files after each failover, and those of a split root need a merge. Not built. |
| **A coordinator divides the root hashes, by the last rate** | Chosen. A task is a `ChangeReader` over some seconds, so failovers and splits are the feed's solved problem. A low rate yields one object per round. It costs one hop for each change. |

Within a file the changes are sorted by root hash, in blocks of 256 KiB with an index. One root then costs at most two small reads of each round since its base.

### A base without long snapshots

The plan was one snapshot per arc. That holds overwritten documents on disk for the whole upload, and a crash, a move or a split repeats the arc.
But a restore replays whole documents from the start of the base anyway. So each position may come from any moment between the first and the last second of the base, and each file takes a new snapshot.
What remains is a list of extents. Any owner can serve one, since its applied state is committed; it must only have resolved the first second. That balances the nodes, and needs no leader.
The price is that the first restorable moment is the end of the base, which one snapshot per arc has too.

### Where the state is

| Option | Result |
|---|---|
| Progress in the topology | An epoch every 5 s for every node and client. It can also disagree with the destination. Not built. |
| **Only in the newest manifest** | Chosen. A manifest is created only if its sequence is free (`If-None-Match`, or a hard link), so two coordinators form one history. |

Deletion needs no fence either. Names sort by base id and by second, both only rise, and so any published manifest yields a safe subset. The cleaner uses one that is up to an hour old, so that a restore can finish.
Each task reads the header first. Otherwise a node whose mount is missing would write to its local disk, and the manifest would name those files.

### Gaps

A salvage can delete change rows of seconds before the gap that it reports. An archive with a backlog would upload those seconds as complete, and meet the gap later.
So each arc reports its newest gap, the coordinator asks again after every upload, and any gap since the start of the span ends it. That gives up a backlog that may have been whole.

### Clocks

If one clock is ahead, the archive can wait for the others, and lack the changes of that arc for the whole error. We chose to follow it, as a feed does: no change waits, but the moments of that period are wrong.
Otherwise the end of a round and the retention follow the median clock of the leaders.

### Secrets

A joining node fetches the topology through a client connection with the root token, so hiding the secrets from all clients would leave that node without them.
Encrypting them with the root token would need a step in every rotation, with its races. So a node asks for them with a flag, which only the root token may use.

The S3 client has an explicit region, credentials and defaults mode, and an empty profile. It therefore never asks an instance metadata service, and supports no instance role.

### An idle cluster

Only a logged entry resolves a second. Without one, `--as-of` a minute ago would be refused on an idle cluster, and its lag could not be told from a failure. So each round logs an entry in every idle arc, and the nodes never become idle.

### Index definitions

The topology has no times, so each window recorded the present definitions. After an outage that dated them at the first window of the backlog, which can be hours early.

| Option | Result |
|---|---|
| A history with times in the topology | Exact through any restart, but every client fetches it. Not built. |
| The coordinator notes them in each round | A failover during the outage loses the notes. Not built. |
| **Every node notes when it saw each change** | Chosen. It is as exact as the clock of the coordinator. One that has restarted dates the earlier changes at its start, so it creates no index before its time. |

## What we got wrong

- `start` after `stop` took the default retention, and would have deleted three weeks of an archive with 30 days. The manifest now has the retention.
- A command with an endpoint and without credentials made the nodes send their own key id and session token there. They now use those only with the endpoint of their own environment.
- The first three runs of the fault harness failed outside the archive. A page at a snapshot never completed if its primary was refused before the other scans had started. And a node stopped if a replica was removed during the scan of a page that met an intent.

## Checks

The writer runs on blocking threads, outside the simulator. `ManifestWriterTest` runs it on a model. `scripts/simulate --archive` checks what it relies on: 300 seeds passed, with 7,048 snapshots of random replicas and 1,695 ranges of seconds.

`scripts/faults --archive` writes a base every 20 s, and compares random moments with the feed and the export. The runs had four or five nodes on eight busy cores.

| Faults | Bases | Moments | Result |
|---|---|---|---|
| Kills, freezes, partitions, drains, the replacement of a dead node | 19 | 121 | Every promise held. |
| Requests of the maximum size, pauses, a power cut, old and empty disks, damage, a removed and an added node | 27 | 214 | The archive was exact and had no gap. The run failed, because the added node stopped twice when RocksDB refused to ingest a snapshot with `TryAgain`. Such a file is now copied into the memtable. |
| An added node, damaged tables, full disks; with `--restore` | 12 | 71 | Every promise held. |

## Measurements

All nodes shared one machine of 32 cores, and wrote encrypted archives to its disk. S3 was tested only for correctness, with MinIO.

`scripts/benchmark-feed --archive yes`: twelve nodes, 10,000 writes/s of 400 bytes, alternating windows of 10 s that include the sweep.

| | Neither | A feed with its consumer, and an archive |
|---|---|---|
| CPU of all nodes per write, µs | 816, 940 | 978, 979 |
| Lag of the feed, p99, ms | | 1,034, 1,041 |
| Highest lag of the archive, ms | | 5,095, 5,138 |
| CPU per idle node, ms/s, one window | 5.9 | 22.3, with only the archive |

`scripts/benchmark-archive-base`: marketplace data, 400 MB of JSON and two cores for each node, three bases in a row. The data compresses 3.7 times, and was in the page cache.

| Nodes | MB of JSON per second and node | MB per CPU second, in the last base |
|---|---|---|
| 3 | 118, 136, 144 | 76 |
| 9 | 76, 131, 135 | 81 |

So a base is bound by its two cores, and misses the goal of 200 MB/s. We did not profile it.

Beside 9,000 pages/s on those nine nodes, on a disturbed host, one window each had a page p99 of 5.7 ms without an archive, 8.0 ms with its changes, and 36 ms during bases that were paced at 64 MiB/s.
That pace takes most of one core, so it is now 16 MiB/s, which writes the customer's 25 GB per node in 25 minutes.
At that pace, with 300,000 shoppers on a quieter host, one window each had 4.3 ms without an archive, 5.0 with its changes, and 6.3 during bases.

## Open

- The index of a base is one object, and the coordinator holds it in memory: an estimated 50 MB for 6 TB, rewritten every 20 s. The limit is 256 MiB.
- Nothing verifies stored objects before a restore, other than `restore --verify-only`.
- The change rows stay for `--max-lag`, although they are archived within seconds.
- A start of all owners of an arc on old disks that nobody detects does not end the span.
- A coordinator deletes nothing in its first hour, so a controller that changes its leader more often keeps old objects.
