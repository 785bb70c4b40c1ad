# The backlog metric missed most of a migration

**Found by** an independent tester: `arcstore_backlog_records` was 43 while `status` showed 44,220, and 0 during a blocked removal, so its alert stayed silent.

**Cause.** The metric counted only the replicas that a node already had, and ignored the topology.

**Fix.** `Backlog.computeNodeShare` runs the calculation of `status` on the node's own report. A receiver cannot know the sizes of the arcs that it has not started, so their leaders count them.
The sum was then 44,713 against 44,198. Asking the peers at each scrape would match node by node, but make the metrics depend on the nodes whose failure they should show.
The alert now follows the sum, and fires when that does not decrease: writes to a blocked arc change it too.

Another tester found the metric at 1% of `status` during a rebuild on an empty disk: the leader counted only for nodes that were not owners yet.
It now reports the reachable followers that need a snapshot, in one more optional field of the status, and counts the arc for each. A follower that only replays the log still counts as 1 per arc.

Deletes of clients lower the backlog of a blocked arc, which silenced the alert. It now also fires when no node has received snapshot bytes for 30 minutes. `.ci/alerts-test.yml` tests the rule.

**Tests.** `StatusTest.metricsAddUpToTheBacklogOfAMoveThatCopiesNothing`, `metricsAddUpToTheBacklogOfARebuildOnAnEmptyDisk` and `metricsShowARemovalThatCannotProceed`.
