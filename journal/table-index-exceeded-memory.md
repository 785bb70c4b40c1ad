# The index of a table exceeded the memory of a node

Found by a tester on release 0.3.1.

## Symptom

Puts and gets of compressible documents with coordinates of 1,000 bytes took a node with `--memory 512m` to 1,178 MiB. A received snapshot also exceeded the limit.

## Cause

A table had one index block, with a whole key for each 8 KiB of documents before compression. It was built in memory, and was larger than the block cache, so each reader
loaded its own copy. A snapshot is one table of any size.

## Fix

The index has partitions of 16 KiB, which bounds what a reader loads. Only every 16th key in it is whole, which shrinks what a writer holds:
from 1,017 bytes per block to less than 100 with these coordinates. RocksDB reads both settings from the table, and release 0.3.1 has the same version of it, so the format needs no gate.
A node that was rolled back to 0.3.1 read such tables, and its scrub found nothing.
Splitting a snapshot into several tables was not tried: a prepared import names one file, so that would change the format.

| Peak resident MiB at 512m, one run each | Before | After |
|---|---|---|
| One node, after the puts | 815 | 372 |
| The same, after 32 readers | 1,178 | 372 |
| A node that has received snapshots, after 32 readers | 554 | 360 |

## Cost

A lookup in a table reads one more block from the cache, and decodes up to 16 keys. In `PageBenchmark` with 20,000 shoppers, two alternating runs each, a page from the block cache took 47 and 48 µs against 47 and 55 before, and a write 11.6 and 11.9 µs against 11.8. Cold reads were not measured.
A damaged partition is found at its first read instead of at the start. Without the copy and the parity it costs only its own documents.

A writer still holds the whole index of its table, and a filter is still one block. Both grow with the size of a snapshot.

## Test

`TableIndexTest` checks the size and the partitions of the index, and damages a partition with and without its copy.
