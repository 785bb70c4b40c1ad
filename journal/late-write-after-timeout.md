# Late batches of a failed `import` overwrote its rerun

An independent tester stalled the connections of an `import` until it failed, ran it again, and then released the old bytes. Documents returned to the earlier of
their two lines. A node logged a write of any age, because `CallTiming` counts from the arrival.

| Option | Why not |
|---|---|
| Send only the last line of each coordinate | Impossible for a stream, and a corrected file would still be overwritten. |
| Drop the writes of a closed connection | Its end arrives after them. |
| Let a rerun evict all results, so that older low watermarks are refused | The retries of other clients would get `OUTCOME_UNKNOWN`. |
| A deadline in wall-clock time | Skew would refuse valid writes, or admit late ones. |
| **A deadline in the node's monotonic clock** | Chosen. |

Responses carry that clock, once a second and with every refusal. `NodeClock` derives a deadline that is never later than the timeout of the call, and the leader checks it
just before it proposes. A deadline that is too early costs one retry. This covers the twins: every write of the Java client and the gateway, a paused node, and a write that
waits in a queue of the node. An `import` that gets SIGINT or SIGTERM waits for its calls to end.

Tests: `StaleWritesIT`. Each write is a few bytes longer. The deadline needs a node of format version 6, and a client or gateway of an earlier release sends none.
A write that was logged in time can still commit later, in its order in the log.

## After SIGKILL

The batches of a killed `import` stay valid for the rest of their 10 s. Behind a stalling proxy, they reverted 14 of 6,000 documents of a rerun.
Nothing can stop them from being applied after the exit: until the end of the connection arrives, which a network can delay, a node receives the same bytes from a
killed process as from a live one. They only have to precede the rerun, so `WriteBarrier` now delays the first write of each `import` until 10 s after its start.

| Option | Why not |
|---|---|
| Wait only if a killed run has left a marker file | The rerun can be on another host, or in a new container. |
| A request that advances the clocks of all connections | Any writer could make the writes of all others expire, and an unreachable node still needs the wait. |
| Shorter deadlines | A large batch would never cross a slow link. |

**Cost.** Every `import` takes up to 10 s longer, also in `bench operations`. **Test.** `StaleWritesIT.rerunWritesOnlyAfterTheDeadlinesOfAKilledImport`. It replaces
`killedImportWritesNothingAfterItsExit`, which asserted what cannot hold.

## `restore`

A review found the twin. Behind a stalling proxy, a batch of a killed `restore` overwrote a put that followed its successful rerun, although applications may write from then on.
`restore` now uses `WriteBarrier` too, and waits before it checks that the cluster is empty. It takes up to 10 s longer, also to refuse.

**Test.** `StaleWritesIT.restoreSucceedsOnlyAfterTheDeadlinesOfAKilledRestore`.

## Without the wait

An `import` of one record took 10.3 s, which made it useless for seeding a test.

| Option | Why not |
|---|---|
| A flag that skips the wait | The default stays slow, and the flag is unsafe exactly when it is forgotten in a script. |
| No wait for a small input | A corrected file with one record is a likely rerun. |
| Conditional puts | A repeated import would read every old document first. |
| Leases of running imports on the nodes | A node that has just started cannot know that there was none. |
| Advance the clocks of all connections | Every application would retry one write per connection at each import. |
| **Advance only the clocks of `import` and `restore`** | Chosen. |

Their connections say so in the hello. `ExpireBulkWrites` adds 10 s to those clocks, which is to every deadline what waiting would be, so the earlier argument holds unchanged. A live import gets
the new time with its refusal, and retries. Clients of 0.3.1 count as imports, since theirs cannot be told apart. The command still waits if any member is silent, knows a newer list of members, or has relayed a bulk write
in the last 10 s, whose deadline is in another node's clock. The first version forgot those relays at a restart, while a leader could still hold them, so a restarted node of several now assumes one. It also waits with a token that has prefixes, which must not be able to disturb the imports of other tenants.

**Result.** On three nodes and 4 busy cores, one record took 2.73, 2.28 and 2.27 s, beside 1.65, 1.68 and 1.76 s for a `put`; the command's own figure was 1.2, 0.9 and 0.9 s. An import of 300,000 records succeeded beside five small ones.
A batch that takes longer to cross its link than the interval between other imports would never succeed; that was not tried.
A token that may write everywhere can therefore delay imports, restores and every writer of release 0.3.1 by repeating the request, which has no rate limit.

**Test.** `KilledImportIT` holds a killed run's batch in a proxy and releases it after the rerun. It replaces the two tests above, which only asserted the wait.
Its first version also passed without the fix: it held the first attempt, which a node refuses anyway for its low watermark of 0.

## Open: other writers after a SIGKILL

Behind that proxy, the batch of a killed `import` also overwrote an HTTP put that was acknowledged after the kill. The last write of any killed client or gateway can do that, until its deadline.
The history is linearizable, because a call that never returned is concurrent with every later one. But an operator who has seen the process exit does not expect it.

No promise excludes it. P2 orders a read after acknowledged writes, and P7 describes errors. A killed call has neither an acknowledgement nor an error, so its outcome is unknown.

**No protocol can exclude it and keep these two properties,** which Arcstore has today:

1. The write of a live client succeeds if its link is slow but within its timeout, also while others write that coordinate.
2. The writes and reads of the others do not wait for that link.

Let the messages of client A take 1 s. A sends a batch of two puts. Every 10 ms, B puts the first coordinate and reads the second, which succeeds by property 2. By property 1 the batch succeeds.
Let m be the last message of A that any node receives before the batch becomes visible. While m travels, a put of B begins and is acknowledged, and B then reads the second coordinate unchanged.
So the atomic batch is ordered after that put.
Now kill A just after it has sent m, and delay the end of its connection. Every node receives the same messages at the same times until the batch becomes visible, so it takes effect here too,
after a put that began after the kill. More round trips only change which message m is.

Each remaining option gives up one of the properties, or does not cover the case. We built none:

| Option | Why not |
|---|---|
| Every writer waits like `import` | It cannot know of the kill, so each write would take 10 s. |
| `import` makes each put conditional on a version that it has read | An absent document has no version, so the batch would still undo a later put and delete. |
| The leader locks the coordinates, and asks the sender to confirm | A second round trip for every write. Other writers wait for the lock of a slow or dead client, against property 2, or break it, against property 1. |
| The leader refuses a write whose coordinate has changed since the client's last clock sample, and the client retries | Against property 1: a coordinate that changes once per round trip refuses every attempt. |

**Test.** `KilledClientTest` is an expected failure.
