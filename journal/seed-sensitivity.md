# The seeds stopped finding a planted bug

**Found by** `SeedSensitivityTest`: once logs outlived their state machines, none of 1,000 seeds failed with `DESTROY_BEFORE_FLUSH`.

**Cause.** One node that loses an unflushed split now keeps the child's log, and gets its state from another owner. The planted bug does harm only on all owners together, which no workload arranged.

**Fix.** `LifecycleWorkload` keeps its steps, and then splits an arc, moves the parent off all its owners and restarts them. No limit or seed changed.

| Added step | Seeds of 500 that find the bug |
|---|---|
| Restart one owner | 0 |
| Restart all owners, with or without hung stores | 1 |
| With hung stores, and all unsynced writes dropped | 19 |
