# Idempotency keys

## Problem

The Java client retries a write under one request id, with a floor index that tells an evicted result from one that never existed. An
HTTP client that got no answer retries through any gateway, which has neither. Its retry must take effect once within a stated time.

## Options

Only the last was built. The others fell to a counterexample or to arithmetic.

| Option | Outcome |
|---|---|
| A table in the gateway | A retry through another gateway, or after a restart, misses it. |
| Derive the request id from the key | An arc keeps 32,768 results, which is 0.66 s at 50,000 writes/s, so no retention can be stated. A recorded `DRAINING` would also be replayed after resume, and a different request would get the first one's success. |
| A hidden receipt document, written with `if_absent` in the same batch | Follows moves and splits for free, and could last for days. But beside the document, a recursive delete removes it, and the retry then brings deleted data back. Outside the subtree, every keyed write to a split root is a two-phase commit. Scans, counts and export would have to hide it, and something has to collect it. |
| A second ring of results per arc, evicted only by age | Chosen. |

## Design

- The key travels beside the request id. Attempts of one call keep their rules, and only successes are recorded under the key.
- The record has one hash of the key and the first coordinate, and one of the whole request. A mismatch of the second is refused. The scope
  is a coordinate and not a root, because the pieces of a split root cannot see each other's records. One gap remains: a batch that spans
  pieces is recorded on the root's first arc, so a different request with its key on another piece is applied instead of refused. That
  success is a true one.
- Memory is bounded by refusal and not by eviction. The limit is the leader's decision, so replicas with different heaps stay identical.
- A batch can be applied on one piece, which is then split through the middle of it. A new client would send the retry to the coordinator
  of the root, which never saw it. So a keyed write always asks the arc of its first operation first. `IdempotencyKeyTest` has this case.
- A retention in minutes needs a clock. Keys are kept for 12 minutes of leader time, and 10 are promised. A leader whose clock is more than
  2 minutes ahead can evict a key early.

## Cost

40 bytes per key in a snapshot, and an estimated 100 on the heap. The limit of 250,000 keys per arc allows 347 keyed writes/s per arc for
ever, against an average of 7 at 35,000 writes/s on 4,800 arcs. It is too low for a root with 10,000 keyed writes/s on 16 stripes, which would
need the keys on disk.
