# Two checks of `FaultHarnessIT` could test nothing

A review of repeated runs of 0.3.1 found both.

**The old disk was current.** A round of `OLD_DISK` injects its transient faults first. In this test they kill every node, so the copy was taken from a dead node, in 14 of 14 runs.
The harness now copies each running node that has no copy before those faults, two seconds ahead, and no longer replaces that copy with one of a dead node. It draws the same random numbers, so the faults and their order are unchanged.
The test passed 5 of 5 runs on four busy cores. In the three runs that compared them, 18 to 42 files differed between the copy and the disk.

**Locality stayed untested.** With slow syncs, all six checks fell into migrations and were skipped, in 1 of 3 runs. If no check has a result after the last round, the harness now suspends the load and repeats the check until one has.
With the first eight checks forced to be skipped, the ninth gave the result, and the test passed.
