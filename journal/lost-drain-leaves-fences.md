# A controller that had lost epochs left fences closed, and used their numbers again

**Found by** an independent tester, also on 0.3.0. One owner of the controller missed `drain --all`, the other two lost their disks, and `cluster recover` continued from the first.
`resume` succeeded and `status` showed no drain, but 91 of 100 puts got `DRAINING`.

**Cause.** A killed node replays fences and splits from its log, but may not have flushed their topology. The controller compared only the desired fence, never a newer one that an arc reports.
It skipped the lost epochs only with `--accept-log-loss`.

**Fix.** The controller replaces a reported fence that contradicts its row. Every recorded override skips the lost epochs (`History.Recovery.getFirstUnusedNumber`). The clock separates them from those of an override that was itself lost.

| Twin | Fix |
|---|---|
| A split could reserve the id of a lost arc. | Arc ids continue from the same number. |
| A delayed request with a lost epoch passed the epoch check. | The cluster state counts as changed in the epoch after the gap. |
| An arc reports only its last split, so two lost splits left positions without a row. | `UnplacedArcs` collects the reports of all descendants first. |
| An emptied only owner of the controller never got a leader, if another node's log named a lost epoch. Seen on real processes. | An owner without a replica of the controller overrides that evidence, as one with lost entries does. |
| An override could precede the arrival of a survivor's later epoch, and so undo its revocation of a token. | The command first waits until the controller's owners have the latest epoch. |

A revocation that no reachable node has stored is lost like any other write; nothing is left to find it by.

`DeclareNodesLost` has no epoch check. The epoch cannot change while the controller waits, which is when a delayed copy matters, and the first node's override changes it before the others get theirs.

**Tests.** `DrainTest.resumeOpensTheFenceOfADrainThatTheControllerHasLost`, `LostEpochsTest`, `RecoverCommandIT.emptiedControllerContinuesAfterTheEpochsThatItHasLost`. The wait for the latest epoch has none.

**Cost.** After an override, epochs and new arc ids have 13 digits.
