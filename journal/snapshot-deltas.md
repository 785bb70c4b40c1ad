# A replica that returns receives what changed

## Problem

A replica whose entries the leader had dropped received its whole arc, as plain JSON. For a zone that is 6 TB, even if 1% has changed.
The target is three times the changed bytes plus 2% of the data, also when the changes are spread evenly over all roots, which is what shoppers do.

## Options

| Option | Verdict |
|---|---|
| Send the documents with a version above the receiver's last one | Wrong. It misses deletes and rows, and a transaction can finish with a lower version. |
| Hashes of ranges, and send each range that differs | By arithmetic it fails the target. With 1% of the documents changed, a range of 16 differs in 15% of the cases, against a budget of 5%. |
| A tree of hashes down to single documents | It meets the target, but takes several round trips for each chunk, and the source reads each range again or keeps its tree. With even changes most of the tree is sent anyway. |
| An invertible Bloom filter | Its size follows the difference, but that must be estimated first, and a failed decoding needs a second protocol. |
| **The receiver sends four bytes for each item, and the source answers with runs of reused items and the others in full** | One round trip for each chunk, as before, and no state beyond that chunk. It uploads 0.5% of the data for documents of 800 bytes, and 8% for those of 50. |

An item is a document with its version, a hidden row, or about 1 KiB of write results. The results needed it: an arc keeps up to 1.3 MB of them, which alone exceeded the budget of a small arc
(35 KB instead of 3.7 in `resultsThatTheReceiverHasAreNotSentAgain`). Their blocks end at content-defined boundaries, because the source has evicted the oldest ones.
Intents, commit rows and seals are few and short-lived, and are always sent in the header.

Four bytes collide. So each answer has a checksum over the 128-bit hashes of the reused items, seeded by the id of the transfer, and a mismatch requests that chunk whole.
This also means that **the receiver's copy needs no property at all**: no common index, history or extent. We had planned to compare at one log index, and need not. A child of a missed split
simply reads the range that its parent has retained.

### Patching in place, or merging

Writing only the differences into the store would save the receiver's disk work. But the copy would be a mix of two states until the end, which [last-copies.md](last-copies.md) found unsafe, or the differences would have to be staged and replayed,
as a second installation protocol with its own crash states. We merge the reused and the received items into the ordinary import instead. Nothing new is stored, and a crash leaves the old copy or the new one, as before.

**The cost:** both sides read the whole arc, and the receiver writes it again. A return saves the network, not the disk, and takes about as long as before on a fast link.
For that reason the migration rate still counts logical bytes, the reused ones included: it exists to protect pages, and they compete for CPU and disk.

### When the copy is not used

A damaged, frozen or discarded copy, or one from before an override or an accepted loss of entries, gets a full snapshot. That is caution, not a need. Two cases cannot be recognized and are compared:
an old disk from before a completed salvage, which leaves no trace in the state, and the child of a split that was missed together with an override. `SnapshotDeltaTest` shows that no emptied document returns in the first.

## Compression

Each chunk is one Zstandard frame of level 1, made on the thread that reads it. Sending the stored values, as release 0.3.0 did, would save both sides their CPU time. But a dictionary now belongs to one node and has an erasure deadline,
so the receiver would have to decompress and compress again anyway.

## Results

Simulated, with 1,200 documents of 640 bytes that hardly compress, two rows each, and all chunks and Raft messages counted:

| Changed | Changed bytes | Received | Budget |
|---|---|---|---|
| 4 documents, beside 6,000 old results | 2,560 | 3,716 | 23,097 |
| 1 in 150 | 5,120 | 6,384 | 30,777 |
| 1 in 10 | 76,800 | 66,469 | 245,817 |
| 1 in 3 | 256,000 | 216,550 | 783,417 |
| All | 768,000 | 608,329 | 2,319,417 |
| 1 in 30, across three missed splits | 25,600 | 37,253 | 87,604 |

On three real nodes (`ReturningNodeIT`), one of 40 documents was rewritten and one deleted in each of 600 roots, 18.9 MB in all. The 465 KB of new documents cost 365 KB of chunks. By the kernel's counters all sockets of
the returning node had then received 467 KB and sent 203 KB, a scrub included. One run.

The same with one root of 235 MB and `--memory 512m`: 6.0 MB had changed, 3.2 MB arrived, and the node voted again 6.3 s after its start command, with 345 MB resident. One run. The latency of pages during a large comparison is not measured.

In a run of `scripts/benchmark-disruptions`, the moves of a split and a growth copied 75.6 MB of the marketplace's documents in 20.2 MB.

## What failed

- The first cursor took `Position.MAX` for the end of the documents. The controller's extent lies above it, so its transfer started again from its first document forever. Seed 170 found that.
- A collision in the last chunk could not be repaired, because the source closes a complete transfer. A chunk with reused items is now never the last, which costs one empty round trip.
- The first test of crashes polled for the number of messages, and so overshot by whole transfers. It now holds the message at which it crashes.
