# Three failures of `cluster recover`

Independent testers found the first two on real processes; the third was found by reading. `RecoverCommandIT` has a test for each.

| Symptom | Cause | Fix |
|---|---|---|
| After log damage to the controller, neither `recover` nor `recover --accept-log-loss` succeeded. | The lost epochs also count as evidence of an old disk. Each command lifted one block, and `recover` withdrew the other override. | A controller replica that waits for an accepted loss overrides that evidence with it. A later override no longer withdraws the acceptance. |
| `--lost db3:7401` was refused. | An id with a colon was taken for an address, here and in `Router.callNode`. | Both look for a member first. |
| The command ignored a node that could not save its readable writes, which the others' election then dropped. | Only one error code counted as a refusal, and only the candidate had to accept the loss. | Every error fails the command. A voter with lost entries blocks the election until it has accepted, and so saved. |

Accepting a log loss of a data arc still overrides no evidence, because that would declare these disks the valid history.

## After the loss of a zone

The command advised a `node remove` that the controller refuses while it would leave too few nodes or zones. It now makes a dry run, and otherwise advises one replacement per lost node first.
Letting that removal pass was rejected, because it would give up the separation of zones without a decision.

A node that had been declared lost rejoined silently, although it may hold the only copy of acknowledged writes. The override now names the lost nodes. One that meets that record before it has adopted it quarantines its stores, as a fork's node does.
Exiting instead would leave the same step to the operator. Signed histories omit the ids, because a client of 0.3.1 would drop them and so void the signature.
