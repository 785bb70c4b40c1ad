# Indexes within a root

## Problem

A seller's open orders needed an index that the application kept by hand. The targets: a query sees every acknowledged write and contacts only the owners of its root, the newest 50 of 5 million orders in a split root
take at most twice that root's page, and an indexed write costs at most 1.5 times the CPU.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where an entry is | A hidden row of the arc of its document, in the same change set | In the primary partition of the root: every order would be a transaction, through one leader. |
| Its key | Root hash, index id, values, owner position | With the partition in it, a split would rewrite every row. With the owner first, there is no order by values. |
| A query | A `Scan` with an `IndexScope`, whose positions are those of the entries | A protocol of its own would repeat the validation, intents, memory shares and merging of `ReadAttempt`. |
| A recursive delete | Readers compare each entry with its document, and a sweep deletes the stale rows | Enumerating the subtree in the write would make its cost unbounded. |
| The build | The leader reads a snapshot, omits what a `ChangeWatch` saw changing, and logs the rows with the next position | A build on each replica: they would differ at one log index, which checksums and snapshots compare. |
| Intents | They carry their rows. A build waits for those that are older than its index. | Deriving rows at the finish: a key that is too long could no longer be refused. |
| Readiness | The controller polls the leaders, and records `ready` once all arcs are complete | Reports from arcs: they would need retries across leader changes. A complete index is inherited by splits, so polls need not be of one moment. |
| A salvage or an accepted loss | The arc builds again and sweeps all its rows | Finding which rows were lost: the documents of lost rows are unknown. |

## Partitions on one node

The rows of a root's partitions interleave on a node that has several. A query of a partition passes the keys of the others, and counts them: once they fill its limit, it stops and reports how far it is complete.
So each partition reads about `limit` keys, whatever the others hold. If those keys were stale, the merged page is short, and the reader continues from that position.
Snapshots and sweeps of a partition still pass the keys of its neighbours.

The first version scanned all 30 partitions for each query, which took three times the seller's page. A client now remembers the first entry of each idle partition (`EntryBounds`), and only validates the version of those that cannot contribute.

## What went wrong

- The finish of a transaction evaluates a large patch again. With the listeners of indexes, a long key failed that evaluation, and the finish took it for a lost document. A finish now derives no rows.
- `IndexSweep` was a record with an array, so equal states of replicas compared as different.
- A put after the recursive delete of its own position kept its "unchanged" entry out of the change set, and the sweep then took the old one.
- The snapshot reads of checkouts were added beside this work, and would have taken a scan of entries for one of documents. A query now never uses them, and a node refuses the combination.

## Checks

The seeds 2,000,000 to 2,999,999 create and delete indexes under all faults, record their queries in the history, and compare the rows of every replica with its documents. `PlantedIndexBug` has ten defects, which the scripts of `IndexTest` catch.
The fault harness records queries too, rebuilds an index throughout, and compares each audited root with its export.

## Figures

`scripts/benchmark-indexes`, once: 12 nodes and the client on one machine with 32 cores, and 5 million orders in 30 partitions, which get 2,000 new ones per second. Each row has three rounds.

| Measure | Without | With | Target |
|---|---|---|---|
| CPU of all nodes per write at 10,000 writes/s, in µs | 1,059, 600, 613 | 1,130, 963, 797: 1.07, 1.61 and 1.30 times | 1.5 times |
| Median of the seller's page, and of its newest 50 open orders, in ms | 1.93, 1.82, 1.73 | 3.46, 3.53, 3.57: 1.79, 1.94 and 2.06 times | Twice |
| p99 of other pages, before and during the build of 41 s, in ms | 5.1 | 3.3 | Within budget |

The first round of writes was still warming up, and each window with an index precedes its window without one.

A second run warmed both cases up for 8 s and measured for 8 s, on 26 cores of a disturbed machine. A write took 666, 636 and 585 µs without the index, and 1,253, 803 and 782 with it: **1.88**, 1.26 and 1.34 times.
The query took **2.005**, 1.88 and **2.06** times the page. We found no small change for either: the write must read its previous document and store two more keys on each replica, and the query validates 30 partitions.
