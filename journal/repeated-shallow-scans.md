# Hedges repeat the scans of shallow reads

**Found** on real processes, with four shallow readers of a split root and three nodes on four cores. Their reads timed out.

**Cause.** A client hedges a late read across partitions on another coordinating node, which runs all scans again. A long scan is always late, and its copies take processor time from it.

| In the simulator | Reads of the store |
|---|---|
| One read on fast disks | 21 |
| Four concurrent reads, with 20 ms more per disk operation | 401 |
| The same without the client's hedges | 156 |

The polls of a coordinating node, which copy a scan to another owner while the leader is silent, were not counted separately.

**Open.** Without hedges, one slow coordinating node would delay reads until their timeout. A client cannot tell that node from one that is busy with a long scan, which would take a progress message.

**Test.** `ExpensiveReadTest.concurrentShallowReadsOfASplitRootRepeatNoScans`, an expected failure.

**Later.** [A work limit in keys](selections.md#a-work-limit-in-keys) made these scans short, and the test passes.
