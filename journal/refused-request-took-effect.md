# A refused `resume` ended the drain

**Problem.** `resume --timeout 4` beside a paused peer exited with 1 and said that the drain stayed. If the peer woke within a second, writes were accepted.

**Cause.** The client repeats a request after a third of its timeout, and each copy ran its own status poll. The first copy was refused, and the second saw the peer and committed.
A request is fenced by the epoch of the cluster state, but a refusal did not change that state.

## Options

| Option | Result |
|---|---|
| Send no second copy while the first is pending | Rejected. A copy is also sent after a reset connection, and can arrive after its retry was refused. |
| Let the copies share one poll, or remember refusals in memory | Rejected. A delayed copy can reach the next leader of the controller. |
| Commit a change of the cluster state before every refusal | Chosen. It needs no new format, and a controller of 0.3.1 honours it after a failover. |

`TopologyWriter` commits that epoch in the turn in which the edit was refused, so no copy commits in between. If the commit is not confirmed, the answer is `OUTCOME_UNKNOWN`.
That also stops a deposed leader from refusing by an old topology. A resume with blockers passes through the writer too, and succeeds if another copy has ended the drain meanwhile.

**Cost.** One epoch per refused command. The planner discarded its plan at each change of the cluster state, so a loop of refused commands would have starved the migration
that `resume` waits for. It now compares the states without their epochs.

## The other requests

| Request | Finding |
|---|---|
| Members, settings, drain | A removal that was refused for lack of running nodes could succeed once a node returned. They share the fix. |
| `finalize-upgrade` | A refused one could finalize when the unreachable node returned, which cannot be undone. It now names an epoch. Its own first commit advances that epoch, so copies can rely on different ones, and each refusal commits. |
| `token create` | A refused one could take the name after a revocation, with a secret that nobody saw. It now names an epoch. |
| `split` | One that was refused at the limit of arcs could proceed later. It now names an epoch. |
| Any | `OVERLOADED` for a retry was reported although an earlier copy was unanswered. The client now goes on, and ends with `OUTCOME_UNKNOWN`. |
| `token revoke` | The controller never refuses it. |
| `cluster recover`, `scrub` | They are single attempts at one node. |
| A join | Not fenced, because many nodes join at once. A copy of a refused join that is delayed until an operator has removed the conflicting member adds a member that is down. It gets no data, and `node remove` removes it. |

**Tests.** `RefusalTest`, the two `refusalVoids…` tests of `UpgradeFinalizerTest`, and one in `WriteOutcomeTest`.
