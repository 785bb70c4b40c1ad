# Replicas that one restored machine has forked

**Problem.** n2 is restored with its `/dev/shm`, and forms a majority with n1, which was down during its later writes. When n3 returned, it proved the rollback of n2, but its own acknowledged writes
were [overwritten or stayed stuck](rolled-back-watermark.md#open-one-machine-snapshot-and-an-owner-that-was-down). With the new reconciliation disabled, all 18 simulated forks fail: 6 lose the writes, and 12 never become healthy.

Both sides have acknowledged writes, so one side's must leave the cluster. The aim is that they are saved and reported, and that the replicas agree again.

## Who decides

These options were reasoned through, and only the last was built.

| Option | Outcome |
|---|---|
| The witness freezes and saves every shared replica at its proof | In the usual case both other owners are witnesses and nothing has forked. They would save all their data, and stop the arcs. A delayed heartbeat of an exited process also counts as a proof, which is harmless only because that process is gone. |
| The witness reacts to a contradiction of its committed entries | Both sides often elect the same term, and then the logs match. |
| The owner that worked with the restored process always yields | It may hold days of writes, or the only copy of entries from before the snapshot. |
| **The restored process announces itself. An owner that worked with it compares log ends with each other owner, and the less up-to-date replica is saved and discarded.** | Only a live process can announce, so there is no false proof. Without a fork, the later log has all committed entries of the other, so a false suspicion costs a save and a rebuild, and no write. |

The dispute is stored, and its owner ignores the other owners of the arc until they have answered. The flag `FROZEN_REPLICA` did not fit: it makes the repair fetch a snapshot, and keeps the contradicting log.

**The race.** A fork that has trimmed its log offers a snapshot at once, before n3 has met n2. A replica therefore waits 1 s before a leader that it has just met may replace anything, unless it has just heard all owners.
Without that delay, all 6 forks with 200 writes lose the writes of n3. It also delays an ordinary catch-up by snapshot or truncation by 1 s while the third owner is down.

**Found only on real processes.** Both sides had elected the same term, so n1 ended with "both n1 and n3 lead term" 20 ms before the notice arrived. The simulator's 48 forks never had that.
An append from a second leader of a term is now dropped until its sender has been reachable for 3 s. After that the invariant applies as before.

## A snapshot of the memory

Such a process keeps its incarnation, so no peer sees a new one.

| Option | Outcome |
|---|---|
| A peer refuses a heartbeat whose log sequence has gone back | A delayed heartbeat looks the same, and would cost a healthy node its stores. The sequence also catches up while the witness is away. |
| **Peers echo what the process has told them, and the process compares that with its own state** | Its own state never decreases, so no order of delivery misleads it. The echo includes which of the peer's heartbeats the process has acknowledged, which cannot catch up. |

It costs about 15 bytes per heartbeat. No real snapshot of a process was tried: the unit test feeds two instances the same inputs, and the simulator erases the echoes of a running node.

**An unstable test.** `RolledBackMachinesIT` then failed in 2 of 11 runs before any fork existed. It killed n2 directly after n1, during the elections, and a kill before the sync of a new term counts as a reboot.
A loop of only those steps left the arcs waiting in 3 of 24 runs, each time with a log that was "not known to be current". The test then stopped n2 with SIGTERM, and now [kills it after a sync](kill-before-a-term-is-synced.md).

## The report

At first only a log line and a counter told of the saved files. `status` named the quarantine of the restored node, which does not hold the lost writes, and the counter ended with the process.
`status` now counts the files `*-fork.jsonl` on each node.

A second reader interrupted the reconciliation of 199 simulated forks at a random moment: by a kill, a power cut of one or all nodes, a pause, or a cut link between the two owners. A seventh of the draws had no fault. Every acknowledged write was served or saved.

## Limits

- If the witness cannot reach the restored process within that second, or that process has been wiped or rebooted, nothing proves the fork. `RestoredMachineTest` has an expected failure.
  Peers could exchange their observations of third nodes, but only with a way to exclude the false proofs above.
- A witness that has restarted knows only the log sequence, so it misses a snapshot of the memory that has written more since.
- A delete that only the discarded replica has applied leaves no record.
- A split on one side only is not reconciled. It needs an epoch, and so is a [forked history](forked-histories.md).

**Tests.** `RestoredMachineTest`, `HeartbeatEchoesTest`, `RolledBackMachinesIT`. They replace an expected failure that demanded the earlier write back in the cluster.
