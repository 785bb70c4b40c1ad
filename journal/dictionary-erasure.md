# Deleted text stayed in compression dictionaries

**Found by** an independent review of the promises. Release 0.2.0 erased deleted text within 48 hours. In 0.3.0, a value that five roots had shared could stay in a dictionary for good,
on every node.

| Option | Verdict |
|---|---|
| No dictionaries | The least code, but the files would grow from [32% to 58%](compressed-values.md) of the JSON. An upgrade would fill a disk that is more than half full, and then never erase. |
| Replace the shared dictionary | Snapshots and idle or stopped nodes would bring old ones back. |
| **Each node trains and replaces its own** | No protocol. The text of a dictionary was in that store at a time that the store knows. |

`DictionaryEraser` has the steps. A dictionary of 0.3.0 has no training time, and is replaced at the first start. That release ignores the new key,
and sends plain snapshots to a node that names no dictionaries, so a rollback and a mixed cluster need no format version.

**Cost.** Every 18 to 24 hours a node trains, rewrites its documents at 16 MiB/s and compacts all tables. That compaction also counts as the one for the deadline. If the sample has not changed, the
dictionary is the same and nothing is rewritten. Snapshots carry plain JSON as in 0.2.0, about three times the bytes, so a move takes that much longer at the same migration rate.
Every node trains during a load, not only the first. One erasure on an idle node with 262 MB of JSON in 42 MiB of files took under 10 s and 7 s of CPU, and wrote 204 MiB. Moves and load were not measured.
With a deadline of 4 s, its export was complete after four kills.

**A regression.** An independent tester showed that a node with 110 large roots got no replacement, because the holdout took all of them. It stored everything plain, and filled its disk.
A replacement now trains on the holdout too. A node that is left with fewer than five roots still has no dictionary.

**Tests.** `CompressedValuesTest` searches all files for the text, which it finds before the erasure. It covers a store that is left too small for a dictionary, a dictionary without a time,
and a snapshot and an import that still need the old one.

On three nodes of 0.3.0 with a deadline of 20 s, nine files still held overwritten text after 40 s. After a mixed cluster, a rollback and the upgrade, none did, and the export was complete.

## A second review

| Finding | Fix | Test in `CompressedValuesTest` |
|---|---|---|
| A training could add a dictionary again during its erasure. New values then used it, and became unreadable with its deletion. | The deletion skips a dictionary that was added since the erasure began. | `dictionaryThatIsAddedAgainDuringItsErasureStaysReadable` |
| A full disk stopped the rewrite, although compactions had room. | It rewrites and compacts one table at a time. | `dictionaryIsErasedOnAFullDisk` |
| A slow snapshot delayed the erasure without bound. | It is refused after an eighth of the deadline, and requested again. So a move of one arc that takes over a day may never end. | `unfinishedImportIsRefusedInsteadOfDelayingTheErasure` |
| Unrepaired damage delays the erasure. | None exists. A damaged table can hold the last copy of a document, in a block whose read error may end. That block cannot be rewritten now, nor read later without its dictionary. | `dictionaryIsErasedDespiteUnrepairedDamage`, an expected failure |

These cases are safe, by reading:

- A crash keeps a prefix of the batches, and the rewrite is flushed before the deletion. An ingestion is durable at once, but the node flushes before it, and with that its dictionary.
- A step reads and rewrites under the write lock, so it undoes no write or delete.
- The compaction waits for older snapshots.
- Release 0.3.0 may use an old dictionary again, but the rewrite starts over at each start.
