# Compressed replies

A page has 9 KB of JSON, and is stored in a third of that. Nodes decompressed each miss, and cached and sent the plain text. At 12,000 pages/s the cache then
[could not hold the active sessions](page-cost.md#the-cache-must-hold-the-active-sessions), the collector stalled, and on separate machines the network saturated at about 7,500 pages/s per node.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| The form on the wire | A new document record; an optional field, of 16 bytes per document; a trailer in the JSON field | The trailer. The cache keeps one encoding for all clients, and finds the dictionary id from the end of a document without decoding it. |
| How a compressed document is kept from code that expects JSON | A flag that each consumer checks; a list that decompresses on access | The list. Only the session of a client that has accepted the dictionaries unwraps it, so a new consumer gets plain text. |
| Clients that need plain text: HTTP, tokens with prefixes, 0.3.1 | Decompress each hit; cache both forms; count it as a miss | A miss, whose fill replaces the compressed documents. Decompressing each hit would have cost them more than before. |
| Cached documents of a deleted dictionary | Sweep the cache; let roots hold their dictionaries | Neither. They hold only ids, and an unknown id is a miss, so the cache keeps no dictionary alive. |
| 100 clients, each with the dictionaries of every node | Per connection; per process | Per process, with reference counts. One connection reads a dictionary, in chunks of 32 KiB between its pages, and only after 1 MiB of results. |
| What an acceptance names | The hashes; the number of the offer | The number. With hashes, a late acceptance could match a later, equal offer, after the client had freed the dictionary. |
| Zstandard in the client | A relocated copy; an optional dependency; an ordinary one | An ordinary one, since [JNI cannot be relocated](java-client-dependencies.md). If it does not load, replies stay plain. |
| A cache outside the heap | | Not built. With the smaller entries no allocation stalled, and the collector takes 9 of 220 µs. |

## What it gains

Three nodes and the load generator on four shared cores, with 120,000 shoppers in the page cache, TLS and 100 clients, at 2,500 pages/s per node. One run of each, one after the other, in µs per page.

| | Plain | Compressed |
|---|---|---|
| Readers | 45 | 24 |
| Event loop, with the sockets | 148 | 151 |
| Collector | 8.4 | 7.1 |
| Misses per read, on one node since its start | 0.20 | 0.17 |
| The client's I/O threads | 133 | 172 |

We had expected the loop to gain too, from 6 KB less to encrypt and copy. AES is under 1% of the samples; the cost of a reply is per message. That build also wrapped a `ByteBuffer` for each trailer, which the
launcher's limit on inlining kept from being optimized away: 8% of all allocated bytes. That is fixed, and was not measured by itself.

**The client pays more than the node saves** at this rate. The gain is at the node's limit, where the cache and the network bound it.
In the production profile on a quiet machine, one run each, with the other changes of those days in between:

| Pages/s per node | Before, µs | With compressed replies | p99 before, ms | After |
|---|---|---|---|---|
| 750 | 391 | 370 | 3.8 | 3.6 |
| 3,000 | 297 | 220 | 6.8 | 7.2 |
| 12,000 | 263 | 234 | 120 | 78, on a host that withheld 4% of its time |

The p99 is that of the worst window. The runs of 30 s at the lower rates had few compactions, which [add about 20 µs](page-tail.md) over time.

## Limits

- Documents that were written while their root was cached stay plain there, so a hot seller's page is mostly plain.
- Reads with a selection, and reads of partitions, fill the cache with plain text. So did [every miss on the event loop](page-tail.md#misses-that-overflow).
- The simulator has no dictionaries. `CompressedRepliesIT` covers a replacement and a restart, and `scripts/faults --catalogs` the other faults.
