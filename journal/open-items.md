# Open items

Known misses and findings that nobody has fixed, beside the [known issues](../README.md#known-issues). [Performance](../docs/performance.md) has the current figures.

## Latency

- Pages over the HTTP API of nodes have a p99 of 16 to 442 ms at 12,000 per second and node, for an unknown cause ([page-comparison.md](page-comparison.md#http)). With about 100 concurrent reads of 16 MiB on nodes of 512 MiB, one was refused for two minutes.
  Python's `History` has no lock, so racing threads can keep the lesser of two entries ([node-http.md](node-http.md)).
- The changes for a zone's loss and return, the first split and the split seller's leaders were measured only on contended hosts, where nearly every window missed its target. They need a run with a quorum floor below 7 ms.
  In the most contended cluster, the loss and the return still had four to seven times the floor ([twelve-machines.md](twelve-machines.md)).
- The partitions of a split move at once, so all nodes of a small cluster compact together ([moments-of-change.md](moments-of-change.md)).
- The split seller's page needs the leader of every written partition, so it is slow for the first 40 to 100 ms of a fault. Leaderships return to a node whose other arcs are catching up ([split-root-leaders.md](split-root-leaders.md)).
  Its median is 3.3 to 3.8 times the shoppers' on three nodes of one machine, and 3.9 times at 10,500 orders/s. Clock skew of the client slows it, and a read can delay that root's writes by up to 128 ms ([split-root-pages.md](split-root-pages.md)).
- Heavy users raise page p99 above 15 ms on a contended host, and puts of 4 MiB as the first heavy user do on any. Large writes are validated before they are paced. Backups have no byte rate ([heavy-users.md](heavy-users.md)).
- A large write to an arc without a recent low watermark is uploaded twice, since its first attempt only learns that index. At 100 KB/s, a put of 400 KB took 8.1 s instead of 4.1, as in 0.3.1.
- A client that is cut from a leader while over 4 KiB of its requests are unanswered there does not relay those of 1 KiB or more before their timeout. With a moving cut and kills, 5 of 18,285 writes ended with `OUTCOME_UNKNOWN`.
- Training a dictionary takes a core for seconds beside pages.
- A leadership transfer costs the conditional writes in flight one retry. In seed 25499 a large write was retried after `OVERLOADED`, and in one seed an arc of five replicas had no leader for 4.3 s after all nodes were killed.
- Packet loss took up to 11 s to move a node's leaderships. Slow reads of the store do not mark a node as slow ([slow-nodes.md](slow-nodes.md)).
- With 100 clients and all nodes on one overloaded machine, a kill and return gave a p99 of 0.4 to 6 s.
- `scripts/faults overload` fails two checks also on an idle machine, with three nodes on two cores (one run). At a third of the peak, page p99 was 490, 63, 78, 35 and 8 ms in the five seconds after the overload, 37 ms in the next five,
  and 243 ms beside stalled clients. No call failed. The cause is not known ([node-overload.md](node-overload.md)).
- After [a power cut without an owner of the controller](power-cut-without-an-owner.md), nearly every node has a leaderless arc, and so is not ready. A load balancer that follows `/ready` then forwards nothing.
- On nodes that are short of CPU, 9 to 20% of write attempts first go to an owner that does not lead.
- Further causes of slow pages: [warm-up](code-warm-up.md#open), [the first split](giant-roots.md#open), [a kill](owner-scoring.md#open), and [late starts of large writes](large-write-queue.md#open).

## The fleet

From [its runs](fleet-with-checkouts.md):

- The changes for [saturated stores](saturated-store.md), [noisy hosts](slow-nodes.md#noisy-hosts), the growth and `resume` have run only in simulation and models, and not on a fleet.
- When the arcs that need a saturated store exceed its rate, a node's limit of unapplied entries goes to whichever retries first, and some writes time out. A replica that needs a snapshot gets none while its store is saturated; that was found by reading.
- `AppendAdmission` takes a constant commit index for a blocked commit, but that of an idle arc is constant too. So its catch-up gets the urgent weight and the whole limit of unapplied entries. Found by reading.
- Shoppers' p99 is 2.6 to 3.3 times the quorum floor.
- The last tenth of a growth took 95 of its 220 s, probably on the receivers with slow reads. Nodes that join over 10 s apart move about 0.6% more of the bytes. An owner that was briefly unreachable still refuses a `resume`, also just after `cluster wait`.
- The one-machine scenario fails requests at 240 nodes, even at 1,500 pages/s. The archive has not run on the fleet.
- One node with 100 GB is not measured. One thread writes its store, at about 70 MB/s, so the load alone takes 24 minutes ([large-node.md](large-node.md)).

## Status and messages

- With two zones of three paused together for 50 ms in every 200, 7 of 13 samples of the dashboard named only healthy nodes as slow, and none was right. `ActivityTimer` schedules each round 100 ms after the last, so it falls into step
  with such pauses and measures no lag. In the simulator, a period of 167 ms is measured. A random offset should end that. With pauses of 100 ms in every 300, the zones were named within 4.1 s.
- For about a second after a kill, during the elections, `status` can report no majority and suggest `cluster recover --lost`: in 2 of 5 kills.
- `status` does not name the owners or the leader of the controller. After a power cut it counts "0 of 3 copies" for arcs with two intact disks, and a `get` says `NOT_OWNER` without naming the missing node.
- `status --check --gateway` only warns about a hung gateway, and exits with 0. A `read` above a root suggests `export`, not `scan`.

## Cost

- A whole restore moves 15 MB/s per node on 6 nodes and 6 on 12, against a target of 50, and a root above 16 MiB is not restored atomically ([restore.md](restore.md)).
  A unique index still stops a restore without a prefix, and a prefix restore with a cycle of over 100 roots. CI does not run `scripts/faults --restore`, which failed its check of progress twice on saturated nodes, once with `NO_READ_MEMORY` for an export.
- If the coordinator of an archive has restarted during an outage of the destination, the changes of indexes before that restart are dated at the restart ([archive.md](archive.md#index-definitions)).
- A filtered count misses its target beside pages, and uses one thread for each stripe of a split root. A scan's page visits its arcs in turn ([selections.md](selections.md)).
  A long filter of a written split root pauses its commits for up to the commit pause; that was not measured under checkouts.
- In memory, 0.3.0 was compared with PostgreSQL only on an overloaded machine, where it reached 1.7 times instead of 2.6. Its p99 at 40,000 pages/s is 13 ms, against 7 for 0.2.0. The inlining limits cost 5 to 11% there.
- The gateway takes 66 to 93 µs per page when saturated, against a target of 40. Its lower inlining limits cost as much as its other changes gained ([gateway-cpu.md](gateway-cpu.md)).
- 7,500 pages/s on each of twelve machines was only run on a saturated network.
- The event loop still serves every read whose reader must probe: all reads with five replicas, those of a client with 64 pending requests on one connection, steps of split roots, and reads of a root with an unapplied entry. [I/O threads](io-threads.md) only encode them.
- A page misses all three CPU targets, and 12,000 pages/s per node the budget. 0.3.1 and PostgreSQL lack their third run, no run took 5 minutes, and the node with 8 cores needs a quiet host ([page-comparison.md](page-comparison.md)). A contiguous root on disk, one direct write per sync and the spreading of a hot root's reads are not built.
- Near 3,000 pages/s, a node that has had more load can keep an I/O thread that it does not need, which costs up to 70 µs per page.
- A node adds I/O threads by the CPU time of its loops, so a loop that gets under 60% of a core from its machine gets no relief.

## Recovery

- About one new seed in 1,600 fails, mostly by limits of the simulator. Two seeds leave an arc without a leader after several faults, and have no test ([seeds-for-0.4.0.md](seeds-for-0.4.0.md)).
- A demoted voter that needs a snapshot, and a rebooted one with a paced backlog, vote only once they have caught up. Until then, the loss of a second owner stops the arc ([moments-of-change.md](moments-of-change.md)). Found by reading.
- Seed 4000719 (at 4d393906) ends with an arc that has no leader. After the replication factor has grown from 1 to 3, one owner gets an empty disk and one a copy from factor 1. That one reports lost entries, apparently through `isOnlyCopy` in `recoverReplicas`, so the arc waits for `--accept-log-loss` although the third owner is current. `DiskReplacer` accepts a loss only after log damage. Either treat such a copy as an old copy once the topology shows more owners, or let the simulated operator accept it.
  `ReplicationFactorRollbackTest` scripts these faults: the status lists the arc in `arcs_with_log_loss`, and the override keeps both acknowledged writes. With a copy from factor 3, the arc serves without an override. The seed still fails.
- `cluster recover` saves the intents that are unfinished at the override, also those that then commit. After a power cut and `--lost-zone` on three nodes it listed 100 records in as many lines, although every
  acknowledged transaction was intact. That list grows with the number of replicas, and hides the first line.
- Before finalization, `maintenance` and `cluster rebuild` are refused by the name of their request, such as `StartMaintenance`, and not of the command.
- A reported loss stays in effect until the next repair pass, about 1.3 s, even if an owner has become intact.
- On a disk that another program fills, many writers or large batches can still wait for a flush, and end with an unknown outcome ([disk-space.md](disk-space.md)).
- An arc whose every owner is damaged beyond parity waits for an operator.
- `SteadyDeletesIT` once lost its topology after a clean stop ([compressed-values.md](compressed-values.md#open)). The probable cause was fixed in 02fe131: a manifest that grew while it was copied was "restored" at the wrong offsets.

## Leads

None is confirmed.

- `FullManifestTest` has hung twice without a thread dump ([refill-takes-inodes-of-a-flush.md](refill-takes-inodes-of-a-flush.md)).
- `DrainCheck` requires `drain` to succeed, so a paused node beside a stalled disk fails `FaultHarnessIT`.
- By reading: an interrupted restore stays listed, and the same command resumes its moment days later. A paused node of a killed restore may write after the documented 15 s.
  A node that starts more than `--max-lag` ahead expires unarchived changes. A long-paused coordinator may reuse a stale manifest. A restore into an unfinalized cluster does not check for expiry times first.
- `index create` during `drain --all` was still at 0 of 80 arcs after 4 minutes, once.
- In a feed, a put after a recursive delete in the same transaction carries the old `previous_document`. `"if_exists": false` is unconditional. 64 feed iterators on one URL may take all connections of a client.
- The fix of [a backup beside a hung read](backup-repeats-failed-owner.md) has a unit test, but its case was not reached on real processes.
- With a feed and about 1,100 arcs on four starved cores, `REPLACE_DEAD_NODE` twice missed its 120 s after an override, far below its migration rate. Run it on idle cores, with and without the mirror ([change-feed.md](change-feed.md#measurements)).
- A socket that moves between I/O threads while the node reopens its stores may register with a loop that has already closed its sockets. Its client would wait for a timeout. Found by reading.
- Half of `RLIMIT_NOFILE` is left to files and peers, but RocksDB keeps every table open. A low limit and a large store can still end the node. Found by reading.
- `NodeNetworkTest.clientsAtTheConnectionLimitBlockNoHealthCheckCommandOrPeer` must use each admitted connection every 5 s, so a starved machine can fail it.
- With several nodes per machine, 3 of 2,191 random layouts at factor 5 shared a machine needlessly, and 58 missed their byte shares.
- Slow DNS lookups of four hosts at once delay a client's other connections.
- The retry of a failed save after a log gap may end the node at a new read error, or cause `DISK_FULL` under a hidden quota. Until it succeeds, deleted text stays in the log ([order-of-saved-files.md](order-of-saved-files.md)).
- A surviving child of a split that its parent has also lost may block the rows of another lost split ([leaderless-child-of-a-lost-split.md](leaderless-child-of-a-lost-split.md)).
- A node that was rebuilt elsewhere and returned during a drain once let `cluster wait` and `resume` succeed with two replicas of each arc in one zone.
- A client witnesses a lost write only when it calls that arc again, and backups carry no position ([client-positions.md](client-positions.md)).
- An arc that `recover --accept-log-loss` creates again takes its loss stamp from the wall clock. If that is behind the stamp of an earlier loss, a writer's report stops the cluster until a plain `cluster recover`.
- The third owner of a [forked replica](forked-replicas.md) saves nothing if the arc has moved away from it before it returns. Reads and probes also ignore an open dispute.
- A crash while a forked replica is saved leaves a partial file beside the complete one. `saved compare` stops at a truncated last line, and lists the other records twice.
- An override that reaches an owner of the controller after its record may be recorded again within a minute, which would quarantine a lost node that has already rejoined.
- Connections between nodes use only the first address of a member's name; clients try all ([seed-names.md](seed-names.md)).
- The fault harness declares a dead node lost as soon as one status names it as awaited. In one overloaded run beside 0.3.1 (seed 11), the removal completed without that override,
  and the correct refusal of `cluster recover --lost` counted as a violation of progress. Why a replica named the node is unknown.
- After a power cut, `status` can show evidence of old disks for a few seconds, and suggest `cluster recover`.
- `ArcstoreMigrationStalled` can miss a move that keeps starting over beside deletes. No alert uses `disk_stalled`.
- `status` does not name an arc whose new owners all start on old disks after a reboot ([lost-move-is-not-reported.md](lost-move-is-not-reported.md)).
- `cluster start` refuses an address that a node in another network namespace uses, if it can see that process.
- Once another program has taken the inodes of the compactions, a compaction of over 16 tables may fail, and restarts then use up the rest.
- `TableIngester.copyIntoMemtable`, the path for a damaged store, does not wait for a free memtable. On a full disk RocksDB could stall it, and with it the repetition of the flush. Found by reading.
- A store whose level 0 has 36 files and no room for their compaction accepts no delete either. Admission now stops earlier ([disk-space.md](disk-space.md#a-backlog-whose-compaction-did-not-fit)), but nothing ends that state without free space from outside.
- A backlog of level 0 makes a disk critical once its compaction has less than a quarter of the headroom to spare. Leaders then trim their logs while that follower declines growing snapshots, so it may need a snapshot after a short backlog.
  Crediting the whole backlog would let admitted snapshots and entries take the space of that compaction. A fix needs a separate signal for `LogRetention`. Found by reading.
- The source of a move that lasts over a day holds a RocksDB snapshot, which delays its erasure.
- With 14,000 replicas on a node, periodic work takes most of the event loop, and leaderships keep moving under CPU contention.
- At 7,000 pages/s per node, with a load generator that was 4 s behind, 15,207 requests failed and the collectors took three times their usual CPU. The cause was not examined.

## Not tested

- No Grafana has opened `deploy/grafana-dashboard.json`; Prometheus has evaluated its queries. The attribution of slow disks and networks, and a status of 260 nodes, were tested only with generated reports.
  A feed that nobody has read since the start of the nodes has no lag, and the dashboard forgets the size of a migration when it is reloaded ([health-and-dashboard.md](health-and-dashboard.md)).
- No seeded run combines table damage and log loss; only `DamageAndLogLossTest` does.
- No fixed seed or scenario reaches `SimulatedCluster.quarantineSingleNodeFork`.
- Seeded runs never reuse an idempotency key.
- The DNS cache's lifetime of 1 s, against a real name server.
- Dictionaries in the simulator; only the fault harness has them.
- The pages of a split root under the poll interval of 2 ms.
- The store's open tables are not bounded by `RLIMIT_NOFILE`. Connections leave them half of it.
- That conflicting batches with a timeout of 4 s have known outcomes. `TransactionOverloadTest` tolerates `OUTCOME_UNKNOWN` for under 2.5% of them, and the strict case is an expected failure: 3 of 16 seeds had 1 to 8 of 400. With 10 s it accepts `UNAVAILABLE` beside `OVERLOADED`.
- The strict order of waiting batches on change sets. `TransactionOrderTest` lets one of 30 later batches overtake while the epoch changes, and requires the strict order only on the legacy write path.
- Four cases of `ReplayedSplitTest` and five of `SavedFileOrderTest` on change sets. They run only on the legacy write path.
- That 16 concurrent batches of large patches commit at their first attempt. `WriteMemoryIT` sends a batch up to 16 times after `OVERLOADED`.
- The report of undecided writes by `scrub --accept-loss` on real processes, unless `arcstore.previousLaunchers` is set, as in the CI (`LastCopyIT`).
- That `DAMAGE_ALL_TABLES` and `DAMAGE_ALL_LOGS` damage every owner. `DamageInjector` skips a marker that no owner's files contain, and can choose one node twice. It requires only one flipped bit.
- That a page whose replica is removed during its scan gets `NOT_OWNER`, and that `TableIngester` survives RocksDB's `TryAgain`. Each ended a node in the fault harness; neither fix has a test.
- That the steps of transactions are exempt from the router's limit on a queue. Only `WriteMemoryIT` on one core shows it: 1 of 3 runs failed before, and none of 6 after. The exemption also covers the builds and sweeps of global indexes, which no decider admits.
- Why the expected failure `FullManifestTest.deletesFreeSpace…` once passed. Its set-up had two races, with an obsolete table and with the ballast. Both are closed, but 64 repetitions met neither. It now passes only if four repetitions do.
- Loss of expiry rows in a recreated arc. `DerivedRows` borrows that family, and skips them there.

## Change sets

- The result of a retry, of a repeated key or of a transaction of gets has no positions of the other parts. If all owners of such a part then start on old disks, that client is no witness.
- Conflicting transactions whose commit takes a quarter of the timeout can still end with `OUTCOME_UNKNOWN` ([enabling-change-sets.md](enabling-change-sets.md)).
- [Chains](chained-intents.md) are fast only while the carts are alike. 20 buyers made 1,050 checkouts/s with two or three counters, in single runs of 6 s on a shared machine. That fell to 680 when 5% failed in another root,
  to 310 when 3% had the other counter first, and to 120 with three counters when only half of the orders had `if_absent`. The probable cause of the last: a prepare without a load passes one with a load, so two chains disagree, and only the timeout of 100 ms ends that cycle.
- Only one in eight seeds of `--accept-loss` stays on the old path, which every upgrade still uses.
- One part that takes over 2 s to evaluate, while no other part votes, restarts its transaction each time.
- Batches of a client of 0.3.1 are decided by the first partition, so those that share a document in another one take turns.
- Of 60 concurrent transactions that each got 16 MB from another root, 51 were refused, most because a vote was late. A write whose large results find no memory in the gateway gets `OUTCOME_UNKNOWN`.
- At 5,000 checkouts/s, a third of the windows of the seller's page still exceed 15 ms. The event loop of one decider limits a seller's checkouts; [busy-decider.md](busy-decider.md) has the runs and the next step. A seller with counters in several partitions, or with orders that lack `if_absent`, still has [pages that pause commits](pages-without-pauses.md).
- On contended cores, the leader of an arc with 10,500 writes/s can change every 2 s, and a successor that has not compiled a leader's code refuses writes for seconds ([busy-decider.md](busy-decider.md#keyed-writes)).
- Carts of 20 sellers stay far below PostgreSQL's rate ([busy-decider.md](busy-decider.md#carts-of-20-sellers)). A hot counter is still locked in turn by carts with different deciders.
- Of 60 concurrent batches that each incremented 16 MB of documents on nodes of 512m, 21 timed out with `OUTCOME_UNKNOWN`. The pacer knows only the first 64 KiB of such a batch. This was before `RootQueue` had a timeout.
- Hidden rows take used disk space, but the planner, the backlog and the admission of a snapshot count only documents. Scans of rows are ascending only.
- A salvage that deletes hidden rows tells no other code: lost keys allow a second effect. It merges no rows of several owners ([hidden-rows.md](hidden-rows.md)).
- A node that has skipped a split into stripes deletes that interval at once, with the rows of documents that were deleted before the split. The other owners have them.
- At commit 2221cb6b the history check of `--change-sets start --seed 21225` ended without a verdict. Repetitions of keys make more writes with an unknown outcome take effect, which may enlarge its search.
- An arc that is created again from a retained range restarts its count of key ticks, so its retained keys expire late.

## Costs of rows

- The partitions of a root interleave their change rows, so a scrub, a snapshot and a sweep of each one pass over the keys, and the values up to 4 KiB, of all others.
- On a saturated cluster, a batch of four patches of 4 MiB takes most of its 10 s, since its decider evaluates only after the votes. `ArcstoreClient.export` reads one arc after another ([maximum-load-on-a-busy-machine.md](maximum-load-on-a-busy-machine.md)).
- `update` of an absent document raises `OUTCOME_UNKNOWN` if its first attempt times out and another writer then creates the document.
- An index range that is used as a queue, such as the oldest open orders, is slow while it starts with tombstones. No query counts them towards its work.
- All entries of one value of a global index are in one arc, which no split divides. A global query reads its entries and then its documents, one round after the other.
- A recorded `UNIQUE_VIOLATION` has no message. So a retry names the index only if one unique index matches the document.
- One harness run with indexes missed its 120 s for recovery after `ADD_NODE`. It had 1,328 arcs, shared its 8 cores with a compilation at a load average of 80, and still had 222 moves, while its epoch had advanced by 238.
  Whether the index rows in the snapshots and the two running builds slowed the moves was not separated from that.
- For up to a second after its build has failed, a unique index can still refuse a duplicate.

## Code to simplify

- Written twice: `Countdown` and `CommitFinisher.runInParallel`; `hasMajority` in `MaintenanceEdits` and `StopSafety`; the layout of `RowKeyCodec` in `ChangeScan` and `ChangeRows`;
  the prefix test in `ChangeRequest` and `AccessToken`; the division of hashes in `ScanPager` and `Feed`; `requireAtMost` in `ScanFilter` and `WritePlan`.
- Two jobs each: `ChangeSource` (proposals and scans), `FeedService` (dispatch and lag), `RebuildPolicy` (failures and the end of maintenances), `ConnectionVersion` (versions and provisional recovery).
- To rename: `SplitRehearsal`, `SteadyClock`, `OverlayBuilder.Built`, `ProvisionalHistory.begin`, `retryElsewhere`, `findRest`, `hasMetDamage`.
- The start of a mass expiry in many roots gives pages a p99 of 50 to 110 ms for one window, for an unknown reason. A gradual start did not help ([expiry](expiry.md#pace)).
- No gauge shows how far the expiry of an arc is behind, and a node does not compare its wall clock with those of its peers before it expires documents.
- A leader restarts the daily audit of expiry rows from its beginning, so an arc whose leader changes more often than the audit lasts keeps its stale rows until their time.
- `CompressedValuesTest`, `RocksDocumentStoreTest` and `ModelledStore` each open and close a store in the same way. The tests should use `ModelledStore`.
- The backfill of sidecars verifies a table before and after it encodes it. The first pass only keeps a damaged table from ending the backfill.
- `RocksEventListener` holds `hasFlushRequestFailed` for `RocksDatabase`, which alone sets and reads it apart from one reset.

## From a reading of the 0.4.0 changes

- Two fixes of global look-ups come from a reading, and have no test: the hash-only subtree of a scope, and the output limits for `LookupResult`. A page can still reach 17 MiB.
- An index takes numbers for equal whose exponents both exceed 10^15.
- Two jobs each: `GlobalLookup` (unique and paged), `DecidingPart` (index errors), `QueryPlan`, `Archive` (objects and restore plans), `ArchiveService`, `NodeCredentials`.
- A gateway answers `/v1/routes`, without data, for its own expired token.
- `FeedChecker` accepts a repeated subtree delete of its prefix, because two of one request can be clipped to it. `FeedMirror` passes each root as that prefix, so it would miss a root's delete that two arcs record.
- `FeedMirror` accepts gaps at any time in a run with an override, and requires none. One expired cursor ends the history check of both shards.
- A feed read with `limit` 0 can return an expired cursor unchanged. The next page gets `CURSOR_EXPIRED`.
- A feed consumer that calls another node for each page gets about 10 changes per page ([independent-check-0.4.0.md](independent-check-0.4.0.md#a-slow-feed-behind-a-load-balancer)).
- A read stores the position of a child partition without a write, after which `SeenPositions.findSeen` no longer falls back to the parent's. The client is still refused, but may not report the lost write.
- `ReadContactsTest.followerThatScans…` does not prove that the named leader was called. `SavedFileOrderTest` checks the origins of a lagging owner's records, not the documents after `saved apply`.
- `WriteValidator.isExistenceTest` and `DiskAdmission.isExistenceCheckOfDelete` recognize the same patch by different rules.
- `Request.Write.listStatements` converts the mutations at each call. Predicates and pointers are parsed at validation and again at each evaluation.
- `RowRange.getPrefixEnd` repeats `DamageSkippingScan`, and `EmbeddedNode` polls by itself.
- `Node`, `Router`, `ArcStateMachine`, `NettyClient`, `ArcReplica` and `RocksDatabase` have over 600 lines.
- `Request.Write.withoutTiming` also removes other unlogged fields, and `WriteServices` is one letter from `WriteService`.
- `scripts/benchmark-disruptions` has seconds above 15 ms at a first split, a kill and the first return; see [restart-latency.md](restart-latency.md). A returning replica [rewrites its whole arc](snapshot-deltas.md#patching-in-place-or-merging) on its own disk.
