# `cluster wait` succeeded beside an owner that was down and behind

**Found by** a reader of [an earlier fix](backlog-of-cut-off-owner.md), which left a silent node without a backlog.

**Cause.** The backlog charges a lagging replica only to a node that has answered.

**Fix.** `cluster wait` also counts each data replica on a silent node, unless a leader has answered and does not list it as lagging. It ends when that node has caught up, or has been rebuilt or removed.

The backlog itself is unchanged. Otherwise `node remove` and `cluster rebuild` of one dead node could not finish beside a second one. `resume` already requires an answer from every member.

**Cost.** Beside a stopped node under writes, `cluster wait` exits with 1 after a minute without progress, and names the node.

**Test.** `BacklogWaitTest.waitCountsAnUnreachableOwnerThatMayBeBehind`.
