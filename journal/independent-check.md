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

- None of 200 seeds sent a `ReadSinglePartition`: a first page has two scans, and the long scans never had a cursor. Now 83 of 400 do.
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

## Second check: relays and large writes

After d5d9e29, reports and status polls moved to a tree, and large writes and frames got their own paths. A review of those changes found no
defect in the product. It found one weaker test: replies above 1 MiB had moved to the heap, and the test of a stalled client, which measures
direct memory, had been given a smaller document. It now runs with both sizes, and fails if slices are not counted as unsent output.

The driver gained values of 66 to 126 KB, batches of 1 to 12 MB, drains with a paused or isolated relay, and the restart of a node that was
removed while it was down. Nodes, gateway and driver shared six cores, which were saturated when sampled.

| Commit | Nodes | Fan-out | Memory per node | Storage | Rounds | Recorded calls | Acknowledged bulk puts | Violations |
|---|---|---|---|---|---|---|---|---|
| 855c456 | 7 | Changed to 2 | 512 MiB | tmpfs | 21 | 673,648 | 1,050,000 | 0 |
| a5ab049 | 8 | 6 | 1 GiB | tmpfs | 26 | 570,767 | 0 | 0 |
| defd111 | 8 | 6 | 512 MiB | Disk | 10 | 197,225 | 250,000 | 0 |
| 6885d86 | 8 | 6 | 512 MiB | tmpfs | 5 | 115,973 | 0 | 0 |

| Promise | Evidence from all runs |
|---|---|
| P1, P2, P7, P8, atomic batches, versions, cursors | Every history is linearizable, with 9,286 acknowledged writes of 64 KiB to 1 MiB and 1,941 larger ones. 1,330 snapshots were installed. |
| P3 | Each of 3,200 reads named two nodes, and only owners' counters changed. |
| P4 | During drains, 68,299 writes got `DRAINING`, 9 got `OUTCOME_UNKNOWN` and none was acknowledged. All 92,800 reads succeeded. |
| P5 | All 20 resumes with a paused or isolated relay or leaf were refused, and named only that node. |
| P6 | No write with an old epoch was accepted; 7,381 got `STALE_EPOCH`. |
| Idempotency keys, exports, backups | 8,500 repetitions, 85 exports and one backup were correct. |

The checker rejected all 20 falsified records. With a leaf cut off from only its relay, resume succeeded at a fan-out of 2. At 6 it named the
leaf in all four attempts; in the one where we looked, that relay also led the controller. Each of three removed nodes exited after its restart.

**Missed:** the first three commits had the data loss that 6885d86 fixes, in which the stored term of an empty replica resets a replayed log. The
simulator found it, in code older than the reviewed changes. No round here aims at an arc that splits, leaves a node and returns.

**Upgrade.** d5d9e29 wrote 40,006 documents of up to 4 MB, and was killed with 8 KB of table files and 28 MB of log on the first node. 855c456
exported the same documents to both clients, kept the versions of two sampled pages, and continued their cursors. The old client wrote, drained,
resumed and took a backup. In mixed clusters, nodes of different versions refused each other and logged why; none exited, and no document was lost.

Not covered, beyond the list above: the limit on unsynced log records, which no leader reached, aborted snapshots and trims of results.

## Third check: damage, full disks, memory and restarts

A new driver and checker, again sharing no code with the project, used only HTTP and the command line. Five nodes of 512 MiB, each on its own ext4 file
system of 1,240 MiB, shared a machine whose 32 cores were overloaded by other work, so the times below are noisy. The driver is not in the repository.

| Data | Load | Check |
|---|---|---|
| 6 roots, of which 2 to 4 are split | 12 writers of batches that are conditional on one document and name their predecessor | The last read gives one order. Each snapshot equals the model, versions included, and agrees with real time. |
| 30,000 documents of 1 KB, and 4 roots of up to 16 MiB | One writer per key, often with idempotency keys; gets, pages, cursors, exports and backups | Each key is a linearizable register. |
| 2 documents | 6 unconditional writers | Each write has one version, in an order that agrees with real time. |

The 26 kinds of round combine kills, pauses and partitions with: bit flips in tables, log segments and manifests of running and stopped nodes; damage on
every owner of 12 arcs, also with an empty disk or a dead node; disks filled by writes or by another file; maximum-size requests; old and empty disks on the same
boot; an emptied `/dev/shm`; replication factors 1 and 5; splits; and drains. After each round, no process may have exited, and 300 roots must accept writes without an operator.

| Commit | Rounds | Recorded calls | Violations in the history | Peak resident MiB of a node |
|---|---|---|---|---|
| 075d40c | 7 | 60,841 | 0, with an incomplete checker | 470 |
| 4189779 | 11 | 66,456 | 0, with an incomplete checker | 389 |
| 4189779 | 3 | 107,595 | 0 | 388 |
| a5d90d6 | 25 | 263,800 | 0 | **517** |
| 2039906 | 32 | 366,667 | 0 | 394 |
| 00dd8ef | 24 | 380,252 | 0 | 387 |

| Promise | Evidence from these runs |
|---|---|
| P1, P2, P7, P8, atomic batches, versions, cursors, idempotency keys, exports, backups | 480,629 acknowledged writes, of which 383 had 4 MB or more. None was lost, and no refused write appeared. |
| P3 | 2,400 reads changed only the counters of owners. |
| P4, P5 | 11,798 writes got `DRAINING`. In the three drains that were checked, no write succeeded, reads did, and resume named the isolated node. |
| P9 | 438 flips in tables, 61 in segments and 25 in manifests and file copies; 80 arcs damaged on every owner; 12,042 `DISK_FULL`. No exit and no `DATA_DAMAGED`, and each round's last scrub found every replica intact. |
| A restarted majority serves by itself | All five rounds with a dead node. |

Each run falsifies its record in 15 ways. That showed that the checker did not compare the first kind of root with real time in the first two runs; it has rejected
all 15 since. As a control on real nodes, a node's `/dev/shm` file was rolled back together with its disk. That gave 63 violations in 12,219 calls.

After the renames and module moves, 8 further rounds on 1d6cd96 recorded 117,047 calls without a violation.

### Cases that failed on 95c767b

These ran on builds from e1b7e2b to 00dd8ef.

| Case | Result |
|---|---|
| 200,000 documents, a flipped bit in the largest table of all three nodes, `backup` | The export and the restored backup equal the input. No quarantine. |
| A flipped bit on a single node | 15 of 20,000 documents get `DATA_DAMAGED`, and so does the export. |
| No permission for the store; `cluster init` after a quarantine | Both exit with 1 and the reason. |
| A nested object of 4 MB patched with itself at 512m | Applied, and intact after a restart; 345 MiB |
| 16 readers of 32 partitions at 4g; 64 readers of 16 MB at 512m | No exit; 2,411 and 350 MiB. Under the heaviest foreign load, up to half of the reads got `UNAVAILABLE`. |
| 150,000 documents imported at 4g, started at 512m | All exported; 330 MiB |
| 10 minutes of mixed load at 1g | 338,124 calls without a failure; 801 MiB |
| One node on 1,240 MiB and on 11 GiB: fill, restart, delete half, restart | 507 at 1,076 and 10,087 MiB. The deletes left 648 and 5,306 MiB within a minute, and writes resumed. |
| 19,791 overwrites, and a deleted text | 7 MiB of log, and 20 KiB after 45 s. With an erasure deadline of 120 s, no file had the text by then. |
| 0.6 GB of documents under steady deletes | At most 1,409 MiB in 20 samples |
| Destructive requests, restored versions, truncated gzip, growth from one node, `locate`, file modes, a new root token | As documented |
| One owner dead for 2 s and another restarted; one of five absent after a clean stop | All 400 sampled roots accept writes after 4 to 9 s, in six of six trials; and after 11 s |
| Old disks of three removed nodes, while their successors are paused | If their seeds name the successors, all 40 calls get `UNAVAILABLE`, and `status` says why. Otherwise they serve old documents and accept writes, as documented, until the successors wake. |

### Findings

- On 075d40c, that fork still served 45 s after the successors woke, although their seeds named its nodes. On 00dd8ef it set its data aside within a second, and its nodes exited.
- On a5d90d6, two nodes reached 515 and 517 MiB. The same kinds of round reached 394 MiB after 5d3eea1.
- A gateway reached 5,707 MiB under 64 readers of 16 MB. With its heap capped, it reaches 1,203 MiB.
- On e1b7e2b, `token list` with a read token printed an empty list and exited with 0. On 49d6938 it gets `FORBIDDEN`.
- Changing the replication factor from 3 to 1 and back raised the number of arcs from 112 to 311, and arcs are never merged. After f097d7a it stays at 112.

Not covered: P6, which HTTP cannot exercise directly; power loss, clock changes, mixed releases, and changes of the members under the recorded load.

## Fourth check: parity, last copies and the final fixes

The runs under load used the project's fault harness and history checker, so they cannot detect a defect of those. The single cases used only the command line and HTTP.
All processes shared a machine with other work, so the times are noisy.

### Review

**1fb80d5 could lose acknowledged documents.** It counted any error of a reachable former owner as having nothing, so that one which is behind cannot block a salvage. That included
a current former owner whose reads time out. In the simulator, `--accept-loss` then emptied three acknowledged documents of which that node had the only intact copy.
Since e06b7c3, only a refusal for missing entries counts. `salvageWaitsForACurrentFormerOwnerWhoseReadsTimeOut` fails without that fix.

| Change of an existing test | Result |
|---|---|
| a587be5 excused `DATA_DAMAGED` for a whole seed if one owner was merely down and another was behind. | Weaker. Of 275 seeds with damage on one node at a time, it excused 37, against 32 before. Since 6d35d9d it excuses the same number as before, and all 3,800 seeds of that sample pass. |
| The test of a former owner that is behind | It passed without its fix, because the controller ended the move. Stricter since ff4056d. |
| bd46c52 raised the retained results of a test of key admission from 4 to 16. | As strict: it still fails without the fix of 438dfb1. |
| 3d558ae keeps the disk of `FullManifestTest` full. | As strict: it times out without the backoff after a failed flush. |
| 53311f9 lets `MaximumRequestsTest` run up to 24 seeds. | Read, not run. As strict for the promises: the same eight seeds, and each further one, must pass. Its coverage condition is looser, since each kind of call must succeed within 24 seeds instead of 8. |

The other commits from a587be5 to 0086439 add tests and weaken no assertion.

### Faults under load

| Commit | Rounds | Operations | Violations |
|---|---|---|---|
| Shortly before 68edcba | Not recorded | 951,831 | 0 |
| 6d35d9d | 32, one for each fault | 1,135,608 | 0 |
| bd19a10 | 22, in 8 minutes | 908,319 | 0 |

The last run was `scripts/faults --seed 32 --seconds 480 --rate 2500 --gateway`. It had kills, pauses, partitions, packet loss, an old disk, full disks, 22 bit flips, replaced nodes and drains.

| Promise | Evidence on bd19a10 |
|---|---|
| P1, P2, P7, P8 | The history is linearizable, with 219,070 applied writes and 1,276 unknown outcomes. No refused or repeated write took effect. 456 roots were read completely at the end. |
| P3 | 1,750 page reads reached only owners. |
| P4, P5 | 72 roots refused writes and stayed readable and unchanged during a drain. Both resumes that had to be refused were. |
| P6 | None of 1,842 writes with a superseded epoch was accepted. |
| P9 | No process exited by itself, five scrubs left nothing damaged, and 96 roots served a read and a delete after `DISK_FULL`. This run drew no maximum-size calls; the 12 on 6d35d9d succeeded. |
| Cursors, exports, idempotency keys | 22 paged reads and exports, and 19,467 repetitions, were correct. |
| Upgrade and rollback | `scripts/check-upgrade` passed against a build of 61098cc. |

Not covered: power loss, clock changes, overload, and faults in a cluster of mixed releases.

### Cases that failed on 61098cc

These ran on ff4056d. So did `./arcstore demo`, with no error and no wrong answer, the README's shell commands except `mvn verify`, and `scripts/check-upgrade` against a build of 61098cc.

| Case | Result |
|---|---|
| 50,300 documents, and a flipped bit in a different table of each of three nodes; one of those was the largest table | Restored from parity. None of 2,923 requests failed, and the export equals the input. |
| 40 flips in five tables of one node, where the original case had 29 tables | The same, with 3,844 requests |
| A million documents and one bit, on one of three nodes; two bits on a single node, then `scrub --accept-loss` | No request failed, and each scrub took under 7 s. The single node's export equals the input. |
| A million documents on three nodes, and a bit in a table without its parity | A scrub repaired 17,030 documents in 11 s. None of 9,730 requests failed. |
| One owner behind, one empty, and a bit on the third | No loss |
| The same without parity, then `scrub --accept-loss` | It emptied 69 documents, and the owner that was behind saved all 69. Four of them were outdated, as documented. No other document changed, also after a restart. |
| A failed sync on a full thin volume, a restart, 30 writes and a remount | All 30 remain. |
| Old disks of n1 to n3 after growth and their removal, with the original seeds on all nodes and a gateway | `UNAVAILABLE`, and `status` names the watermarks. When n4 to n6 returned, n1 to n3 exited and nothing was quarantined. That gateway then has no seed that runs. |
| Two nodes on earlier disks with their earlier `/dev/shm`, while the third is paused | A stale read during the pause, as documented. Then both quarantined their stores, `status` said so, and the export had all 160 later documents and none of the 20 deleted ones. |
| A patch of `[]` or of JSON encoded twice; `users/8812%2Fbilling`; a client of 95c767b; commands on a copy of a running cluster; a comment as the root token; an export with a metrics token | Each is refused. A token written with `>` has mode 600. |

Only integration tests on real processes covered bad sectors (`BadSectorIT`), a skipped split (`LastCopyIT`) and `cluster recover` against a later history (`ForkedHistoryIT`); they passed.
Only the simulator covers `--accept-loss` with a prepared patch.

**Slow, but not wrong:** with one of three nodes paused, `cluster scrub` took 432 s to report that none of 61 arcs could be verified.

## Fifth check: logged outcomes, forwarded reads and paced catch-up

No run found a loss or a wrong answer. A new recorder and checker, which share no code with the project and are not in the repository, used two gateways and five nodes with TLS on a shared machine.
Proxies delayed or blocked single links. The load had conditional batches, sequential writers on striped, range-split and unsplit roots, appended orders, 900 roots that exceed the smaller nodes' cache,
chunked uploads of up to 4 MB, and pipelined reads. The checker requires that each page is one snapshot and agrees with real time. It rejected all 19 falsified histories.

| Commit | Driver | Operations | Faults | Violations |
|---|---|---|---|---|
| f78e8bb | Recorder | 131,940 | 9 rounds | 0 |
| 4dde9c4, merged with the cache changes that followed it | Recorder | 127,530 | 17 rounds | 0 |
| The same | Harness | 257,771 | 9 rounds | 0 |
| 39bddf5 | Recorder | 229,203 | 30 rounds: delayed, paused, partitioned and killed leaders; a kill of the leader or the other follower just after a follower's return; kills of gateways and of all nodes; splits; drains | 0 |
| 39bddf5 | Harness, seed 51 | 413,244 | 31 in 14 rounds: kills, pauses, partitions, packet loss, an old and an empty disk, bit flips, maximum-size requests, a new node, a drain | 0 |

| Promise | Evidence on 39bddf5 |
|---|---|
| P1, P2, P8, atomic batches, versions, exact bytes | The recorder's 71,483 acknowledged writes and 127,408 answered reads, which include all roots after a final kill of all nodes. The nodes counted at least 30,812 logged outcomes and 5,227 forwarded steps, and `late_leaders_replaced` summed to 396. |
| P3, P6, cursors, exports | Harness only: 1,150 pages reached only owners, none of 480 writes with a superseded epoch was accepted, and 16 paged reads and exports were exact. |
| P4, P5 | In two drains with a killed leader, all 18,429 reads succeeded and no write did. Both resumes without that node were refused. |
| P7, idempotency keys | 5,250 repetitions returned their original version. No refused write and none of 179 aborted uploads appeared. |
| P9 | No process exited by itself, and three scrubs left nothing damaged. |
| Upgrade and rollback | `scripts/check-upgrade` passed against a build of 61098cc. |

`./arcstore demo`, and 20 s of the marketplace with `--verify all` on 5,375 roots, had no error and no wrong answer on that commit.

Not covered: power loss, clock changes, full disks, backups, overload, token permissions, `--accept-loss` with logged outcomes, and faults in a cluster of mixed releases.
The runs did not measure whether a kill interrupted a paced catch-up, or how often a validation was answered from its cache.
They precede fa0a589 and 96f3c41, which change the backoff of clients and the queue order of writes across partitions.

A repetition on fe5d32f found no violation in 545,405 operations of the fault harness, with 27 faults and 57 splits. A salvage on three real nodes, each damaged beyond parity at different keys, kept all 5,997 documents.
