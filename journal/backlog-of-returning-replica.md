# A returning replica counted as caught up

**Found by** two independent testers. After a restart, the backlog was 0 and `resume` succeeded while the node held 358 of 8,000 documents. And `node check-stop` let a rolling restart go on while the
last node still lacked 32 MB, so that writes failed.

**Cause.** Only a replica without any state counted as backlog. A node that returns within 10 s is still a voter, and a live voter needed only the log up to the last change of the members.

**Fix.** A replica reports that it is catching up from its start until its commit index reaches that of the last append, and during any snapshot. A leader reports the followers to which it has yet to send a backlog,
which covers one that has not heard of it. `Backlog` and `StopSafety` use the union.

A third tester broke this first fix with an empty disk and one cut link: a replica exists only once a leader has addressed it. `Backlog` now starts from the owners in the topology, not from the reported replicas.

Requiring each owner among the live voters of its leader was rejected: every change of a leader would have shown as a backlog, and refused a `resume` at random. Comparing the indexes of two nodes fails too, since they answer at different times.

**Cost.** Two optional fields in the status. Nodes of earlier releases omit them, so the check is exact only once the restarted node runs 0.3.1. An arc that has had no leader since its owners started now counts as backlog.

**Test.** `LaggingReplicaTest`, with a missing snapshot, missing entries, no append at all, and no replica.
