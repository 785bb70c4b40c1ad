# SIGTERM during a start exited with 1

**Found by** an independent tester, and reproduced with a node that had no ballast on a full disk. Its start waited for space, and it exited with 1 twenty seconds after SIGTERM.

**Cause.** A stop takes effect only once the start has ended, and the shutdown hook counted each timeout as a failure. A long replay has the same effect.

**Fix.** The timeout exits with 0 if the node has not served yet. It has nothing to hand over, and a start tolerates a crash at any step. A node that has served and cannot stop still exits with 1.

**Rejected.** An immediate exit could fall between taking the watermark and the first append, so that the next start would count as a reboot.

**Test.** `FullDiskIT.sigtermExitsWithZeroWhileAStartWaitsForSpace`.
