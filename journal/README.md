# The journal

Each entry records one decision or bug: the problem, the options that were tried, their numbers, and the wrong guesses. An entry describes the code of its time;
the [manual](../README.md#documentation) describes today's. [Open items](open-items.md) lists what nobody has fixed or tested yet.

## Design decisions

### Pages

- [The baseline](baseline.md)
- [The CPU of a page](page-path.md)
- [The CPU of a page in the production profile, by cause](cpu-by-cause.md)
- [The event loop with many clients](event-loop.md)
- [The tail of the page](tail-latency.md)
- [Reads in one round trip](one-round-trip-reads.md)
- [Hedging reads in the client](client-hedging.md)
- [Choosing two of three owners](owner-scoring.md)
- [Cold data](cold-data.md)
- [One node with 100 GB](large-node.md)
- [The collector of a node](garbage-collector.md)
- [Code warm-up](code-warm-up.md)
- [Heavy users](heavy-users.md)
- [Overload of a node](node-overload.md)
- [Overload in the client](client-overload.md)
- [The memory of reads and of the process](memory-budget.md)
- [The CPU of an idle node](idle-nodes.md)
- [Pages on I/O threads](io-threads.md)
- [Who gets a connection at the limit](connection-limit.md)
- [Retries multiplied the load of an outage](retry-budget.md)
- [The CPU cost of a page, with I/O threads](page-cost.md)
- [Compressed replies](compressed-replies.md)
- [The tail and the cost at 12,000 pages/s per node](page-tail.md)
- [Pages against 0.3.1 and PostgreSQL, alternately](page-comparison.md)
- [Why PostgreSQL's p99 was hundreds of milliseconds](postgresql-tail.md)

### Writes

- [Idempotency keys](idempotency-keys.md)
- [Logging the outcomes of conditional writes](logged-outcomes.md)
- [The memory of writes](write-memory.md)
- [The queue of large writes](large-write-queue.md)
- [Writes beside a slow node](slow-nodes.md)
- [A saturated store starved some of its arcs](saturated-store.md)
- [Leaders evaluate writes and log their effects](leader-evaluation.md)
- [Hidden rows](hidden-rows.md)
- [Maximum-size calls on a busy machine](maximum-load-on-a-busy-machine.md)
- [One commit protocol for roots and partitions](commit-protocol.md)
- [Idempotency keys as rows](keys-as-rows.md)
- [Making change sets the write path](enabling-change-sets.md)
- [The speed of a checkout](checkout-speed.md)
- [Chains of intents on a second counter](chained-intents.md)
- [A busy decider](busy-decider.md)
- [Expiry](expiry.md)

### Split roots

- [Giant roots: when to split, and how](giant-roots.md)
- [Reads and writes across the pieces of a root](cross-arc-protocols.md)
- [The page of a split root](split-root-pages.md)
- [A split root beside a slow or lost leader](split-root-leaders.md)
- [Pages of a split root beside transactions](pages-beside-intents.md)
- [Pages of a hot seller without commit pauses](pages-without-pauses.md)

### Queries and indexes

- [Filters, counts, multi-gets and scans](selections.md)
- [Indexes within a root](local-indexes.md)
- [Global and unique indexes](global-indexes.md)

### Feeds and archives

- [The change feed](change-feed.md)
- [Writing an archive](archive.md)
- [Restoring an archive, and one seller](restore.md)

### Placement and operations

- [Placement and epoch fencing in other systems](placement-prior-art.md)
- [The planner: least movement with small peer sets](planner.md)
- [Migration: copying arcs without disturbing pages](migration.md)
- [Drain and resume](drain.md)
- [Reports and status polls along a tree](member-tree.md)
- [Changing the replication factor](replication-factor.md)
- [A zone's loss, its return and a first split](moments-of-change.md)
- [Requests that destroy data by mistake](destructive-requests.md)
- [A consistent backup of a root of any size](backup.md)
- [Versions after a restore](restored-versions.md)
- [Health, latency and the dashboard](health-and-dashboard.md)
- [A replica that returns receives what changed](snapshot-deltas.md)
- [The second in which a node returns](restart-latency.md)

### Restarts and old disks

- [Restarted replicas and old disks](restart-recovery.md)
- [A durable lifecycle for replicas, and restarts of processes](replica-lifecycle.md)
- [Recovery in bounded memory, and when to checkpoint](bounded-recovery.md)
- [Forked histories](forked-histories.md)
- [A grown fork quarantined the valid disk](symmetric-histories.md)
- [An old disk with a matching watermark](rolled-back-watermark.md)
- [Clients as witnesses of log positions](client-positions.md)
- [Replicas that one restored machine has forked](forked-replicas.md)
- [A power cut after which an owner of the controller stays down](power-cut-without-an-owner.md)

### Storage

- [The shared log: segment files or RocksDB](storage-log.md)
- [Documents in RocksDB: layout, filters, blocks, compression and usage](storage-documents.md)
- [Scans and disk space after mass deletions](storage-deletions.md)
- [Flushes and compactions](compaction.md)
- [Compressed values, and the cost of a cold page](compressed-values.md)
- [Deleted text stayed in compression dictionaries](dictionary-erasure.md)
- [Full disks, and space after deletes](disk-space.md)
- [Log records that wait for a sync](unsynced-log.md)

### Damage

- [Damage to the shared log](log-damage.md)
- [Parity for table files](table-parity.md)
- [Salvaging damaged tables](table-salvage.md)
- [Repairing damaged documents](damage-repair.md)
- [Never deleting the last copy](last-copies.md)
- [A restart after a failed sync](failed-sync.md)
- [Unread damage could stay undetected for more than a day](scrub-schedule.md)

### Clients, gateway and commands

- [CPU per page in the gateway](gateway-cpu.md)
- [JVM startup](jvm-startup.md)
- [`arcstore dev`](dev-server.md)
- [Libraries of the TypeScript and Python clients](http-client-libraries.md)
- [The Java client beside an application's Netty](java-client-dependencies.md)
- [The HTTP API on every node](node-http.md)

### Security

- [Tokens and TLS](security.md)
- [Rotating the root token and the authority](credential-rotation.md)
- [What a limited token can learn](token-visibility.md)

### Formats and upgrades

- [Modules and terms](module-layout.md)
- [Format evolution](format-evolution.md)
- [One minimum version, and features instead of version numbers](minimum-version.md)

### Testing

- [The history checker](history-checker.md)
- [Checking every benchmark answer without storing documents](benchmark-checker.md)
- [The fault harness](fault-harness.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of 0.4.0](independent-check-0.4.0.md)
- [Seeded runs past an accepted loss](runs-past-a-loss.md)
- [Running the tests in parallel](parallel-tests.md)
- [A failed CI run did not name its cause](ci-failures.md)
- [The CI starved its own tests](ci-scheduling.md)
- [Running the code of the manual](running-the-manual.md)
- [Bugs that the simulator found](simulator-bugs.md)
- [Checking transactions across roots](checking-transactions.md)

### Measurements

- [Where the time goes](where-the-time-goes.md)
- [The fleet at 240, 260 and 1,000 nodes](fleet.md)
- [The results of the fleet before 0.4.0](fleet-before-0.4.0.md)
- [The fleet with checkouts](fleet-with-checkouts.md)
- [The page on twelve machines](twelve-machines.md)
- [The production profile: 0.2.0, a587be5 and PostgreSQL](production-profile.md)
- [One client, data in memory](one-client-figures.md)
- [Every operation, small and large](breadth.md)
- [YCSB as an outside client](ycsb.md)
- [What the fixes of 0.3.1 cost](cost-of-fixes.md)
- [Superseded performance tables](superseded-performance.md)

## Bugs

### Bugs: writes

- [Concurrent batches with one key timed out](concurrent-key-reuse.md)
- [An idempotency key expired early](key-expires-before-commit.md)
- [A keyed batch across partitions failed in a failover](keyed-batch-in-failover.md)
- [A large write on a slow link deposed each leader](large-write-deposes-leader.md)
- [Late batches of a failed `import` overwrote its rerun](late-write-after-timeout.md)
- [One root took all idempotency keys of its arc](one-root-takes-all-keys.md)
- [One write with an oversized position ended a node](oversized-position-in-write.md)
- [A clock that was ahead evicted the results of retries](result-eviction-clock.md)
- [A leader with a slow link was not replaced](slow-link-keeps-leader.md)
- [A repeated checkout got DRAINING after its item had sold out](repetition-after-sold-out.md)
- [The attempts of one large transaction refused each other](attempts-refuse-each-other.md)
- [A failed transaction named an operation that no serial order fails at](failed-part-holds-no-lock.md)
- [Concurrent puts blocked replication](puts-blocked-replication.md)

### Bugs: split roots

- [A node went on coordinating reads whose calls had ended](abandoned-reads-keep-running.md)
- [A backup during a split held half a batch](backup-torn-by-split.md)
- [A scan missed the children of a split that followed a later fence](split-after-a-later-fence.md)
- [One batch over many partitions stopped a node](batch-over-many-partitions.md)
- [`split` never ended behind a striped child](endless-stripe-split.md)
- [Expensive reads ended with UNAVAILABLE](expensive-reads-time-out.md)
- [The key of a batch across partitions could be used again](key-of-cross-arc-batch.md)
- [Large reads of a striped root failed beside light traffic](large-read-of-striped-root.md)
- [A batch across partitions committed after its call had ended](late-batch-across-partitions.md)
- [Shallow reads of a split root that get no partial result, or an early one](limits-of-partial-results.md)
- [A repeated read omitted the nodes of its earlier attempts](nodes-of-repeated-read.md)
- [Refused batches overloaded a split root](refused-batches-overload-a-root.md)
- [A full participant admitted batches, and a fenced one refused the batches of others](refusing-participant.md)
- [Hedges repeat the scans of shallow reads](repeated-shallow-scans.md)
- [A split root's page omitted documents](short-page-of-split-root.md)
- [A split copied the write results](split-copies-write-results.md)
- [An overloaded split root committed nothing](split-root-overload.md)
- [Reads of a written split root fail between distant nodes](split-root-reads-between-distant-nodes.md)
- [Stripes after the largest numeric id omitted some text ids](stripes-after-the-largest-number.md)
- [An unfinished commit outlived its participant](unfinished-commit-after-a-split.md)
- [Open: a waiting batch loses its position at each epoch change](waiting-batch-after-epoch-change.md)

### Bugs: placement and operations

- [The backlog metric missed most of a migration](backlog-metric.md)
- [An owner whose progress was unknown counted as caught up](backlog-of-cut-off-owner.md)
- [A returning replica counted as caught up](backlog-of-returning-replica.md)
- [A backup could hold a write whose outcome was not logged](backup-before-logged-outcome.md)
- [Backups, restores and exports gave up early](backup-restore-export-aborts.md)
- [Changes that waited for a dead node](blocked-membership-change.md)
- [`check-stop` passed although the remaining owners could not reach each other](check-stop-ignores-cut-link.md)
- [The dashboard showed hot arcs on an idle cluster](dashboard-false-hot-arcs.md)
- [The dashboard showed old data as current](dashboard-stale-data.md)
- [A node listened on loopback only under Debian's host entry](debian-host-entry.md)
- [A delayed `cluster set` undid a later one](delayed-administrative-request.md)
- [An abandoned resume ended a later drain](delayed-resume.md)
- [The runbook for growth, and ignored zones](growing-runbook.md)
- [A growth was reported complete while the joining node was empty](growth-without-the-joining-node.md)
- [`cluster start` failed on a removed node](local-start-after-removal.md)
- [Three bugs in lowering the replication factor](lowering-the-factor.md)
- [A node with a mistyped zone could not be removed](mistyped-zone-cannot-be-removed.md)
- [A node was ready without a vote in an arc that was moving off it](ready-without-a-vote-in-a-moving-arc.md)
- [A refused `resume` ended the drain](refused-request-took-effect.md)
- [A removal merged zones if the zone's other node lacked space](removal-beside-a-full-node.md)
- [A removal put three of five replicas into one zone](removal-concentrates-five-replicas.md)
- [A removal put two replicas into one zone](removal-merges-zones.md)
- [A repeated, interrupted or concurrent `cluster init`](repeated-cluster-init.md)
- [Repeated and concurrent operator commands](repeated-operator-commands.md)
- [Repeated chunks kept a move on a slow link from ending](repeated-snapshot-chunks.md)
- [A stop between a new term and its sync](kill-before-a-term-is-synced.md)
- [SIGTERM during a start exited with 1](sigterm-during-start.md)
- [Status and readiness showed faults as healthy](status-shows-faults-as-healthy.md)
- [A throttled move of a written arc started over forever](throttled-move-starts-over.md)
- [`--timeout` did not cover the calls to the controller](timeout-ignored-by-controller-calls.md)
- [A small arc size ended every node](unbounded-arc-count.md)
- [Nodes and gateways needed an executable temporary directory](unusable-temporary-directory.md)
- [Outages of zones, and maintenance](zones-and-maintenance.md)
- [A command whose reply was lost took effect twice](committed-command-ran-again.md)
- [A stopping node printed a stack trace](accept-during-shutdown.md)
- [A backup sent every attempt to the owner that had failed](backup-repeats-failed-owner.md)
- [Two backups into one directory both succeeded](concurrent-backups.md)
- [A full pipe on standard error stopped a node](full-standard-error.md)
- [`archive stop` dropped the last writes beside a clock that was ahead](archive-stop-clock.md)
- [One long index key left a root half restored](long-key-halves-restored-root.md)
- [A backup by the command of 0.3.1 lacked expiry times and indexes](old-backup-drops-expiry.md)
- [A second restore kept documents of an interrupted one](second-restore-mixes-moments.md)
- [The backlog was zero before a returned zone had its replicas](returning-zone-had-no-backlog.md)
- [`cluster wait` succeeded beside an owner that was down and behind](wait-beside-a-stopped-owner.md)

### Bugs: restarts and old disks

- [A chmod or a hard link made a restart count as a reboot](chmod-counts-as-reboot.md)
- [A connected client still depended on its seeds](client-depends-on-seeds.md)
- [A client that had seen a later epoch read from a fork](client-uses-fork.md)
- [A client used a node of another cluster](client-uses-other-cluster.md)
- [A copy that its seeds refused replaced the watermark](copy-refused-by-its-seeds.md)
- [A rebooted single node missed the erased end of its log](erased-log-end.md)
- [One foreign seed ended every member at its start](foreign-seed-stops-member.md)
- [The order of two histories was a guess](guessed-order-of-histories.md)
- [A `write` token could stop the cluster](invented-history-report.md)
- [The last node of a replaced cluster took every new client](last-node-of-a-replaced-cluster.md)
- [A lost report lets a fork's gateway stop the valid cluster](lost-fork-report.md)
- [`cluster recover` reused versions on old disks of rebooted machines](override-on-unmarked-old-disks.md)
- [Three failures of `cluster recover`](recover-command.md)
- [`cluster recover` failed while an emptied owner copied its arcs](recover-fails-while-copying.md)
- [`cluster recover` did not name the way out for an arc without a replica](recover-omits-arcs-without-replica.md)
- [A refused start replaced the watermark](refused-start-replaced-watermark.md)
- [Open: an owner that restarts after its demotion completes no majority](restart-after-demotion.md)
- [Seeds that are not the address of one node](seed-names.md)
- [A stale leader and one old disk stopped an arc for good](stale-leader-with-old-disk.md)
- [The proof against a fork was guessed or forgotten](unrecorded-fork-proof.md)
- [Two emptied owners rewind an arc to a lagging third](emptied-majority-rewinds-arc.md)
- [A witness of old disks was ignored if it answered after 1 s](late-witness-was-ignored.md)
- [A power cut made a new member look like evidence of old disks](power-cut-forgot-a-member.md)

### Bugs: storage

- [Slow syncs on all nodes failed every write](slow-syncs-stop-all-writes.md)
- [Without a free inode, deletes freed nothing](compaction-without-inodes.md)
- [The end of an open RocksDB](database-shutdown.md)
- [A deleted store ended a running node](deleted-store-ends-node.md)
- [A clean stop wrote erased text to the log again](erased-text-returns-at-a-stop.md)
- [A save that ran out of space ended the node](full-disk-ends-a-saving-node.md)
- [Inodes, quotas and deletes on a full disk](hidden-disk-limits.md)
- [Key ticks kept the log from being emptied](key-ticks-delay-log-purge.md)
- [Restarts on a full disk needed more than the ballast](restart-on-a-full-disk.md)
- [Scans skipped documents in an evicted empty interval](stale-empty-interval.md)
- [A full disk ended a node with LANGUAGE=de](translated-errno-messages.md)
- [A truncated manifest made RocksDB delete intact tables](truncated-manifest-deleted-tables.md)
- [A failed copy of a log segment kept deleted text](leftover-segment-copy.md)
- [The ballast took back the inodes that it had released for a flush](refill-takes-inodes-of-a-flush.md)
- [The index of a table exceeded the memory of a node](table-index-exceeded-memory.md)

### Bugs: damage

- [Arcs that no command brought back](arcs-without-a-state.md)
- [A lost part of a batch was readable in the coordinator's log, and saved nowhere](batch-parts-in-the-coordinator-log.md)
- [`check-stop` passed for the only intact owner](check-stop-counts-damaged-replicas.md)
- [A child that was created again forgot its parent's loss](child-forgets-loss.md)
- [A child inherited a loss that had ended](child-inherits-ended-loss.md)
- [A damaged leader refused patches although two owners were intact](damaged-leader-refuses-patches.md)
- [A deleted manifest took its copy with it](deleted-manifest-lost-its-copy.md)
- [A node exited instead of restarting empty after its stores were deleted](deleted-stores-during-a-salvage.md)
- [`import` stored documents from damaged gzip data](import-damaged-gzip.md)
- [A leaderless child of a lost split never got a row](leaderless-child-of-a-lost-split.md)
- [Log damage after a split also dropped the writes before it](log-gap-after-a-split.md)
- [A crash during a snapshot dropped the entries after an old log gap](log-gap-before-a-snapshot.md)
- [The end of the log had no parity during a sync](log-tail-without-parity.md)
- [A log lived only as long as its state machine](log-without-state.md)
- [A salvage lost puts that two logs held](logged-puts-in-a-salvage.md)
- [A controller that had lost epochs left fences closed, and used their numbers again](lost-drain-leaves-fences.md)
- [A lost last segment went unnoticed without the manifest](lost-last-segment.md)
- [An arc that had lost the entries of its move was not reported](lost-move-is-not-reported.md)
- [A missing log segment ended the node](missing-log-segment.md)
- [An accepted loss rewound one arc, while others trusted its numbers](numbers-after-lost-commits.md)
- [The instructions for saved files deleted acknowledged puts](order-of-saved-files.md)
- [An accepted loss deleted readable blocks of damaged tables](readable-blocks-of-damaged-tables.md)
- [A moved child blocked the recovery of its parent](recovery-beside-a-moved-child.md)
- [An owner that was removed during a suspension blocked the salvage](removal-during-suspension-blocks-salvage.md)
- [A removed node hid its saved files](removed-node-hides-saved-files.md)
- [The check of a salvage demanded the copy of a removed owner](salvage-check-and-removed-owners.md)
- [An owner that missed a salvage served the emptied documents](salvage-entry.md)
- [A salvage failed beside a slow owner, and saved documents twice](salvage-on-a-slow-disk.md)
- [A scrub did not compare extents](scrub-ignores-extents.md)
- [A second loss of the store ended the process](second-loss-of-a-store.md)
- [An unverified node kept the only copy](unverified-node-keeps-only-copy.md)
- [A quarantined store and lost log records raised no alert](worst-damage-raised-no-alert.md)
- [An accepted loss undid writes that a client had seen](writes-seen-before-their-outcome.md)
- [Tables were deleted when the manifest's checksum was lost too](manifest-without-witness.md)
- [A kill during a save left an invalid line](partial-saved-line.md)

### Bugs: clients, gateway and commands

- [Aborted TLS connections logged warnings](aborted-connection-warnings.md)
- [Arguments that are not UTF-8](arguments-not-utf8.md)
- [A callback that blocks the Java client](blocked-callbacks.md)
- [Closing a client stranded calls](client-close-strands-call.md)
- [Open: a client that cannot reach a leader cannot write to its arcs](client-cut-from-leader.md)
- [Copies of large calls filled a client's slow link](copies-on-a-slow-client-link.md)
- [A flag with an empty value was read as false](empty-flag-value.md)
- [JSON escapes in member names and in coordinates](escapes-in-names-and-coordinates.md)
- [A gateway closed connections whose writes were in progress](eviction-of-active-requests.md)
- [An export and import dropped the spaces around a document](export-round-trip-whitespace.md)
- [An idle gateway stayed on an isolated node](gateway-on-an-isolated-node.md)
- [Valid requests that a gateway refused or cut off](gateway-refused-valid-requests.md)
- [Request heads without a token exhausted the heap](http-heads-exhaust-heap.md)
- [Writes stalled on a dropped idle connection](idle-client-connection.md)
- [Idle clients filled the connection limit of every node](idle-clients-exhaust-connections.md)
- [`import` named a valid line](import-names-valid-line.md)
- [An oversized coordinate hung a gateway](long-coordinate-hangs-gateway.md)
- [Long cursors stopped nodes](long-cursor-positions.md)
- [A long upload never succeeded](long-upload.md)
- [A call with a null coordinate never ended](null-argument-hangs-call.md)
- [One slow host name blocked all new connections of a client](slow-host-lookup.md)
- [A dead connection with a full socket was never replaced](stalled-client-connection.md)
- [A small stalled frame never closed its connection](stalled-small-frame.md)
- [A gateway cut off clients that were still reading](steady-reader-dropped.md)
- [A restart erased the evidence of old disks](stored-evidence.md)
- [A limit of 0 had no cursor, and large bounds were refused](subring-limit-and-bounds.md)
- [Dictionary training blocked the collector](training-blocked-the-collector.md)
- [Trickled bodies held a gateway's memory for good](trickled-bodies.md)
- [Unknown quantities were shown as nearly zero](unknown-is-not-zero.md)
- [An unknown outcome blamed a scrub that had not run](unknown-outcome-message.md)
- [A client could not write while only the nodes reached the leader](unreachable-leader.md)
- [Unread small responses made a gateway refuse everyone](unread-small-responses.md)
- [Lost and malformed standard output](unreported-output-errors.md)
- [A stale version matched after `export` and `import`](version-matches-after-import.md)
- [Wide reads exhausted the heap of a gateway](wide-reads-exhaust-gateway.md)
- [The history of many arcs exceeded the header limits of HTTP libraries](history-header-of-many-arcs.md)
- [Responses were lost after a client's half-close](half-closed-http-connections.md)
- [A command spent its timeout on its own start](command-start-in-timeout.md)
- [An import beside a unique index failed on a valid file](import-unique-index.md)
- [Python reported a committed transaction as refused](python-unreadable-result.md)
- [Starting clients exhausted the heap of their seeds](topology-replies-exhausted-heap.md)

### Bugs: security

- [Wrong results of the certificate commands](certificate-command-results.md)
- [A commented-out certificate was trusted](commented-out-certificate.md)
- [The dashboard kept an unusable token](dashboard-unusable-token.md)
- [A gateway kept its tokens after `cluster recover`](gateway-tokens-after-recovery.md)
- [Three wrong answers that involved issued tokens](limited-token-answers.md)
- [Tokens with long prefixes exhausted the heap](long-token-prefixes.md)
- [A client with a limited token kept using snapshots of all machines](prefix-token-cannot-report.md)
- [A prefix token could probe a foreign root](probe-of-foreign-root.md)
- [A revoked token worked again after a kill](revocation-lost-in-crash.md)
- [A gateway accepted revoked tokens in two places](revoked-token-in-open-upload.md)
- [One node's refusal of a token failed the call](skipped-node-refuses-root-token.md)
- [`token list` and `token revoke` failed with a pipe as the token file](token-file-read-twice.md)
- [Truncated CA and token files were loaded](truncated-credential-files.md)
- [A node loaded certificates with which it could not work](unusable-certificate-loaded.md)
- [A waiting read of a feed outlived its token](feed-wait-outlives-token.md)
- [A gateway named the prefixes of its own token](gateway-names-own-token.md)
- [A node started on a truncated root token](truncated-root-token-at-start.md)
- [A query named the owners of a foreign root](query-names-foreign-owners.md)

### Bugs: formats and upgrades

- [The first write after a finalization had no deadline](no-deadline-after-finalization.md)
- [An accepted loss undid a write from before the finalization of an upgrade from 0.2.0](outcomes-before-finalization.md)
- [`cluster recover` was unsafe or impossible before a finalization](recover-before-finalization.md)
- [A rollback to 0.2.0 deleted a retained range](rollback-deletes-retained-range.md)
- [A salvage, a removal and the finalization waited for each other](salvage-blocked-before-finalization.md)
- [After a rollback, one member name made backups unrestorable](surrogate-name-before-finalization.md)
- [Valid writes got 400 during a finalization](writes-refused-during-finalization.md)
- [Commands of 0.3.1 took every upgraded node for unreachable](old-clients-get-no-status.md)

### Bugs: testing

- [The locality check refused a documented list of nodes](locality-check-of-hedged-pages.md)
- [The seeds stopped finding a planted bug](seed-sensitivity.md)
- [New seeds for 0.4.0](seeds-for-0.4.0.md)
- [Two checks of `FaultHarnessIT` could test nothing](harness-old-disk.md)
- [The promises against the manual of 0.4.0](promises-of-0.4.0.md)
