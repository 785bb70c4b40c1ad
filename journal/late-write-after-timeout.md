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
