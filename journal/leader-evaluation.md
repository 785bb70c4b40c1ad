# Leaders evaluate writes and log their effects

## The problem

The log held requests, and every replica decided them when it applied them. That had four costs.

- A write that read a document needed a second entry for its outcome ([logged-outcomes.md](logged-outcomes.md)), unless no other write of its root was unapplied. A contended document never met that exception.
- Followers loaded documents that only the decision needed.
- A counter was a get and a conditional put, which most buyers of one item lose.
- A write had one `long` as its result, and 20 files tested the kind of a `Mutation`. Indexes, expiry and a feed would each have had to be deterministic at apply.

## The design

The leader evaluates a request on its *pending state*, which is the applied state under an overlay of its own unapplied entries, and logs a `ChangeSet`. A replica applies that without a decision.

| Class | Job |
|---|---|
| `StatementEvaluator` | Statements and documents in, net changes and results out. It is pure, and runs on any thread. |
| `ArcLeader` | One term of one arc: the `PendingState`, versions, times and proposals |
| `RootQueue`, `StoreLoad` | Loads from the store, and evaluations that are too large for the event loop |
| `Part` | What is evaluated. It has the checks before the evaluation, and proposes the entry after it. |
| `PlainWrite`, `DecidingPart`, `LeaderPart` | The `Part` of a write in one arc: retries, epoch, deadline, fence, disk and memory |
| `ChangeWriter`, `PatchResolver` | Apply |

Why it is safe:

1. An entry commits only after the entries before it in its leader's log. So it is applied to exactly the state that it was evaluated on, provided that the overlay describes all those entries.
2. It describes only the change sets of this term. Any other entry that can change the arc is a *barrier*, and evaluation waits until that is applied: those of earlier terms, a split, a fence, a recovery, a salvage, a seal.
3. The pending state may never commit. So every result waits for an entry that was proposed after its evaluation, which is an empty one for a batch of gets. That commit also proves that the leader still led.
4. All checks are repeated after every wait, and run last in the turn of the event loop that appends the entry.

`PendingStateTest` has a script for each of these, and `PlantedBug` a defect that each script catches.

A new operation touches `protocol.write.Operation`, `StatementEvaluator`, `WriteValidator`, `routing.Operation`, `BatchRequest` and the OpenAPI document. The compiler finds the two switches in the node.

## Loads

| Option | Result |
|---|---|
| All writes of a root wait while one loads | Correct and simple. But every order of the largest seller is a create, which misses the cache, so its blind writes and its counter would always wait for the disk. Not built. |
| Load, then check that nothing has changed | A hot counter changes during every load, so a batch of a counter and a create would never finish. Not built. |
| **Proposals write through to the load in progress** | Chosen. A load also captures what is pending at its start, since that can leave the overlay before the load ends. |

A root has one load at a time, for all parts that have queued, up to 256 keys and 64 KiB. It caches the documents that it finds, but not the absence of a new order id.

An evaluation that reads more than 64 KiB runs on a worker thread, after the pacer. Only then do the other writes of its root wait, because optimistic retries of N patchers of one document would cost N² merges.

## Large patches

A patch is logged as the put of its result until the results of one request have outgrown its patches by 64 KiB, and from then on as `Patch(baseVersion)`. A limit for each patch alone would let a request of 300 small patches log 18 MB.
The leader applies the result that it already has. A follower whose base is marked as damaged skips the patch and keeps the mark, so it no longer stops applying.

An increment always logs the whole document. A merge patch cannot address an element of an array, and counters belong in small documents.

## Results of retries

The ring of results has five longs for each request. The index of a failed operation fits beside its error code. Counter values and the documents of gets do not.

| Option | Result |
|---|---|
| A hidden row for each result | Bounded heap, and it follows splits by itself. But each increment of a hot counter would add a put, a later delete and a sweep. Not built; idempotency keys, which last 10 minutes, need it. |
| Refuse large gets in a batch that writes | It would fail ordinary requests to protect a rare retry. Not built. |
| **Keep the values in memory, and store them behind the ring's chunks** | Chosen: `ResultValues`, up to 256 KiB for a request and 8 MiB for an arc. |

Only a leader reads them, so each replica may drop them by itself when its node is short of memory. A retry that finds its result without its values gets `OUTCOME_UNKNOWN`, and has no second effect.
A child arc inherits only the values of requests that start in its extent, which avoids the copies of [split-copies-write-results.md](split-copies-write-results.md). A request without a write records nothing, and is evaluated again.

The time of a change set is a running maximum, so one clock that is ahead moves it for good. It therefore evicts nothing.

## Meanings that were open

- A predicate compares with a scalar. A missing field, one of another type and an absent document satisfy only `ne`, and `exists` with the value false.
- Numbers in predicates are compared digit by digit, because `BigDecimal` takes quadratic time on a number of megabytes, and overflows on a long exponent.
- A counter has at most 100 digits on each side of the point, and keeps its scale: 19.90 plus 1 is 20.90. Anything else at the field fails the write with `CONDITION_FAILED`. Missing objects on the way to it are created.
- A bound applies to the sum, whichever way the increment goes.
- A batch without a write passes a drain, takes no version, and never has an unknown outcome.

## The switch

An arc logs `EnableChangeSets` once the cluster has the feature and the arc has no open transaction or unfinished commit. From then on a logged request has no effect, and continues on the new path at the same leader.
Writes across partitions wait from the moment that the feature is enabled, so that every arc gets idle. A partition that has switched votes against a transaction that was already under way, and the coordinator aborts that without a result.

We had planned that a coordinator arc switches after its partitions, and that an arc waits until it has no unlogged outcome. Neither is needed. The entries that end a transaction are accepted at any time, so no order matters.
And under conditional load an arc always has an unlogged outcome, so evaluation waits for those instead.

Seals, and the lock that a recovery leaves on a partition, are still removed by an old transaction that changes no document. Its entries are barriers. The controller's arc keeps the old entries.

## Measurements

Two clusters of three nodes ran the same build on the same three cores, one with change sets and one without. A client on a fourth core loaded them alternately, in windows of 4 s. The machine was busy with other work.
Documents had 400 bytes, in 5,000 roots. The figures are microseconds of CPU per write, summed over the three nodes, as medians with their ranges.

| 10,000 writes/s offered | Windows | Event loops, old | Event loops, new | Reader threads, old | Reader threads, new |
|---|---|---|---|---|---|
| Put | 7 | 118 (93 to 131) | 104 (92 to 138) | Below 2 | Below 2 |
| Patch, while loads filled no cache | 4 | 118 (113 to 126) | 112 (100 to 116) | Below 3 | 18 (8 to 20) |
| Patch | 6 | 133 (132 to 137) | 123 (122 to 128) | Below 2 | Below 2 |
| Create with `if_absent` | 3 | 133 (127 to 161) | 89 (75 to 105) | 29 (13 to 52) | 19 (16 to 20) |

A put costs the same within the noise. The old path reached only 3,400 to 8,100 creates per second, and the new one 9,500 to 10,000.

- Our guess that a load need not fill the cache was wrong: repeated patches of documents that no page reads then cost more than before.
- The CPU time of whole processes in fresh clusters was no use: 236 to 258 for a put on the old path and 257 to 265 on the new, of which the threads above and the store explain only about 150. We took the rest for the JIT compiler,
  and compared named threads after a longer warm-up instead. A longer run on an idle machine should confirm that.

One hot item, with 100 concurrent buyers, in three runs of 4 s on the same cores. The final counter was exact in each.

| A purchase is | Purchases/s | p99, ms |
|---|---|---|
| A get and a put with `if_version`, on the old path | 28 to 45 | 53 to 74 for those that succeed |
| An increment | 7,850 to 13,800 | 24 to 31 |
| An increment, with 1,000 buyers | 10,100 to 16,500 | 151 to 313 |
| An increment and the create of an order | 5,700 to 8,000 | 41 to 52 |

## What the commit protocol builds on

These were the seams before [commit-protocol.md](commit-protocol.md).

| It needs | Where |
|---|---|
| To evaluate a part | Implement `Part`, and pass all statements of the root to `ArcLeader.submitPart`. Those of other arcs are skipped and keep their indexes; a subtree delete from another arc is kept. |
| Locks | Check them in `admitPart`, of `PlainWrite` too. A waiting part holds no load and no queue, and submits itself again. |
| An intent | `Evaluation.Success.changes` is encodable, and a `Change.Patch` stays valid under a lock. Store it with a `Change.PutRow`. |
| Decide and finish | `ArcLeader.proposeChangeSet`, with `getLastVersion` and `chooseTime(minimum)`, while `isReady`. It needs no `Part`. A version below the last one is allowed; the last version still rises. A new leader must resolve the patches of an intent first, since the overlay takes only puts and deletes. |
| Results | `WriteResult.assignVersion` gives the decider's version to documents that the request has stored. `RecordedResult.Values.owner` must be a position of the arc that retries go to. |
| Rows in memory | `ChangeSetListener.onApplied`, registered in `ReplicaRegistry`. The leader's unapplied rows are in `PendingState`, and a part gets them through `listRowKeys`. |
| To wait before a fence or a split | `ArcReplica.canChangePlacement` |
| Saved files | `ChangeSet.listMutations` omits rows, so it does not yet show an intent's changes. |

An entry with any change has its root's hash as its key, so reads on followers wait for it. Give an entry that no page can see `NO_ROOT_KEY` in `ArcReplica.proposeChangeSet`.
