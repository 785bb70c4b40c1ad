# Three failures of `cluster recover`

Independent testers found the first two on real processes; the third was found by reading. `RecoverCommandIT` has a test for each.

| Symptom | Cause | Fix |
|---|---|---|
| After log damage to the controller, neither `recover` nor `recover --accept-log-loss` succeeded. | The lost epochs also count as evidence of an old disk. Each command lifted one block, and `recover` withdrew the other override. | A controller replica that waits for an accepted loss overrides that evidence with it. A later override no longer withdraws the acceptance. |
| `--lost db3:7401` was refused. | An id with a colon was taken for an address, here and in `Router.callNode`. | Both look for a member first. |
| The command ignored a node that could not save its readable writes, which the others' election then dropped. | Only one error code counted as a refusal, and only the candidate had to accept the loss. | Every error fails the command. A voter with lost entries blocks the election until it has accepted, and so saved. |

Accepting a log loss of a data arc still overrides no evidence, because that would declare these disks the valid history.
