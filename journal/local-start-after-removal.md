# `cluster start` failed on a removed node

A test killed a local cluster after `node remove --no-wait`.

**Cause.** Only a running node can tell which nodes were removed, and none ran.

**Fix.** When a launched node exits, the command asks the others, forgets it if it was removed, and continues.

**Tests.** `StartAfterRemovalIT`.

## A topology from before the removal

Under load, the same case failed in 1 of 7 runs. The command believed the first nodes that answered, whose topology can predate the removal.
It now waits until a topology lists the exited node as removed, or the controller has confirmed one that does not
(`StartAfterRemovalIT.startDoesNotTrustATopologyFromBeforeTheRemoval`).

**Cost.** If nodes exit for another reason and leave no controller, the error comes after 30 s.

## The test failed on two cores

A developer's build on two cores failed that test with `timed out after 94 s: node ...: no answer from n3`.

**Cause.** The test ran `cluster start` on the common `ForkJoinPool`, which has one worker on two cores. `TestCluster.signalNode` waits for
`Process.onExit()`, which completes on the same pool. So the test blocked after it had resumed n1, and n2 and n3 stayed paused until the command
timed out. The command's error was correct.

**Fix.** The command runs on a virtual thread. So does the reader in `CommandOutputIT.exportContinuesAfterAPageTimesOut`, which also held the worker
during `signalNode`. Limits, timing and assertions are the same.

## An addition chose a removed id

`MembershipIT` failed on a starved machine with "node n1 was removed and cannot join again". `cluster add` asked three nodes for the removed ids, and took no answer within 3 s for an empty list.
It now asks the controller, which the addition needs anyway. `StartAfterRemovalIT.additionReusesNoRemovedIdIfOnlyTheControllerAnswers` tests it.
