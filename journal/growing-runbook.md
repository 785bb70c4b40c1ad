# The runbook for growth, and ignored zones

**Found by** independent testers who followed the manual.

- `cluster wait` succeeded before the new nodes had joined. No member can know of a process that has not contacted it, and an earlier join would only shorten the race. The runbook now waits for `/ready`, which is 503 until the join is committed.
- The runbook omitted `--zone`, so all new nodes joined `z1`, and a restart with the right zone was silently ignored. `ClusterJoiner.checkIdentity` now refuses an explicit `--zone` or `--machine` that differs from the topology, as it does an address.
  Test: `ClusterJoinerTest.aRestartInAnotherFailureDomainIsRefused`.
