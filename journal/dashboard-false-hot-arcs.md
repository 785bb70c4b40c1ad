# The dashboard showed hot arcs on an idle cluster

An independent tester saw them after a node had missed a status poll, and noted that the page never read `is_disk_full`.

**Cause.** The read count of an arc is the sum of the lifetime counts of the nodes that answered. The page divided the difference of two sums by the time,
so the whole count of a returning node appeared as the reads of one interval.

**Fix.** Each arc of `/v1/status?arcs=true` has `reporting_nodes`, and the page compares only samples in which they are equal. A node with a full disk shows as `disk-full`.

**Cost.** An arc has no rate for the one interval in which its reporting nodes change.

**Tests.** `DashboardIT.countsOfAReturningNodeAreNoArcLoad` and `nodeWithAFullDiskIsNotShownAsUp`.
