# An accepted loss deleted readable blocks of damaged tables

An independent tester found it. On one node, an old table had 160 KiB of damage and a newer one was missing. `scrub --accept-loss` deleted 278 current documents
from intact blocks of the old table, and saved none of them.

## Cause

A [table salvage](table-salvage.md) rewrites only the documents whose lookup succeeds. The filter of the missing table has false positives, so about 1% of the other table's keys
were marked instead. Their values were then only in `damaged/`, which nothing read, and which is deleted with the last mark.

The same gap made a read error permanent if it outlasted the table salvage: the block was readable again by the time an operator accepted the loss, and was deleted unread.

## Fix

`ReadableVersionCursor`, from which `DocumentSaver` reads, merges the database with the blocks in `damaged/` that are readable at that moment, and yields the highest version of each position.

| Option | Result |
|---|---|
| Write such documents into the database, under their marks | It does not cover a read error that ends later. Not built. |
| Remove the marks once the block is readable again | The Java reader of a table hides its tombstones, and compactions reset the sequence numbers of the other tables. A deleted document could return. Not built. |
| **Read `damaged/` when saving** | Chosen. The documents come back by `import`, after the operator has checked them. |

So a read error beyond parity that outlasts the table salvage still needs another owner or the operator, but it loses no document.

Twins: we checked what else an accepted loss deletes. Logged writes were the other gap; see [logged-puts-in-a-salvage.md](logged-puts-in-a-salvage.md).

Cost: saving scans the damaged tables once for every 1,024 emptied ranges.

Tests: `SalvageTest.intactBlocksOfARemovedTableStayReadableUnderTheMarksOfAnother` and `blockWhoseReadErrorEndsAfterTheSalvageIsReadableUnderItsMark`.
