# Restoring an archive, and one seller

## Problem

A restore passed through one process, at about 50 MB/s in all, and knew only the whole cluster. Undoing a bad deploy for one seller restored 314,532 records to recover 474.
An archive has a base and the later changes, so a restore must also merge those. It must survive the death of a node or of its command, and never write after it has ended.

## How documents get into the cluster

| Option | Result |
|---|---|
| Load the base, then replay the changes as writes | Not built. The order of writes then matters, so no task can be repeated or overlap its replacement, and a prefix passes through states that never should be visible. |
| Each replica ingests table files | Not built. Only its stages were [timed](#the-roofline). It needs a log entry whose effect lies outside the log, empty arcs that neither split nor move, and a second path for change rows, expiry rows and indexes. |
| **Compute the final documents, and send ordinary writes** | Chosen. Any task can be repeated anywhere, into any topology, and feeds, expiry and indexes need nothing. |

`StateMerger` sorts the changes of a task by position, in temporary files beyond 16 MiB, and merges them with the base files, which are sorted already. A directory backup goes through the same
`RangeRestorer`. Its parts looked sorted, but the arcs of a part are copied by their ids: stripes follow each other, and so can the children of a split during the backup.

## Atomicity of a root

A seller with 10,000 orders is ten times the operations of a batch, but only 9 MB.

| Option | Result |
|---|---|
| Write only the differences, in one batch | Not atomic. A checkout between the comparison and the write keeps its order and loses its stock decrement. |
| The same with a condition on each version | Not built. A hot stock counter fails every attempt. |
| Stage the root and swap it, or lock it | Not built. Every read path would have to know the new state. |
| **One blind write: delete the subtree, put everything** | Chosen. It reads nothing, so it is serializable as any batch is, also on a split root. Only the limit of operations had to rise, to 32,768, for admin tokens. |

The price is that all documents of a changed root get a new version, and appear in feeds. Above 16 MiB only the differences are written, and the command names the root before its first write.
Refusing such roots was the alternative, but an operator would then have no way to restore the largest seller. The limit is that of a frame and of a log entry, so it cannot simply rise.
The verification finds such roots. It and `--dry-run` had used the limit of 1,000 operations, because they have no run, so a dry run reported every root above that as not atomic.

## Late writes and resumption

A node can be paused in a task, be replaced, and wake after the application has returned. A lease on the node does not exclude that, since the pause can follow its check. So the topology lists each run, every write names
it, and a leader refuses one that is not listed. The same record has the moment and the completed intervals, so the command needs no file of its own to resume.

An exact restore never skips intervals, because a user who repeats it a day later expects that day's writes to be undone too.

## Verification

The nodes read everything once before the first write. That doubles the reads, and costs a few percent of the time. It cannot exclude an object that the retention deletes later.

The check for an empty target above the root depth was one scan, which visits the arcs in turn. On saturated nodes with 558 arcs it exceeded three minutes, so it now has 16 segments.

## Unique indexes

A restore of a prefix aborted at its first `UNIQUE_VIOLATION`, even if its result had no duplicate. Of 300 profiles, 290 had new values and two had exchanged theirs; three runs left 209 unrestored.

| Option | Result |
|---|---|
| Repeat the refused roots | Not built. A cycle never ends, and a chain of n roots needs n passes. |
| First delete the documents that hold the values | Not built. The root is no longer atomic, and stays without the document if its value has a holder outside the prefix. |
| **Order the refused roots by their values** | Chosen. The tasks report them and continue. The command then writes each strongly connected component in one transaction, after those that hold its values. |

The limits are 10,000 refused roots with 128 MiB, and the 100 roots of a transaction for one cycle. With `--into` above the root depth nothing is compared, so the refused roots are only repeated.

## Speed

**The target of 50 MB/s per node is missed by a factor of 3.4 on 6 nodes, and of 8.6 on 12.**

### The roofline

Two cores at 50 MB/s have 40 ms of CPU time for each MB of JSON, with all three replicas. A prototype (aae1cb53) timed the stages on one thread of a contended machine, with marketplace documents:

| Stage | ms per MB |
|---|---|
| Read, check and decompress the archive, which happens twice | 1.4 |
| Validate the JSON | 4.8 |
| Compress each document with a dictionary | 8.7 |
| Write a table file and ingest it | 1.5 |

| Design | Least ms per MB | Limit, MB/s per node |
|---|---|---|
| Ordinary writes: one validation, and on each replica a compression, a flush and one compaction | 43, without the network, the log and the memtable | Below 47 |
| Each replica compresses and ingests tables | 33 | 60 |
| One node compresses, and each replica ingests | 16 | 125 |

So no tuning of ordinary writes reaches the target. The last design would, but each node has its own dictionary, so that it can [erase its text](dictionary-erasure.md). Neither ingestion was built: both change what a log entry means.

### Two designs

`scripts/benchmark-restore`, one run each, on a machine with 32 virtual cores and one disk that ran nothing else. Each node had two cores and ended with three replicas of each arc. The archives were local files without changes, and a root had about 12 KB.
The times include the start of the command, its verification, and the warm-up of new nodes.

| Design | Data; nodes | Time, s | MB/s per node | ms of CPU per MB | Wait for the host, CPU s |
|---|---|---|---|---|---|
| Ordinary writes, up to 128 in flight per task (35fce4a2) | 6.0 GB; 6 | 138 | 7.2 | 217 | 9.0 |
| **The same with 384 KiB in flight per task** (a1076243) | 6.0 GB; 6 | 67 | **14.8** | 125 | 1.0 |
| The same | 11.9 GB; 12 | 171 | **5.8** | 196 | 2.7 |
| One replica by writes, two more by snapshots, which ingest tables (`--initial-factor 1`) | 6.0 GB; 6 | 43 + 57 | 9.9 | 159 | 0.4 |

With half the data, the first row had 10.9 MB/s on 6 nodes and 6.9 on 12. It was not run with 11.9 GB, so the gain of the limit on 12 nodes is not known.

| CPU seconds of one node, with its start | 128 writes | 384 KiB | 384 KiB, 12 nodes | Snapshots |
|---|---|---|---|---|
| All threads | 235 | 134 | 209 | 174 |
| Store, mostly compression | Not recorded | 33 | 44 | Not recorded |
| Event loop | 33 | 20 | 37 | 22 |
| Compactions | 33 | 12 | 23 | 25 |
| Reading and sending snapshots | 22 | Below 3 each | Below 3 each | 25 |

**Fewer writes in flight.** We had expected the store to dominate. But in a profile of 12 s on contended cores the clients of the tasks took 18%, a third of it for polls of queued writes, and the garbage collector 17%.
With 24 writes per task they took 8% and 1%. The rest of that profile was the store with 32%, half of it compression, the event loop with 22%, and the training of a dictionary with 16%.
The limit is in bytes, so that small roots still have 128 writes in flight. The run without it also sent snapshots, probably to replicas that had fallen behind.

**Snapshots.** We had expected a gain, since a new node is filled at over 100 MB/s. But that node has three sources, and here every node sends and receives twice its share, and compresses it again.
Even the first step alone reached only 23 MB/s. The restore would also wait for any node that fails, so this design is not offered.

**Twelve nodes** were slower in all than six, and used 1.2 of their two cores. All logs share one disk, and 24 of the 32 virtual cores were assigned; we did not find out whether either is the cause.

### Beside pages

One seller with 10,000 orders was restored exactly from 10.3 GB in 3.3 s. The sampled versions of 2,000 other roots were unchanged.

| 3,000 pages/s on the 6 nodes | p50, ms | p99, ms |
|---|---|---|
| No restore | 0.7 | 4.6 |
| The seller's restore | 0.7 | 5.6 |
| A whole restore with `--overwrite` | 0.9 | 6.3 |

## Checks

`scripts/faults --restore` passed 200 s of kills, pauses and partitions on four nodes, with 8 restores of a prefix and 2 whole ones. Those restores were too short for a fault to hit a task. So a restore of 242 MB
into four nodes had a node killed, then its command, and then another node paused until after the end. All 286,665 documents were equal, and ten that were deleted before the paused node woke stayed deleted.

With the moment of each root shifted by up to a second, the harness reported 149 wrong documents and 4 partial transfers.

Its first run found a page that never completed, when the scan of a split root's primary was refused at once. That was not caused by restores, and is fixed.

With the limit of 384 KiB, a restore of 381 MB into four nodes had the same three interruptions. All 451,307 documents were equal by their checksum.

Two later runs of `scripts/faults --restore --nodes 4 --seed 44`, on four saturated cores, **both failed the check of progress**:

| Run | Result |
|---|---|
| All kinds of faults, 150 s | The mirror got no page of its feed for 120 s, of which about 60 had full disks; the start of a feed was fixed since (68df38b3). A restore then timed out in its check for an empty target. We stopped the run, so its other checks are missing. |
| `--rate 1000`, kills, pauses and partitions, 120 s | Four restores of a prefix and a whole one were exact, and every other checked promise held. The harness's export of a restored prefix, which passes all of at least 370 arcs, ended with `NO_READ_MEMORY` after over 120 s. The cause was not examined. |
