# Filters, counts, multi-gets and scans

**Problem.** A back end had to transfer 33 MB to count one seller's open orders, sent 30 requests for a listing, and exported every document to visit the profiles.
A new read option touched 19 files, because the store and the cache each had a loop that selected documents. Long scans ended by a deadline, which left
[two](repeated-shallow-scans.md) [known issues](limits-of-partial-results.md).

Unless a figure says otherwise, it is from three nodes and their client on four cores of a machine with a load average of 50 to 90. Orders have about 330 bytes.

## One selection, one selector

`Scan` has a nullable `Selection`. Routing copies it without reading it, `ScanFilter` applies it to one document, and `DocumentSelector` runs it over a source: the store or the cache.
A new option needs `Selection`, `ScanFilter`, `SelectionFields`, `SelectionOptions` and the OpenAPI document, and a parameter in each client.

The field is `@Since(SELECTIONS)`, because 0.3.1 skips an unknown field and would return every document. A plain scan has no selection, so its bytes are unchanged.
Decoding a page's request, selecting from the cache and encoding the reply took 1,971, 2,072 and 2,190 ns before, and 2,023, 2,391 and 2,259 ns after, alternately. That is about 0.1 µs more.

A filter may read the cache, for 256 steps, but only a plain scan fills it. A projection alone does not fill it either, which would need the whole documents beside the projected ones.

## Counts across partitions

| Option | Result |
|---|---|
| Each partition returns a number | Rejected. Stripes reach their work limits at different keys, so the numbers have no common cursor. A limit needs the position of the last match, and an intent needs to know whether the old document matched. |
| Partitions return keys, and the coordinator counts | Chosen. Merging, cursors and intents need no further code. |

**Cost.** A filtered count of 100,000 orders took 340 to 445 ms in a split root, and 120 ms before the split, both while pages were served. The keys outgrow two reservations, and each new one repeats the scan.
An unfiltered count there ends with a cursor after about 75,000 keys. Not tried: a number from each partition that has no intent and no suspension.

## A work limit in keys

`WorkLimit` allows 8 slices of 4,096 steps to a read that only skips, and 128 to one with a selection. Stripes share that, and each conflict of a read divides it by four, so that it fits a commit pause.
The coordinator no longer resumes a suspended partition. A sequential attempt ends its remaining subrings with a cursor once one has reached the limit.

All four expected failures of `ExpensiveReadTest` ended. Hedges still repeat a scan, but a short one. Three tests described the deadline, and now describe the limit.

**Cost.** A shallow read above 30,000 to some millions of deeper documents was complete before, and now has a cursor. Cheap subrings of a sequential attempt can be deferred too.

**Found by the simulator.** Its slices can have one step, so pages of 20 orders got a cursor that the history cannot express. A read without a selection now passes at least 256 keys.

## The speed of a count

The target is twice PostgreSQL's scan of a `jsonb` table, which took 21 to 28 ms for 100,000 orders, with or without its parallel workers.

| Step | Median |
|---|---|
| One thread | 205 to 265 ms |
| Stop at the first occurrence of a member, if a vectorized search shows that its name cannot repeat | About 120 ms. Walking the JSON had been the largest part of the profile. |
| `ParallelCount` on three threads | 56 ms; 156 ms in a run at a load average of 87 |

On an idle machine with 32 cores, one run of `scripts/benchmark-reads` gave 31.7 ms, and 26.5 ms for PostgreSQL. The runs of the table did not alternate. After the second step the profile is flat: LZ4, four JNI calls per key, and the iterator. PostgreSQL reads uncompressed, parsed rows, so one thread cannot come near it.

`ParallelCount` knows nothing about the keys. A slice that does not finish its piece halves the rest, between its start and its last key, and the earliest pieces run first.
Dividing the interval evenly at the start was rejected: a count that reaches its work limit could then report only the first thread's share.
A node that served pages first used one thread. Pages beside four endless counts or scans had a median of 1.38 to 1.49 ms and a p99 of 5.1 to 5.6 ms; alone, 1.11 to 1.47 and 3.3 to 5.5.

### Beside pages, and in stripes

Beside pages, a count now gets half of the threads if no other long scan is running (`LongScanThreads`). In a split root, 10,000 keys outgrew the small reservation of each stripe and then the medium one of the coordinator,
whose sequential attempt scanned the stripes in turn. A stripe whose first slice has a match now starts with the medium size, and the parallel attempt of a filtered count gets four times that.

`scripts/benchmark-count`, one run each, on 26 cores of a disturbed machine that also ran another benchmark. Medians in ms:

| | Before | After |
|---|---|---|
| Unsplit and alone, which no change affects | 79 | 100 |
| Unsplit, beside pages | 231 | 113 |
| Four stripes, alone | 297 | 190 |
| Four stripes, beside pages | 308 | 159 |
| Page p99 beside those two | 4.6 and 6.4 | 4.9 and 5.2 |

The second row is the gain of the threads, and the next two that of the reservations. In the simulator, with tiny slices, the stripe's reservation gained nothing by itself (250 and 260 ms), and both together gave 160.
**All rows miss the target of 53 ms.** A stripe still uses one thread, and two stripes on one node take turns.

## Multi-get

It is one ordinary read for each coordinate, 64 at a time, so it needs no new message and works before the finalization. The reads share their system calls.
From TypeScript 30 roots took 1.43 ms and one get 0.89 ms; from Python 1.60 and 0.90 ms. A message for many roots was therefore not tried.

The first version had no bound on the sum of unfinished calls, each of which may collect 16 MiB. `PartialResultBudget` refuses a large one with `OVERLOADED`.

## Scans

A scan is the walk of an export, with the pattern on the node, which skips to the next possible match. A segment is a range of root hashes.

- A token with a prefix above the root depth has no interval, so the node authorizes the pattern. The boundary of a suspension shows only a hash and segments of the pattern, never a foreign key.
- That was not enough. The gateway scans with all arc boundaries, so a page that ended after 64 arcs inside a foreign split root had a foreign coordinate in its cursor. Each step now skips to the literal prefix of the pattern, or to the next hash.
  A depth or a count also suspends at a boundary from any key, so the node refuses them to such a token.
- An export ignores secondary intents. A scan that did so missed a document that a page had already shown. It now waits for the intents that exist when it starts, but not for later ones.

| Million documents | Java | HTTP | Command | TypeScript | Python |
|---|---|---|---|---|---|
| Count | 0.66 s | 0.39 s | 1.2 s | 1.1 s | 0.8 s |
| Scan, one segment | 6.0 s | 11 s | 14 s | 17 s, 119 MiB of RSS | 18 s, 44 MiB |
| Count on the idle machine | 0.22 s | 0.21 s | 0.94 s | | |
| Scan there | 5.2 s | 8.8 s | 10.4 s | | |

**Open.** A page visits its arcs one after the other, so a scan that finds 10 documents in the arcs of three nodes took 80 ms, and 59 ms on the idle machine.
