# An old disk with a matching watermark

**Found by** a review of the documented limits, and reproduced in the simulator and with real processes.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Restored machines went undetected once their witnesses had restarted. | `RollbackDetector` kept its observations in memory. | Each append carries the changed ones, and the first of a checkpoint all. The first observation of a restarted peer causes an append. | `RolledBackDisksTest.witnessRemembersTheLaterStateAfterAPowerLoss` |
| A copy of a disk was trusted after a run with another `/dev/shm`. | That run left the first watermark in place. | The watermark holds the [birth time of a file](chmod-counts-as-reboot.md) that each start creates, which no copy of files preserves. | `RolledBackMachinesIT.copyOfADiskDoesNotVoteAfterARunWithAnotherSharedMemory` |

**Cost.** About 30 bytes of log per heartbeat of a peer that writes. A copy of the data directory makes the next start count as a reboot.

**Rejected.** An append for every observation never ends, because it advances the sequence that the peers observe. The document store would lose the observations since the last checkpoint.

## What no fix can detect

Each row names two executions in which every running process has the same files, memory and messages. So it must act alike in both, and in the second it must serve.

| Execution with old data | Indistinguishable from |
|---|---|
| All owners reboot on copies from time T, and no member, client or seed of the later history is reachable. | A power cut at T |
| A majority gets disk, file times and `/dev/shm` back from T, and no peer that saw a later state is reachable. | A kill of that majority at T, while the minority is down |
| A node moves to another host and back to the directory that it left, and meets only a voter that was down meanwhile. | Both were down throughout. |

A clock does not help, since an outage can have any length. Only state outside the cluster would, or an operator's confirmation of every such restart, which gives up
recovery after a power cut and service with a minority down. `RolledBackDisksTest` keeps the first two as expected failures.

## Open: one machine snapshot and an owner that was down

**Found by** an independent tester, with real processes. n1 is killed. n2 is stopped at time T, copied with its `/dev/shm`, and restarted. n2 and n3 acknowledge writes.
Then n3 is paused, n2 goes back to T, and n1 and n2 start. They serve old documents. After n3 returned, a third of the writes stayed lost, and the cluster did not heal.

**n1 and n2 cannot detect it.** In a second execution, n2 stays down from T, nothing is written, n3 is paused, and n1 and n2 start at the same moment as in the first.
n1 has received nothing since its kill in either, n2 has the state of T in both, and n3 is silent in both. The second is a majority whose processes restarted on the same boot,
which [must serve](../docs/guarantees.md). So the first serves too. Deleting the watermark of n2 is the only input that differs, and the manual asks for it.
An independent tester checked this, and found two limits. A further running member does detect it. And a client that got those acknowledgements could, if its requests carried the versions that it has seen.
They carry only an epoch, so P8 is broken while such a client is reachable. That needs state per arc in every client and a new protocol field, which [0.4.0 has](client-positions.md).

**n3 does not repair it.** It proves the rollback of n2, which quarantines its stores. But n1 has entries of a later term by then, so n1 leads and rebuilds n2.
n3 ignores the appends that contradict its committed entries, as it does those of a deposed leader. A fix may exist. These attempts ran in the simulator, with 60 writes before the restore,
and with and without 60 writes to the fork:

| Attempt | Result |
|---|---|
| None | All 60 earlier writes are lost. |
| A follower that sees such a contradiction starts a new term. | All are lost. n3 cannot win with its earlier log, and deposes leaders over 3,000 times. |
| n3 stops, or saves its replica, at that contradiction. | Not built: with writes to the fork, the same check never fired. Equal terms can also [hide it](forked-histories.md#a-watermark-that-went-back-too). |
| n1 quarantines its stores too. | All 60 return, and 58 writes to the fork leave the cluster. But n3 has no proof against n1. In a larger cluster, the peers of the restored node together hold every copy of other arcs. |

0.4.0 saves the writes instead of restoring them; see [forked-replicas.md](forked-replicas.md). The stale read stays an expected failure: `RolledBackDisksTest.oneMachineSnapshotAndAnOwnerThatWasDownServeNoOldDocument`.
