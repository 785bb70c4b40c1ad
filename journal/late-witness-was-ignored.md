# A witness of old disks was ignored if it answered after 1 s

**Found by** an independent tester, on real processes. The controller's owners rebooted on old disks. A fourth node had the evidence, behind links of 600 ms each way, and the cluster served a deleted document.

**Cause.** The poll gave each member 1 s and dropped later answers. It also dropped the first answer of a member that missed the second round.

| Option | Result |
|---|---|
| Require an answer from every member | Rejected: one machine without power would stop the cluster, even if it owns nothing. |
| A longer fixed timeout | Not enough: the time for all answers grows with the cluster. Each poll beside a dead machine would also last as long as its result is valid, so two owners of the controller might never have one together. |
| Wait while there is a sign of life | Chosen. |

**Fix.** `StatusRound` calls a member again after 1 s. It then waits without a limit for a member that exchanges heartbeats with the polling node, and repeats its call. It waits for any other until no answer has arrived for 5 s.
A member that has been silent that long gets 1 s in later polls, until it answers. Every answer counts, from either round or after the poll.

**Cost.** The first poll beside a machine that neither answers nor refuses the connection takes 5 s instead of 1.

**Failed attempt.** The first version gave every call the long timeout. That changed the timers of the poll with which each cluster starts, and so the path of every simulator seed.
`SaturatedStoreTest`, one case of `TransactionOverloadTest` and three of `RelayFaultTest` then failed, although they run no later recovery. Their causes were not found. A poll without a late member now has the same events as before.

**Limit.** A witness that shares no arc with the polling node, and is silent for over 5 s, cannot be told from a machine without power.

**Tests.** The two `controllerWaitsFor…` tests of `RecoveryEvidenceTest`.
