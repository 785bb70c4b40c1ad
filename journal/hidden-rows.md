# Hidden rows

## The problem

Transactions, idempotency keys, indexes, expiry and feeds each need state that changes atomically with documents, follows them through splits and moves, and is too large for the heap.
Write results were stored per arc and copied at each split, and that limited a root to 350 keyed writes per second. Some of the new rows are written and deleted at the full write rate.

## The key

A row has an owner position and belongs to the arc that contains it.

| Question | Options | Choice |
|---|---|---|
| Stripes | Give rows the key prefix of their stripe, as documents have | Rejected. Only an interval without documents is striped, but it can have rows: the keys and changes of deleted orders. The split would have to move them, up to a million after a bulk delete. |
| | Start the stripes above the highest owner of any row | Rejected. Finding that owner means scanning a root's index and changes while the arc applies nothing, and one `check` of a high id would block the split. |
| | **No key prefix; every reader tests the owner** | Chosen. Stripes on one node interleave, as the partitions of a root do anyway in an index. |
| Families that sort by second | The second first | Rejected. A snapshot of one arc would seek once for each second on the node: 2.6 million times with expiries over 30 days. |
| | **One byte of the root hash, then the second** | Chosen. An arc's rows lie in a few buckets. Reading one second costs one seek per bucket, 256 plus the number of arcs in the whole cluster. |

So there is one way to find an arc's rows: scan one range per family, and filter. A page of that scan counts the rows of other arcs too, so that no step is unbounded.

## A column family or a key prefix

`RowLayoutBenchmark` runs a bare RocksDB with a node's options and 256 MiB, on 2.4 million documents. For 60 s it writes 25,000 checkouts per second. Each adds an order and a key, deletes an old key,
and adds an intent that the next batch deletes. One thread reads random roots. The three rounds alternated, on two cores of a machine that was also compiling, so compare within a round.
In these runs the rows' own family still had the options of the documents, with their prefix filter.

| Layout | Page p50, µs | Page p99, µs | Key lookup, µs | Written, GB | Compaction CPU, s | Scan of all intents, ms |
|---|---|---|---|---|---|---|
| No rows | 57, 44, 60 | 163, 117, 204 | | 2.0, 2.1, 2.1 | 12, 10, 12 | |
| Key prefix | 67, 55, 65 | 190, 158, 181 | 6.9, 4.6, 5.3 | 2.7, 7.8, 5.4 | 21, 53, 41 | 347, 93, 334 |
| Column family | 60, 49, 58 | 168, 130, 195 | 2.6, 2.2, 2.5 | 3.6, 3.9, 3.8 | 30, 27, 30 | 68, 88, 56 |
| Key prefix, with change rows | 57, 68, 64 | 160, 190, 182 | 5.1, 6.1, 5.4 | 8.2, 6.2, 7.1 | 53, 50, 50 | 104, 206, 210 |
| Column family, with change rows | 54, 64, 59 | 150, 184, 166 | 3.1, 4.8, 4.0 | 7.4, 5.4, 6.4 | 48, 43, 47 | 121, 368, 164 |

The column family had the faster median page and key lookup in all six pairs, and wrote less in five. Without change rows, its median page is within -4% to +12% of a store without rows, and that of the key prefix 8% to 26% slower.
It also keeps rows out of the estimate of garbage, which would otherwise start full compactions, and out of the rewriting of compressed values.

- Wrong guess: that the key prefix would win on effort, since salvage works on one column family. A first byte that no document has lets every key name its family, and the salvage changed in five lines.
- Neither layout avoids tombstones. Scanning 2,500 live intents took 56 to 368 ms in both. So a replica should scan its intents only when it opens, and keep them in memory.
- The families flush together, so rows make the documents' files smaller and more frequent. That is probably much of the extra bytes; we did not separate it.
- Release 0.3.1 cannot open a database with a third family, so the first row creates it. The writer then waits for the flushes that listed only two.

## Deleting the rows of an extent

| Option | Result |
|---|---|
| A range tombstone | Wrong where other arcs interleave, and with thousands of arcs that is every bucket. |
| A filtered scan inside the batch | A stripe of a hot root has 2 million keys. That would stop the writer for seconds, with a batch of over 100 MB. |
| **A record in the batch, and point deletes in the background** | Chosen. It runs on the thread of the flushes, so the next flush waits for it, and a start repeats it. Every caller already flushed before it used the extent again. |

A retained range without a stripe can overlap stripes that the node owns. Its documents have another key prefix, but its rows do not, so a purge names the extents that it spares.

## Damage

A lost block of rows is a range of encoded keys, which several arcs can share, so no arc could clear its mark. Marks are therefore intervals of owners, rounded to root hashes or buckets, with one copy for each stripe number.
Marking the documents instead would have been less code, but accepting the loss of one key would then have emptied documents.

A salvage copies no rows. It prefers an owner whose rows are intact, and otherwise deletes the marked ones, since older versions can appear under a mark.
So three owners that are all damaged in rows, each elsewhere, lose the marked rows of one of them.

## Tests

Seeded runs with change sets derive two rows from each document, damage rows, and check them on every replica. Their first 300 seeds found one bug: the controller's extent lies in the last bucket, so its snapshot
scanned other arcs' rows, continued "after" a position that is its own start, and sent its documents twice.
