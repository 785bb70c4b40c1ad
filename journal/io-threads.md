# Pages on I/O threads

One event loop ran a node's sockets, TLS, pages and Raft. In the production profile a node left the 15 ms budget at 5,000 pages/s while it used 1.4 of its 4 cores.
No task was long. The loop was 70% busy, got preempted, and then drained a backlog while every reply waited for the end of the iteration.

## What is published

A read from another thread needs three facts: the voter's term, a bound of the entries that affect the root, and the applied state. Options for the bound:

| Option | Why not |
|---|---|
| A table of the last index per hash bucket | A follower's last entry stays unapplied until the next append. With 256 buckets, 0.4% of follower reads would be rejected by a collision, which is too close to the p99. Not built. |
| A concurrent ring in the log | It needs a sequence lock for truncations, and a fixed size in thousands of idle replicas. Not built. |
| **An immutable copy of the last keys** | Chosen. It has 32 committed keys plus the uncommitted ones, is exact after a truncation, and costs one small array per append. |

The copy is made in two places: before any Raft message leaves, and before any entry is applied. The first plan was to publish when the log is handed to the disk.
That misses a follower that acknowledges a snapshot, and a term without entries. Everything that another node can count passes through `RaftHost.send`.

**Why one search after the scan is enough.** An entry that the scan could have seen in part was published before it was applied, so the search finds it. An entry that was committed before the read began was
acknowledged or sent by the reader or by the probed voter, and so is in the published keys of one of them. If the search finds nothing above the captured index, the root is as it was at the capture, and
[the argument for two voters](one-round-trip-reads.md#any-two-voters) applies unchanged. A split, a fence, a membership and a lock are entries that affect the root, so they need no further rule.
Only changes without an entry need a withdrawal: a discard, a snapshot and a repair. Repairs are covered by one listener on `ArcDamage`, because they touch only damaged or frozen replicas.

Unlogged outcomes are kept per root in a mutable map. The published state has only the index before the first of them, so a read of any root that was written since then goes to the loop.

The leader's own path answers beside an uncommitted write to the root. The published path declines, because it would have to validate against the commit index too. With the marketplace's writes, 98.1 to 99.3% of reads
were published in runs without overload. The top seller's pages are most of the rest.

Secondary intents belong in `AppliedState`, and their entries must carry the root's key. The cache returns `ScanResult`s over an immutable array, so a compressed form can replace `PackedRoot` behind `RootCache`.

## Who owns a socket

| Question | Decision |
|---|---|
| A fixed set of I/O threads? | No. A thread cost 6% at 3,000 pages/s per node, below, and the fleet's cost at 750 is mostly wake-ups. A node starts with none, and its loop runs the same session and the same reader. |
| Several logical loops on fewer threads? | Netty binds a loop to one thread. Connections move instead, by deregistering their channel. They move with requests in flight, because a busy connection is never idle. |
| Accept on an I/O thread? | Only the hello tells a peer from a client, and peers must be on the node's loop. So handshakes stay there, and clients leave afterwards. |
| A request queue per thread? | The limit of 2,048 reads and the round-robin would hold only per thread. The one queue stays on the node's loop. Hits and up to 32 misses per connection bypass it. Under overload the misses find no read memory and join it. |
| Netty's task queue between loops? | It runs tasks for up to a second without polling, so a flood of writes would delay heartbeats. Loops exchange inputs through a queue that is drained once per poll. |

Results on their way to an I/O thread count as unsent output. Without that, the loop would build large results for a client whose socket it can no longer see.

## Measurements

Three nodes of 1,536 MiB with TLS, 60,000 shoppers, 100 clients, about 12% misses served from the page cache. The virtual machine was shared, with a load average of 40 to 80, and the same configuration
gave 217 and 263 µs in two runs. So only figures from one process or from simultaneous runs are compared. CPU is in µs per page over all nodes, without the compiler and compactions.

### Threads and pacing, at 3,000 pages/s per node

One cluster switched its settings every 4 s, in three rounds. The collector is excluded too.

| I/O threads | Poll of the loop, ms | Poll of the thread | Sync | CPU | Median page, ms | Median write | Top seller's page |
|---|---|---|---|---|---|---|---|
| 0 | 1 | | 2.5 | 237, 212, 225 | 1.9 | 6.0 | 1.9 |
| 0 | 1 | | 4 | 235, 200, 205 | 1.6 | 6.2 | 1.7 |
| 0 | 2 | | 2.5 | 217, 181, 186 | 2.6 | 7.4 | 2.7 |
| **0** | **2** | | **4** | 213, 178, 196 | 2.7 | 8.4 | 2.8 |
| 1 | 1 | 1 | 2.5 | 245, 239, 233 | 1.6 | 6.5 | 2.6 |
| 1 | 2 | 1 | 4 | 230, 218, 224 | 1.5 | 8.6 | 3.1 |
| **1** | 2 | **2** | **4** | 205, 201, 194 | 2.4 | 9.8 | 4.3 |

By itself, the longer sync interval saves 5 µs on the log's thread, which is 2%. The longer poll saves 13%, and a thread costs 6%.
The interval now doubles between 3,000 and 6,000 frames per second on each loop, so a node at 750 pages/s keeps 1 ms. Pages that pass through both loops paid three delays, as the last column shows, so such a read
ends the delay of the other loop, at most every 2 ms. That last change was not measured by itself.

### Against 0.3.1

| Pages/s per node | 0.3.1 | With threads | Method |
|---|---|---|---|
| 750 | 452 µs | 462 µs, with no thread | Simultaneously on the same four cores, still compiling |
| 750 | 415 µs; median page 1.8 ms, write 5.4 | 466 µs; 1.5 and 5.4 ms | One after the other, on six cores |
| 6,000 | 1,860 pages/s answered | All answered, with 5 threads on three nodes; median 4.1 ms, p99 221 | The same. The generator sent 64 ms late at p99, and other load grew during the run of 0.3.1. |

Two further runs at 5,000 pages/s per node, with three nodes on six shared cores, used one thread each and had no error. They took 209 and 176 µs, with a p99 of 64 and 17 ms.
Of 32 seconds of the second that were also sampled by thread, 28 had a p99 of 5 to 11 ms and two had 15. In the other two, with 31 and 41 ms, the I/O thread had waited 62 and 112 ms for a core, against 5 to 30 otherwise.

Neither the capacity nor the tail can be judged from these runs. No run had a wrong answer.

### Options of the JVM

Simultaneous pairs on the same four cores, without I/O threads; the figure is the event loop's CPU. None is adopted.

| Option | Without, with | |
|---|---|---|
| `-XX:+UseTransparentHugePages` | 228, 213; 182, 176 | Only the code cache gets them, since ZGC needs huge pages for shared memory, which are off by default. The gain is near the noise, and the JVM warns at each start. |
| Default inlining | 157, 146 | The compiler still took 70 µs per page after 65 s, against 19. [Its recompilations](node-overload.md) were the reason for the limits. |
| Generational Shenandoah with huge pages | 238, 215 | Its own threads took more than that: 347 in total against 341. |

### What remains

The profile at 3,000 pages/s is flat. Shares of the process without the compiler: sending 11%, receiving and polling 4%, parking 5%, TLS with its handler 13%, codecs 11%, finding and scanning the root 5%, reader threads 7%,
the log 8% and store writes 4%. No Java method has 2% by itself. At 7,000 pages/s, RocksDB's seek, decompression and compression have 5% each. The next gains are fewer bytes and fewer messages, not a hot spot.

## Tests

The simulator runs capture, scan and validation as separate events, and also inside tasks of the loop: after each publication, and between the overlay and the cache in a change.
The first script for an entry that is applied before its publication did not catch that bug, because the follower's reply to the commit notice published the log first. It now needs a hung log and a commit that arrives with the next entry.

Seeded runs found three of the planted bugs within 18 seeds: the late bound, the missing validation and the stale fill.

In jcstress, 0.2 to 3% of the racing reads were declined and none was wrong. With the cache changed before the overlay, 11 of 224,000 runs left a stale fill. Without the generation, 8 of 298,000 reported a discarded document as absent.

The fault harness never reaches the load that starts a thread, so it makes every node change its thread count every 300 ms.
