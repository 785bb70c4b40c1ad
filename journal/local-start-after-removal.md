# `cluster start` failed on a removed node

An independent tester killed a local cluster after `node remove --no-wait`.

**Cause.** Only a running node can tell which nodes were removed, and none ran.

**Fix.** When a launched node exits, the command asks the others, forgets it if it was removed, and continues.

**Tests.** `StartAfterRemovalIT`.
