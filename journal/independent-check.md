# An independent check of the promises

After 0.1.0, reads and writes gained several shortcuts: tentative reads, seals, patches resolved on the leader, a narrower read barrier,
overlays of unwritten batches and trimmed results. This is a review of that code, and a fault test that shares no code with the fault
harness or its history checker. The driver was not kept.

## Review

**A rolling upgrade crashed the old nodes.** New log commands had been added under protocol version 1. With two of three nodes upgraded,
reads of a root with an empty piece ended the third with `unknown tag of Command`. No data was lost.

| Option | Result |
|---|---|
| Use new commands only once every member is upgraded | Not built. It needs a replicated cluster version, since an arc can move to an old node at any time. |
| Refuse peers of another version | Chosen. The upgrade needs a stop of all nodes. Old clients still work, since they get only responses that they know. |

The data directory has a new version too, so that 0.1.0 refuses it before it meets such a command.

0.1.0 then wrote 40,003 documents, with a root in ranges and one in stripes, and was killed while its table files held 11 KB per node. The
new code exported the same documents, to old and new clients, continued an old cursor, and restored an old backup with the same contents.

**Gaps in the tests.**

- None of 200 seeds sent a `ReadSinglePiece`: a first page has two scans, and the long scans never had a cursor. Now 83 of 400 do.
- With seals dropped in a split, the scenario for that case still passed, because its coordinator learned of the split first.
- The resolver, the leader's barrier and the overlay had no planted bug.
- The deletion of a replica by a stale topology ([seed 75714](simulator-bugs.md)) needs no restart: delayed epochs suffice. The fix covers that,
  and a scenario now shows it. Learners, split pieces and snapshots were read for the same defect, and none was found.

No counterexample was found for any of the shortcuts. Each change of the simulator's workload changes what a seed does, so a seed that once
failed is a weak regression test; a scenario with a planted bug lasts.

## Method

Five nodes, a gateway and the driver shared five cores of one machine. All node traffic passed through proxies, which made the partitions and
added 0, 1.5 or 3 ms each way. A quarter of the calls used HTTP, and a quarter had a timeout of 400 ms.

| Roots | Load | Order of the writes |
|---|---|---|
| 8 unsplit | 16 writers: puts, patches, conditions, batches, deletes | By version. A write has an idempotency key, or stores a marker that shows whether and when it was applied. |
| 4 in ranges or stripes | One writer each, which empties and refills pieces; 8 readers of pages and cursors | By the writer. Unknown outcomes are repeated with their key. |
| New ones | A write, then an uncached read at once | By the writer |

The checker replays the writes on a model. Each read, failed condition and backup must equal one state of the model, in an order that agrees
with real time.

A round is one of: SIGKILL of one, two or all nodes or of the gateway; SIGTERM; pauses, also of an idle cluster; isolation, one-way and
two-against-three partitions; dropped replies; an empty or old disk with a partition; an interrupted join and removal; a drain with a kill,
a pause and an isolation; a kill during bulk puts; or only a backup.

## Results

| Commit | Memory per node | Rounds | Recorded calls | Acknowledged bulk puts | Violations |
|---|---|---|---|---|---|
| 5229320 | 512 MiB | 17 | 453,672 | 250,000 | 0 |
| a2739df | 512 MiB | 51 | 1,540,099 | 750,000 | 0 |
| a2739df | 256 MiB | 3 | 153,783 | 798,850 | 0 |
| 36b60f8 | 256 MiB | 9 | 331,001 | 800,000 | 0 |
| 7bed10a | 512 MiB | 11 | 307,870 | 0 | 0 |

The nodes counted 1.17 million tentative reads, 283,000 resolved writes, 208,000 skipped sealed scans, 1,841 installed snapshots, 17 checkpoints
and 836 trims of results. Only the runs with 256 MiB reached a trim. Overlays have no counter.

| Promise | Evidence from all runs |
|---|---|
| P1, P2, P7, P8, atomic batches, versions, cursors | Every history is linearizable and ends in the exported state. No refused write appears. |
| P3 | In 4,000 reads after the faults, only owners' counters changed. One read named three nodes, and the others two. |
| P4 | During drains, 151,076 writes got `DRAINING` and none succeeded. 218,509 reads succeeded. Eight reads of the striped root exceeded their 400 ms, all after that round's faults had begun. |
| P5 | All 14 resumes with a paused or isolated node were refused, and named it. |
| P6 | No write with an old epoch was accepted; 10,153 got `STALE_EPOCH`. The same request with the current epoch was accepted. |
| Idempotency keys | 12,552 repetitions returned the original version. |
| Exports, unchanged bytes, backups | 109 exports held each of 20,000 documents once and unchanged. Six backups held each of the 12 busy roots at one moment. |

The checker rejected all 19 falsified records. At first it accepted one, a changed version, so that falsification now picks a version that a
read had seen. A build without the seal check and without the resolver's check for unapplied entries gave 899 violations on the split roots
and over 9,000 on the others, in 28,507 calls.

Not covered: power loss, corrupt or full disks, clock changes, overload, security, resume with a backlog, and several writers on one split root.
