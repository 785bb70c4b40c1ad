# A command whose reply was lost took effect twice

**Found by** an independent tester, on real processes. `resume` committed, and its connection was reset before the reply. A later `drain --all` succeeded, and the first command then ended that drain too. Both exited with 0. `cluster set` overwrote a later setting in the same way.

**Cause.** The controller correctly refused the resent copy with `CONDITION_FAILED`, because its epoch was stale. The router reported that as the outcome of the whole call, and the command took it for a lost race and sent a new request with the latest epoch.

**Fix.** The router reports `CONDITION_FAILED` from the controller only if every other attempt was refused too. It waits for those that are pending, and after a lost one the outcome is `OUTCOME_UNKNOWN`.
That covers each caller at once: the commands, and the creation of an index by the Java client or over HTTP.

| Option | Result |
|---|---|
| Never send a new request | Rejected: the controller changes the cluster state by itself, so commands would fail without any fault. |
| Store the ids of applied requests in the cluster state | Not built. It would give an exact answer, but a cluster needs this fix anyway until its finalization. |

| Request | Finding |
|---|---|
| Drain, resume, members, settings, the end of a maintenance, rebuild, and the creation of a token, feed, index or archive | They name an epoch. A copy still succeeds while the requested state holds. |
| `maintenance start` | A copy counted as a renewal, and would have ended as unknown. It now succeeds without an effect. |
| `split`, `finalize-upgrade` | Nothing undoes them, and they continue by repetition, so they keep the new request. |
| `token revoke`, and the deletion of a feed, index or archive | They name a digest, an id or an epoch that no later object has. |
| The indexes of a restore | They named no epoch, so a delayed copy could create one again after the restore had ended. They now do. A restore still repeats its own steps after an unknown outcome, while it runs. |

**Cost.** A command whose attempt was lost without an effect now ends with `OUTCOME_UNKNOWN` if the cluster state changes before its next attempt.

**Tests.** `ControllerOutcomeTest`, `MaintenanceTest.copyOfAStartSucceedsWithoutARenewal`.
