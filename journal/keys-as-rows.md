# Idempotency keys as rows

## The problem

An arc kept its keys on the heap for over 10 minutes, at most 250,000. That is 350 keyed writes per second. The top seller's 10,500 need 7 million keys.

## Design

On an arc that logs change sets, a successful request writes its key as a [hidden row](hidden-rows.md) in the same entry: the hash of the request, the version, the values and an expiry.
The leader loads the row with the documents of the request. A repetition gets its answer after an empty entry, because the row may be uncommitted. It passes a fence and a full disk, so those checks follow the load.
Keys from before the switch stay on the heap until they expire, and are looked up first.

| Expiry by | Result |
|---|---|
| The time of the entry | Rejected. It follows the fastest wall clock, and keys must outlast a jump of that. |
| The log index, as the old keys do | Rejected. The arc forgets the tick that it has expired, and an arc that is created again starts at a lower index. |
| **A count of ticks** | Chosen. Ticks are barriers, so the leader knows the count at its next entry. The count runs only while a row is unexpired, so an idle arc logs nothing and the state of an unfinalized cluster is unchanged. |

| Deletion by | Result |
|---|---|
| Entries of the leader | Not built. Each key would be logged twice. |
| A generation in the key, and one range tombstone for each | Not built. Stripes interleave and tick separately, so the range is not one arc's, and a lookup would need three reads. |
| **A sweep on each replica** | Chosen. An expired row counts as absent, so replicas need not agree, and a scrub skips such rows. A pass every 10 ticks scans a row about three times. |

A request can reuse an expired key while the sweep reads it. The sweeper therefore records the keys that are written during each read. It first did so as a `ChangeSetListener`, but any listener makes every write build lists of row changes.

## Measurement

`KeyedWriteBenchmark` sent 10,500 puts per second to 100,000 documents of one unsplit root, for 18 minutes. Three nodes with `--memory 1g` and the client shared four cores and a disk with other work. This is one run.

| | Result |
|---|---|
| Failed or refused writes | 0 of 11.3 million |
| Repetitions after 9 minutes that returned their version | 5,670 of 5,670 |
| p50 of the 30 s windows | 3.1 to 22 ms |
| p99 of those windows | 8 to 572 ms, and 8 to 25 ms in the four from 14 to 16 minutes. The worst was beside a compilation; two others, of 369 and 276 ms, are unexplained. |
| Resident memory of a node | 721 to 807 MiB throughout |
| Store of a node | Up to 265 MiB before the first sweep that deleted, then 224 MiB. One sample had 496 MiB, and that store had 277 MiB soon after the run. |
| CPU of the three nodes | 208 µs per write. Thirty seconds without keys had taken 113 µs, and with keys 163 µs, before any sweep or large compaction. |

The first 30 s against nodes that had just started did fail: the client reached its limit of requests in flight while four JVMs compiled on four cores. The long run followed two minutes of warm-up.

Afterwards one node was emptied. It had the arc again, with millions of keys, in 32 s from its start, and a scrub of all replicas then took 50 s and found no difference.

## Tests

Seeded runs never reused a key. They now repeat each keyed write up to three times through other clients, also after an unknown outcome. The check of stale epochs failed 31 of the first 200 seeds: it knew that a retry may get its
recorded result on an old epoch, but not that a repetition with a new request id may too. It now allows that if another request with the same key has arrived on a current epoch.
