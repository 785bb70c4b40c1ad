# Open items

Known misses and findings that nobody has fixed. [Performance](../docs/performance.md) has the current figures.

## Loss

**`scrub --accept-loss` can undo an acknowledged write outside the lost range.** On three real nodes: acknowledge a batch that checks the version of a document of 8 KB and puts others, kill all nodes before a checkpoint,
damage the checked document beyond parity on all of them, start them, and accept the loss. The log has the batch but not its outcome, so the replay fails the condition (3 of 3 runs). A batch across partitions
then stays applied on the other partitions (1 run). The undone writes are in the saved files. After a clean stop, both kinds survived.
The leader could log the outcome of every conditional write, as `WriteResolver` does for small documents, and a participant could apply a decided write without its conditions.

## Latency

- Shoppers' p99 misses 15 ms in the window of a zone's loss, and in some runs at its return and at a first split ([twelve-machines.md](twelve-machines.md)).
  Only the first such event of a process is slow. Preloading helps the split alone, and an AOT cache gained little ([code-warm-up.md](code-warm-up.md)).
- The split seller's page waits for the leader of every written partition: up to a second at a zone's loss, and up to 177 ms until a slow leader has handed over.
  On three nodes of one machine its median is 3.3 to 3.8 times the shoppers'. Clock skew of the client slows it, and a read can delay that root's writes by up to 128 ms ([split-root-pages.md](split-root-pages.md)).
- The first heavy user of a process raises page p99 to between 12 and 32 ms. Backups have no byte rate ([heavy-users.md](heavy-users.md)).
- Packet loss took up to 11 s to move a node's leaderships. Slow reads of the store do not mark a node as slow ([slow-nodes.md](slow-nodes.md)).
- With 100 clients and all nodes on one overloaded machine, a kill and return gave a p99 of 0.4 to 6 s.
- `scripts/faults overload` fails its own check, as on 0.2.0. It needs a run on an idle machine ([node-overload.md](node-overload.md)).
- On nodes that are short of CPU, 9 to 20% of write attempts first go to an owner that does not lead.
- A split logs `peer unreachable` for a peer that is reachable.

## Cost

- A page costs 1.05 to 1.3 times a tuned PostgreSQL's CPU time. The difference is a fixed 0.64 cores on three nodes, against 0.33, which nobody has profiled ([production-profile.md](production-profile.md)).
- With data in memory and one client, 0.3.0 has not been compared with PostgreSQL.
- The gateway takes about 100 µs per page, against a target of 40 ([event-loop.md](event-loop.md#the-gateway)).
- 7,500 pages/s on each of twelve machines, and 10,500 writes/s to one seller, were only run on a saturated network.

## Recovery

- A snapshot deletes a replica's old documents about 2 s before the new ones are durable. The sender still has them.
- `cluster recover` ignores a node's refusal to save its documents.
- After log damage beyond parity and a checkpoint, a child arc that is created again, and then crashes before its creation is durable, forgets its parent's unbounded loss.
  If no current copy survives, that loss would go unreported.
- A reported loss stays in effect until the next repair pass, about 1.3 s, even if an owner has become intact.
- On a disk that another program fills, many writers or large batches can still wait for a flush, and end with an unknown outcome ([disk-space.md](disk-space.md)).
- With one of three nodes paused, `cluster scrub` took 432 s to report that it could verify nothing.
- An arc whose every owner is damaged beyond parity waits for an operator.
- A third node's proof that two others were rolled back is only in its memory.
- `SteadyDeletesIT` once lost its topology after a clean stop ([compressed-values.md](compressed-values.md#open)). The probable cause was fixed in 02fe131: a manifest that grew while it was copied was "restored" at the wrong offsets.
- Text that five roots share can outlive the erasure deadline in a dictionary.

## Not tested

- The DNS cache's lifetime of 1 s, against a real name server.
- Dictionaries in the simulator; only the fault harness has them.
- `BadSectorIT` is skipped without `btrfs-progs`. With it, 1 of 4 runs failed in its own setup: a sector that it broke under a running node was readable, perhaps because the node had already restored it.
- The fleet of 240 nodes, on 0.3.0.

## Code to simplify

- `Scrubber.isBusy` and `PageActivity` both decide whether a node serves pages, with different thresholds. The scrub should ask `PageActivity`.
- `CompressedValuesTest`, `RocksDocumentStoreTest` and `ModelledStore` each open and close a store in the same way. The tests should use `ModelledStore`.
- `bench.heavy.JavaTarget` repeats the put and the patch of `bench.operations.JavaApi`.
- `WritePacer.submitLargeWrite` passes an obsolete write through the expiry of `BulkPacer`, and so tests it twice. `BulkPacer` should skip the charge itself.
- The backfill of sidecars verifies a table before and after it encodes it. The first pass only keeps a damaged table from ending the backfill.
- `BufferedStore.awaitCapacity` is `runAfterWrites` with a second list of waiters.
- `TransactionRules.finish` skips the writes of a failed prepare. That special case goes once the log records outcomes.
- `RocksEventListener` holds `hasFlushRequestFailed` for `RocksDatabase`, which alone sets and reads it apart from one reset.
