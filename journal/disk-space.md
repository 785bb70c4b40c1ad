# Full disks, and space after deletes

On commit 95c767b a filling disk stopped nodes, deletes then freed nothing, steady deletes took ten times the size of the data, and
nothing bounded how long deleted text stayed in the table files.

All figures are single runs on a virtual machine whose 32 cores had a load average of 25 to 200, so sizes mean more than times. The documents are
random Base64, which LZ4 cannot compress, written through the gateway by eight connections as fast as they were accepted.

## Causes

| Symptom | Cause |
|---|---|
| On 1,240 MiB, a node died with 640 MB of documents | A compaction of level 0 rewrites the whole level below it, and no option limits that. With sizes derived from memory, that level was the whole store: 525 MiB of tables became 1,004 MiB. A flush then failed, and every failed write was fatal. |
| `RocksDBException: Undefined` | After one compaction has failed for lack of space, RocksDB refuses later ones with `Status::CompactionTooLarge`, for which the Java binding has no code. Our manual compaction after the deletes got it, and treated it as fatal. Four flushes of 10 MB on a 60 MiB tmpfs and one `compactRange` reproduce it. |
| No space was freed after a restart | The peak size of each arc and the due ranges were only in memory. |
| 0.6 GB of data took 6.8 GB | Compactions have the lowest CPU priority, and RocksDB slows writes only at 20 files in level 0, of up to 256 MiB each. |

The last one took five attempts. We first suspected the log and the temporary copy of a compaction. They explain 1.8 to 2.5 GB, in four
workloads. The rest appears only when the node has no idle CPU:

| One 8g node pinned to one core, 0.6 GB, replacing its oldest root for 100 s | Tables every 15 s, MiB | Peak of the directory | Roots replaced |
|---|---|---|---|
| 95c767b | 1,059, 1,725, 2,396, 3,355, 4,371, 4,878 | 6,784 MiB | 1,632 |
| Now, at the same time | 1,161, 2,087, 1,188, 2,408, 2,042, 1,852 | 3,388 MiB | 1,728 |

Unpinned, the new code gains nothing: its peaks were 2,523 and 3,084 MiB against 2,367. The peak is twice the data, one more copy during a compaction, and the log.

## The design

1. **Sizes follow the disk.** A memtable and a log segment are at most 1/256 of it, a table file 1/1,024, a compaction 1/64. From 100 GiB nothing changes.
2. **The reserve is measured**: the memtables, level 0 and the level below it, and two more compactions. It never exceeds what the store holds by much, so an
   empty node on a nearly full disk still works.
3. **No write fails for lack of space.** It releases ballast or waits. Only an import cannot be continued, so its snapshot is declined.
4. **Garbage is measured, not remembered**: the raw bytes in the table properties, less the exact usage of the arcs.
5. **Erasure is a full compaction** with a stored time. We did not try RocksDB's `ttl` and `periodic_compaction_seconds`: they move a tombstone one level
   per period, and rewrite an unchanged store forever.

## What failed on the way

- **Smaller memtables alone** did not bound the compaction of level 0. The level below it grew to about a third of the disk, and the first refusal came at 532 and 587 MB of
  documents. Slowing the writer beyond 1/16 of the disk moved it to 946 MB.
- **Releasing all temporary space when a compaction is due.** A program that filled the disk at that moment took all of it. The compaction failed 210 times, and deleting half
  of the data freed nothing in 90 s. Now a busy store keeps only 32 MiB free.
- **A follower that returned to a backlog** wrote 36 MiB of log on a 128 MiB disk within a second, and then could neither flush nor compact. The leader's view of
  its disk is a heartbeat too old, so trimming the log there was not enough. The follower now drops large appends that are already committed.
- With `paranoid_checks` off, RocksDB repeats a failed compaction but, by its source, not a failed flush, and a writer stalled inside RocksDB blocks the request for another. So the writer
  stalls in Java.
- By reading: a full node refused every snapshot, so it could never learn of deletes that it had missed.

## Results

Each run fills the disk until it refuses writes for 5 s, kills and restarts all nodes, deletes every second root and kills them again at once. Then another program
takes every free byte under write load and again before a restart, and half of the remaining roots are deleted. No node exited, and every delete and sampled read succeeded.

| File system | Nodes | Documents when full, MB | Writes resume after the restart | And on the disk that the other program filled |
|---|---|---|---|---|
| 1,240 MiB tmpfs | 1 | 1,092 | 0.2 s | 2.5 s |
| 1,240 MiB ext4 each | 3 | 619 | 0.4 s | 18 s |
| 11 GiB tmpfs | 1 | 9,697 | 0.2 s | 18 s |
| One 11 GiB ext4 for all | 3 | 1,549 | 0.7 s | 30 s |

In both runs with three nodes compactions were far behind when the filling ended, so more would have fitted later. The runs with one node
preceded the rule that a full disk stays full for 2 s.

A program that takes every byte as soon as it is freed defeats any ballast. Reads and 108 deletes still succeeded, but freed nothing. A restarted node waited without
serving, and accepted writes 3.5 s after that program's file was deleted.

We believed that a program which fills the disk once could take only one step. But a busy store restored the free step every 5 ms, so that program got all the temporary space, and deletes then freed nothing.
`FullDiskIT` failed once in about 90 runs with that symptom. With the filling during writes, 10 of 12 runs were stuck. A release is now limited to what flushes and compactions have written,
and one step in 10 s, and the ballast holds one step more. Then 1 of 38 was stuck, and the test was removed for a while.

### A program that keeps filling during compactions

The test is back. It fills the disk in a loop until a writer gets `DISK_FULL`, and then deletes. We ran its steps on a machine with a load average of 45 to 90, and counted a run as stuck
if the deletes and 20 new roots took more than 30 or 40 s. Parity files and the allowance for compaction debt arrived in between, and leave less space on its 256 MiB. Each row includes those above it, except the last.

| Change | Finding behind it | Stuck |
|---|---|---|
| None, before the parity files | One run lost its ballast down to 6 MiB, and still recovered. | 0 of 10 |
| Releases for blocked writes are charged to the limiter. Flush requests wait for failed ones. | A blocked flush released 1 MiB per attempt without limit. After `ENOSPC` on the manifest, RocksDB fails each queued flush after 1 s and recovers only with an empty queue, so requests every 50 ms kept it down forever. `FullManifestTest` shows that. | 6 of 45 |
| Releases of 128 KiB; time refills 32 times more slowly on an exhausted disk | The filler took what a write left of each megabyte. | 5 of 27 |
| A flush that lacked space gets ballast, and runs without compactions | Failed compactions hold their output for 1 s and start again, so the flush never got a byte, and 30 to 45 MiB of log could not be dropped. | 4 of 31 |
| **While the disk is contended, compactions are aborted and no file is deleted** | The filler took the output of each failed compaction and the input of each finished one. That is the temporary space itself. | 0 of 28 |
| The same with `pauseBackgroundWork` instead of the abort | That call sometimes never returned, so files were never deleted again. | 8 of 36 |

Only the last step shows a gain at these sample sizes; the others remove causes that were each seen in the logs of a stuck run. We first tried to infer contention from
free space that vanished without the store having written it. The node's own log then looked like the other program, and kept the node throttled for good.

### An admitted write that was never answered

The test still failed, with `OUTCOME_UNKNOWN` after 60 s. A thread dump showed the chain. The flush lost every release to the filler, so the store's writer waited for a memtable.
The node's unwritten changes were at their limit, as is usual under a load that outruns the store, so it applied no entry. The last admitted write was committed but got no answer,
and the `DISK_FULL` for its retry proved nothing about the first attempt. The filler therefore never stopped, and drained the ballast.

| Option | Result |
|---|---|
| Hand the released space to the flush | Not built: RocksDB truncates a table file when it opens it, so any handover is a race. |
| More memtables while a flush lacks space | Not built: on a large disk they already take their share of the memory, and after a failed write of the manifest RocksDB refuses writes anyway. |
| **Twice the limit of unwritten changes while the disk is full** | It costs 1/32 of the heap, at a time when no write that adds data is admitted. A node also counts as full once it has lost a probe, because the debt of paused compactions is not spare. |

The steps of the test, 8 or 9 copies on 10 cores of a machine with a load average of 50 to 140, failed in 3 of 54 runs before and in 0 of 81 after, and in 0 of 124 with the backoff below. With 5 s of extra filling, 0 of 20 failed after.
The two parts were not measured separately. `FullOwnersTest` has the chain in the simulator.

**Open:** admitted writes beyond the doubled limit, which many writers or batches of several megabytes can reach, still wait until a flush succeeds.

### The log lost every throttled release

The test failed again with `OUTCOME_UNKNOWN`, in 1 of 5 runs on an overloaded machine. Its node log was not kept. In 36 more runs one stalled for 8 s, and its thread dump showed the log writer waiting
in `retryWhileFull` beside 27 MiB of ballast. Once the limiter granted less than a step, that method released the part and then slept for 50 ms, so the filler took all of it.
It now sleeps before the release and writes right after it. `DataDiskTest.throttledWriteIsRepeatedBetweenEachReleaseAndTheNextDelay` failed before.

### Recovery after a failed write of the manifest

`FullManifestTest` expects three flushes to fail on a full disk, and one succeeded in 12 of 29 runs under load. The store was right: it had released 1 to 2 MiB of ballast, and recovered.
With the ballast deleted, 1 of 36 runs still failed, presumably because the store deleted files. The test now also suspends all compactions and keeps hard links to the files, and failed in 0 of 100 runs.
Its assertions are unchanged, and without `awaitFailedFlushes` it times out in 3 of 3 runs, as the old one did.

Those runs showed that the flush after the deletion of the filler took up to 52 s, and over 30 s in 3 of 30 runs. We suspected requests that were queued but not yet running, which cost a second each.
A request after a failure now waits until no flush has run for 1 s. That flush then took at most 6 s in 60 runs.

### An ingestion that waited for its own flush

The first run of the fault harness with transactions on full disks (`--faults DISK_FILLED_BY_WRITES,DISK_FILLED_EXTERNALLY,KILL`) left one node without any write, for good, although its disk had space again.
Native stacks showed the cycle. A snapshot's table overlapped the memtable, so RocksDB flushed inside the ingestion, holding its write queue. That flush failed, and our request to repeat it waited for the queue.
Rows probably make this frequent, because those of all arcs interleave. `TableIngester` now forbids that flush, and requests it itself. `FullManifestTest.importWhoseFlushHasFailed…` hung with the same two stacks before.

The same run then passed: 2,109 transactions got `DISK_FULL`, 10,974 were applied, and all histories were strictly serializable. That is one run of five nodes at 1,500 calls per second on six shared cores.

Two versions of that test passed without the fix: RocksDB flushes only if a key of the memtable lies within the table's range, not if their ranges overlap.

## A load that outran its compactions

Loading 25 GB of JSON per node ended with `DISK_FULL` at 18 GB, although the tables settled at 8.5 GiB. There were two causes.

- A running compaction keeps every table that others replace meanwhile, and its own output counted twice, as used space and in the reserve. On 1,900 MiB of tmpfs the store
  was refused at 1,272 MiB of tables, with 287 MiB of such files. With that debt counted as spare, the same load ended with 133 MiB to spare. One run each.
- That swing is only 15% of a disk, and we could not reproduce the rest on a file system of the node's own. The real machines had 32 GB free on a volume of 252 GB. Memtables, compactions and the
  backlog at which the writer slows down were sized by the volume, so the top levels could reach 15 GB, and the ballast took 8. They now follow the node's own space.

### A backlog whose compaction did not fit

With each `fsync` delayed by up to 40 or 80 ms, the node on 128 MiB of `FullFollowerIT` stalled for good in 3 of 4 runs, and two cases of `FullDiskIT` failed. Compactions wrote about 2 MB/s, and the delay of the writer allows 8.
The whole backlog of level 0 counted as spare, so the node admitted writes and snapshots until that compaction no longer fitted. At 36 files RocksDB then stopped every write, also the deletions that would have made room.

A backlog now counts as spare only up to a quarter of the headroom, so such a node answers `DISK_FULL` until it has compacted. The same case then passed in 4 of 4 runs. A store that is already in that state still needs free space from outside.

## The planner

Each node reports a capacity: the logical size at which it would be full. Free space would be the wrong input, because it lags a move by a compaction, and a share of the
disk would condemn a node with little data on a large, shared disk. The capacity stays about the same when data moves or garbage accumulates, so fixed bands of 80, 85 and 90% need no memory of earlier plans.
