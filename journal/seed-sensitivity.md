# The seeds stopped finding a planted bug

**Found by** `SeedSensitivityTest`: once logs outlived their state machines, none of 1,000 seeds failed with `DESTROY_BEFORE_FLUSH`.

**Cause.** One node that loses an unflushed split now keeps the child's log, and gets its state from another owner. The planted bug does harm only on all owners together, which no workload arranged.

**Fix.** `LifecycleWorkload` keeps its steps, and then splits an arc, moves the parent off all its owners and restarts them. No limit or seed changed.

| Added step | Seeds of 500 that find the bug |
|---|---|
| Restart one owner | 0 |
| Restart all owners, with or without hung stores | 1 |
| With hung stores, and all unsynced writes dropped | 19 |

## A seed that demanded convergence beyond a documented limit

`--accept-loss --seed 4000004` failed with "arc 2 lacks a voter". Its chunks looked alike, so the first guess was a snapshot cursor that did not advance. That was wrong: each transfer ended, after up to 2.9 s, and the next began.
The seed draws `retainedLogBytes=201`, which indexes seven spilled entries, and about 135 were committed during one transfer. That is the known limit on writes during a move, and the salvage awaited convergence under load.

A larger minimum budget would change every trace and remove most coverage of log compaction. Stopping the load in all seeds would no longer check convergence under load.
So `TableLossIncident` stops it only after more than five transfers have exceeded the limit. The timeout and the conditions are unchanged.
