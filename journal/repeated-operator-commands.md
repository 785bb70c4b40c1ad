# Repeated and concurrent operator commands

**Found by** an independent tester, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster finalize-upgrade` failed on a finalized cluster while a node was down. | It always polled every member. | It skips the poll if the version is enabled. | `UpgradeFinalizerTest` |
| One of two concurrent scrubs failed with "cannot read arc". | A replica kept one snapshot for each arc, so each comparison aborted the one in progress. | `ChecksumSource` keeps one for each comparison. A new one releases only those that were unused for 2 s. | `ConcurrentComparisonTest` |
| `cluster recover --accept-log-loss` advised adding that option. | The advice ignored the options. | It then advises starting the unreachable owners, or `--lost`. | `LeaderWaitTest` |

**Cost.** One store snapshot for each concurrent comparison. A failed comparison that is repeated at once keeps its snapshot for up to 30 s.
