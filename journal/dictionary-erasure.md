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
Every node trains during a load, not only the first. None of this was measured under load.

**A regression.** An independent tester showed that a node with 110 large roots got no replacement, because the holdout took all of them. It stored everything plain, and filled its disk.
A replacement now trains on the holdout too. A node that is left with fewer than five roots still has no dictionary.

**Tests.** `CompressedValuesTest` searches all files for the text, which it finds before the erasure. It covers a store that is left too small for a dictionary, a dictionary without a time,
and a snapshot and an import that still need the old one.

On three nodes of 0.3.0 with a deadline of 20 s, nine files still held overwritten text after 40 s. After a mixed cluster, a rollback and the upgrade, none did, and the export was complete.
