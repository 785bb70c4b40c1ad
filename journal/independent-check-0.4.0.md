# An independent check of 0.4.0

A separate driver recorded the HTTP calls of 20 clients to real processes under faults, and a checker compared the record with the
guarantees and the guides. The driver and the checker share no code with the fault harness, and are not in the repository. **They found no lost write and no wrong answer.**

## Faults

Five nodes (`--memory 1g`, C1 compiler only) and a gateway shared 8 cores of a busy machine. A feed with two shards, an archive, a unique index and an index within roots were on.
Over half of the successful calls went to the HTTP API of the nodes. The load was about 100 to 200 successful calls per second, for about three minutes.

Each run has 15 faults, 12 of them in a random order, and most on a leader of the hot seller: a kill during that seller's split; a kill of one node, of two, and of all; a reboot of all, with the gateway;
an empty disk; SIGTERM; a short pause and one of 13 s; a network partition; an added node; a removal with a kill; an import with a kill; `drain --all` with a kill; and the drain
of one node while another is paused. On two other clusters, a node is killed during a restore, and during the bulk load of `bench`.

## Promises

The counts are those of seed 5.

| Promise | Cases |
|---|---|
| Acknowledged writes stay, deletes do not return, and reads, pages, cursors, batches and conditions are linearizable | 9,780 reads and 4,406 writes in 208 roots, 4 of them split |
| A checkout is in all of its roots or none, never oversells, and returns stock values in real-time order | 1,593 acknowledged, 22 with an unknown outcome, 136 sold-out answers |
| A page is a snapshot of stock and orders, and a transaction of gets sees whole checkouts | 624 pages, 810 transactions |
| An idempotency key has one effect and one result | 1,026 repetitions, 159 concurrent duplicates |
| A refused request has no effect | 752 checkouts, and all refused writes of the first row |
| A drain refuses writes and serves reads, and `resume` is refused while a node is paused | 655 writes in 2 drains |
| The feed has each change once, in order and without a gap, and its mirror equals the export | 56,971 changes, with 313 orders above 4 KiB in the hot seller |
| A unique index has no duplicate, and queries see acknowledged writes | 418 commits, 254 refusals, 1,080 queries |
| No document expires early, and a renewed one stays | 302 expiries, 31 renewals |
| A restore to the commit time of a checkout has no partial transaction, and equals the feed up to that time | 2 moments, 51,311 documents |
| An import and a bulk load are complete after a kill | 40,000 and 87,760 documents |
| Expired and revoked tokens are refused, and the audit log has each successful administrative command, also after restarts | 274 calls, 23 commands |

Each run also corrupts its record in 24 ways, such as a partial checkout, a stale read and an early expiry, and fails unless the checker reports each.

## Runs

| Seed | Commit | Result |
|---|---|---|
| 1 | f6508969 | No violation, with 14 faults and no bulk load. One corruption went undetected because it changed nothing: it delayed the final read. It now delays an outdated one. |
| 2 | 604f4459 | Not checked. The driver chose a moment for the restore before its lagging feed consumer had that change, which arrived later. It now waits. |
| 2 | d7e5cd49 | One check was wrong: it compared the bytes of two bulk loads, whose profiles and carts depend on the start time. It now compares only the presence of those. No other violation. |
| 3 | 9a2961d6 | Passed |
| 4 | 73c7085d | Passed |
| 5 | e3eeda07 | Passed |
| 6 | ada2fe7f | Passed |
| 7 | 67dbc765 | Passed. Later commits change only documents. |

## A slow feed behind a load balancer

A consumer that called a random node for each page got about 10 changes per page, whatever its `limit`, and fell 113 s behind after the import. Its waits after calls to stopped nodes added to that.
With about five pages per node, pages reached 1,000 changes and more. The likely cause is that the read-ahead stays on the node of the previous page, and a new reader answers with its first changes. This is not fixed.

## Not checked

The client libraries, TLS, roles and prefixes, S3, backups, upgrades, full, damaged or old disks, the loss of unsynced data, clock errors, overload, automatic splits,
index builds under load, locality, latency, and more than six nodes. A reboot here only deletes the node's file in `/dev/shm`.
