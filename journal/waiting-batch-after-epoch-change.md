# Open: a waiting batch loses its position at each epoch change

Found by the simulator (seed 42391 at cc07bed6): in a run with only slow nodes and placement operations, batches across partitions reached their timeout of 5 s and
got `OUTCOME_UNKNOWN`. Their outcome was unknown, so the answer was right.

All three nodes were slow: two had disks with 100 operations per second, and the third froze repeatedly. A transaction took several hundred ms, and a root runs one at a time.
Moves, splits, drains and resumes changed the epoch of the coordinator arc eight times during one call. Two causes kept that batch out of every committed group:

- A waiting batch gets `STALE_EPOCH` only when the open transaction has ended, and a retry only from the log. When its client has sent it again, the next transaction has begun, with later batches.
- A group ends at its [first failed write](split-root-overload.md), and the workload has many false conditions.

## Attempt

`WriteService` refused every stale attempt that is in no transaction at once, retries included. The seed ran with different lengths of the freezes:

| Build | Runs | Failed runs | Writes over 3 s, per run | Writes over 4 s, per run |
|---|---|---|---|---|
| Unchanged | 45 | 2 | 1.4 | 0.4 |
| With the early refusal | 35 | 0 | 0.7 | 0.1 |

That passes the test below and shortens the waits, but does not bound them. A fence or a split applies between two transactions, so it refuses all waiting batches, and the first to return starts a group alone.
The second cause also remains. The change was not kept, since it alters the admission of every retry and ran on no other seed.

Test: `TransactionOrderTest.waitingBatchCommitsBeforeALaterOneAfterAnEpochChange`, an expected failure for the first cause. The case was not run on real processes.
