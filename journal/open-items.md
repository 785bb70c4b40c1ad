# Open items

Known misses and findings that nobody has fixed, beside the README's [known issues](../README.md#known-issues). [Performance](../docs/performance.md) has the current figures.

## Latency

- The changes for a zone's loss and return, the first split and the split seller's leaders were measured only on contended hosts, where nearly every window missed its target. They need a run with a quorum floor below 7 ms.
  In the most contended cluster, the loss and the return still had four to seven times the floor ([twelve-machines.md](twelve-machines.md)).
- The partitions of a split move at once, so all nodes of a small cluster compact together ([moments-of-change.md](moments-of-change.md)).
- The split seller's page needs the leader of every written partition, so it is slow for the first 40 to 100 ms of a fault. Leaderships return to a node whose other arcs are catching up ([split-root-leaders.md](split-root-leaders.md)).
  Its median is 3.3 to 3.8 times the shoppers' on three nodes of one machine, and 3.9 times at 10,500 orders/s. Clock skew of the client slows it, and a read can delay that root's writes by up to 128 ms ([split-root-pages.md](split-root-pages.md)).
- Heavy users raise page p99 above 15 ms on a contended host, and puts of 4 MiB as the first heavy user do on any. Large writes are validated before they are paced. Backups have no byte rate ([heavy-users.md](heavy-users.md)).
- Training a dictionary takes a core for seconds beside pages.
- A leadership transfer costs the conditional writes in flight one retry. In seed 25499 a large write was retried after `OVERLOADED`, and in one seed an arc of five replicas had no leader for 4.3 s after all nodes were killed.
- Packet loss took up to 11 s to move a node's leaderships. Slow reads of the store do not mark a node as slow ([slow-nodes.md](slow-nodes.md)).
- With 100 clients and all nodes on one overloaded machine, a kill and return gave a p99 of 0.4 to 6 s.
- `scripts/faults overload` fails its own check, as on 0.2.0. It needs a run on an idle machine ([node-overload.md](node-overload.md)).
- On nodes that are short of CPU, 9 to 20% of write attempts first go to an owner that does not lead.
- Further causes of slow pages: [warm-up](code-warm-up.md#open), [the first split](giant-roots.md#open), [a kill](owner-scoring.md#open), and [late starts of large writes](large-write-queue.md#open).

## Cost

- A page costs 1.04 to 1.2 times a tuned PostgreSQL's CPU time, and its profile is flat. At 3,000 pages/s per node, the tail comes from long iterations of the event loop, whose cause is unknown ([cpu-by-cause.md](cpu-by-cause.md)).
- In memory, 0.3.0 was compared with PostgreSQL only on an overloaded machine, where it reached 1.7 times instead of 2.6. Its p99 at 40,000 pages/s is 13 ms, against 7 for 0.2.0. The inlining limits cost 5 to 11% there.
- The gateway takes 66 to 93 µs per page when saturated, against a target of 40. Its lower inlining limits cost as much as its other changes gained ([gateway-cpu.md](gateway-cpu.md)).
- 7,500 pages/s on each of twelve machines was only run on a saturated network.

## Recovery

- A reported loss stays in effect until the next repair pass, about 1.3 s, even if an owner has become intact.
- On a disk that another program fills, many writers or large batches can still wait for a flush, and end with an unknown outcome ([disk-space.md](disk-space.md)).
- An arc whose every owner is damaged beyond parity waits for an operator.
- `SteadyDeletesIT` once lost its topology after a clean stop ([compressed-values.md](compressed-values.md#open)). The probable cause was fixed in 02fe131: a manifest that grew while it was copied was "restored" at the wrong offsets.

## Leads

None is confirmed.

- With several nodes per machine, 3 of 2,191 random layouts at factor 5 shared a machine needlessly, and 58 missed their byte shares.
- Slow DNS lookups of four hosts at once delay a client's other connections.
- The retry of a failed save after a log gap may end the node at a new read error, or cause `DISK_FULL` under a hidden quota. Until it succeeds, deleted text stays in the log ([order-of-saved-files.md](order-of-saved-files.md)).
- A node that was removed while it was down advises an empty data directory at its start, even if it has saved files.
- A fork's node that restarts before its quarantine forgets the rival, and the receiver of its report answers before the controller has recorded the proof ([lost-fork-report.md](lost-fork-report.md)).
- Damage that is detected only after the check of a lowering of the factor can still leave an arc without an intact owner.
- A surviving child of a split that its parent has also lost may block the rows of another lost split ([leaderless-child-of-a-lost-split.md](leaderless-child-of-a-lost-split.md)).
- A node that was rebuilt elsewhere and returned during a drain once let `cluster wait` and `resume` succeed with two replicas of each arc in one zone.
- After a power cut, `status` can show evidence of old disks for a few seconds, and suggest `cluster recover`.
- `ArcstoreMigrationStalled` can miss a move that keeps starting over beside deletes. No alert uses `disk_stalled`.
- `status` does not name an arc whose new owners all start on old disks after a reboot ([lost-move-is-not-reported.md](lost-move-is-not-reported.md)).
- `cluster start` refuses an address that a node in another network namespace uses, if it can see that process.
- Once another program has taken the inodes of the compactions, a compaction of over 16 tables may fail, and restarts then use up the rest.
- The source of a move that lasts over a day holds a RocksDB snapshot, which delays its erasure.
- With 14,000 replicas on a node, periodic work takes most of the event loop, and leaderships keep moving under CPU contention.

## Not tested

- No seeded run combines table damage and log loss; only `DamageAndLogLossTest` does.
- No fixed seed or scenario reaches `SimulatedCluster.quarantineSingleNodeFork`.
- Seeded runs never reuse an idempotency key.
- `cluster recover` of an earlier release in a mixed cluster was checked only once, without a test ([recover-before-finalization.md](recover-before-finalization.md)).
- The DNS cache's lifetime of 1 s, against a real name server.
- Dictionaries in the simulator; only the fault harness has them.
- The fleet of 240 nodes, on 0.3.0.

## Code to simplify

- `CompressedValuesTest`, `RocksDocumentStoreTest` and `ModelledStore` each open and close a store in the same way. The tests should use `ModelledStore`.
- The backfill of sidecars verifies a table before and after it encodes it. The first pass only keeps a damaged table from ending the backfill.
- `BufferedStore.awaitCapacity` is `runAfterWrites` with a second list of waiters.
- `RocksEventListener` holds `hasFlushRequestFailed` for `RocksDatabase`, which alone sets and reads it apart from one reset.
