# `cluster start` failed on a removed node

An independent tester killed a local cluster after `node remove --no-wait`.

**Cause.** Only a running node can tell which nodes were removed, and none ran.

**Fix.** When a launched node exits, the command asks the others, forgets it if it was removed, and continues.

**Tests.** `StartAfterRemovalIT`.

## A topology from before the removal

Under load, the same case failed in 1 of 7 runs. The command believed the first nodes that answered, whose topology can predate the removal.
It now waits until a topology lists the exited node as removed, or the controller has confirmed one that does not
(`StartAfterRemovalIT.startDoesNotTrustATopologyFromBeforeTheRemoval`).

**Cost.** If nodes exit for another reason and leave no controller, the error comes after 30 s.
