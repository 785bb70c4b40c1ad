# Logging the outcomes of conditional writes

## The problem

The log held a conditional write, but not its outcome. If all owners crashed before a checkpoint and then lost the document that the write read, `scrub --accept-loss` replayed it on an empty range
([last-copies.md](last-copies.md#a-replayed-write-after-an-accepted-loss)). We wrote `ReplayAfterLossTest` first, and it showed more than the known case:

- An acknowledged batch was undone, on one arc, on a participant or on the coordinator arc.
- A refused `if-absent` batch took effect.
- A lost patch took no version, so every later put got a lower version than its client had seen.
- A stripe split, which starts after the last document of its collection, computed other boundaries than the topology had. Reads of the root then failed.

## Options

| Option | Result |
|---|---|
| The leader evaluates every write before it logs it, as `WriteResolver` does | It leaves nothing undecidable. But a write must then wait until all earlier writes of its documents are applied, and a large patch is merged twice. Not built. |
| Each node notes outcomes in its own log, outside Raft | At the acknowledgement only the leader's disk has the outcome, and every such write waits for that disk. Not built. |
| The replay waits for a later entry with the outcome, or for an end marker | A suspended replica stops taking entries at 24 MiB, so the marker may never commit. Not built. |
| **A second entry, and a salvage that collects these entries from all owners** | Chosen. |

Nothing reads a `RecordOutcomes` entry but the salvage. It stores the outcomes in the state of the arc, so they survive a crash and reach the other owners with the snapshot, at whatever index that is taken.
The unlogged outcomes are in that state too, so a new leader logs them before it answers a retry.

Three kinds of entry need no second one:

- A write that reads no document, or that `WriteResolver` has resolved.
- A successful write of one patch. Its only effect is lost with its document, so the replay only has to skip a version. The marketplace's writes are all of these two kinds.
- A prepare. In a replay, the participant keeps all writes, and applies those that the decision commits. That replaced the special case in `TransactionRules.finish`.

## Results

On three real nodes, `LastCopyIT` failed in all three layouts before the change, and passes after it. 2,000 seeds passed with 134,551 logged outcomes. None of them emptied a range, so only the scripts cover the replay.

Median latency in ms of 1,500 sequential calls, in three alternating runs. The three nodes shared six cores, and their disk with other work, so the writes are too noisy to show a small change.

| Call | Before | After |
|---|---|---|
| Get | 0.26, 0.29, 0.24 | 0.29, 0.28, 0.24 |
| Put | 1.5, 3.1, 1.5 | 9.5, 1.6, 1.7 |
| Patch of 8 KB | 1.5, 3.3, 2.1 | 4.7, 1.7, 1.8 |
| Batch of a check and a put, now two commits | 1.5, 2.7, 1.5 | 3.6, 3.1, 3.1 |

## Wrong guesses

- That the size of the checked document mattered. A check keeps only the version. The batch was unresolved because it began with the check, and a write is routed by its first mutation.
- That the log of the salvaged replica suffices. After a crash all owners have the same applied index, and the salvaged one may lack the second entry. The logs of child arcs whose split is yet to be replayed count too.
- That a single patch never waits. It can depend on an earlier batch, so it waits if that batch's outcome is unlogged. Votes do as well.
- That each replica can start to keep outcomes when it learns of the finalization. Their states would differ, so an empty entry starts it.

The planted bug that salvages an older replica was no longer caught: that replica now replays the batch of its scenario correctly. The rule still matters for a single patch, which has a new scenario.

## What stays undecidable

An entry is committed before anyone knows its outcome, and the outcome is committed one round later. If every owner crashes in between and loses the document, no disk has the outcome or its input.
No client has been told a result. The write has no effect, is saved, and ends with `OUTCOME_UNKNOWN`. A read in that round may have seen it; only making pages wait for the second entry would prevent that.
It skips one version, so that versions can only rise and no condition matches other content.

Entries from before the finalization of an upgrade have no outcomes at all. `scrub --accept-loss` reports how many it could not decide.

A child arc inherits the results of its parent, but not its unlogged outcomes. It can therefore answer a retry in that one round, and this write would be undecidable although it was acknowledged.
It is counted and saved like the others. We found this by reading, and built nothing for it.

## Review

A review by a non-author found no divergence and no wrong answer without damage. `LoggedOutcomeTest` puts a leadership transfer, a split, a move, a drain and full disks between the two entries.
A transfer stops proposals, so the old leader answers `OUTCOME_UNKNOWN`, and the client's retry gets the result from the new one. These defects had failing tests:

| Defect | Fix |
|---|---|
| Writes that awaited their outcomes counted as waiters of the replica. With 4,096 of them, the arc refused other clients with `OVERLOADED`. | They have a list of their own. |
| A leader whose topology lacked the finalization kept outcomes but never logged them. Its conditional writes timed out, and the unlogged outcomes grew. | An arc that keeps outcomes logs them, whatever the topology says. |
| The saved files had only the last put of a coordinate. A refused batch so removed the only copy of an acknowledged, undecidable one. | The file `superseded` |
| The topology learned of a stripe split whose outcome no log kept. The replay chose other boundaries, and left positions without an arc. | The salvage takes the start of the stripes from the topology. |
| Writes between the two steps of a finalization stayed undecidable until the next checkpoint, up to 10 minutes later. | Each node flushes its store at the second step too. |

A single owner could also accept a loss before the finalization, and store a result code that 0.2.0 cannot decode. It now needs the finalization, as several owners did.

Not built:

- Hiding a split until its outcome is logged. Statuses, refusals and the child arcs all reveal it, and splits from before the finalization would stay undecided.
- A flush when each arc starts to log. It would close the last milliseconds, but costs one flush for each replica.
- One count of undecidable writes for the cluster. Owners that get the snapshot before the replay ends count too, so the command lists nodes.
