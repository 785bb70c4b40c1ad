# Two emptied owners rewind an arc to a lagging third

**Found by** an independent tester of release 0.3.1, on real processes. **It is open.** Two owners acknowledged a put and a delete while the third was down, and then started on empty disks.
The arc continued from the third's log without an override, and served the overwritten and the deleted document.

## Cause

If all owners vote, the most current log wins, and empty replicas vote for any log. The election knows that it may lack commits, and [voids their versions](numbers-after-lost-commits.md), but does not wait.
That is how one current copy rebuilds two lost disks. Nothing on the third owner shows whether it is current or lags.

## Attempts

| Rule | Outcome |
|---|---|
| Wait for an override unless the whole logs among the votes cover every commit | 62 of 253 nearby simulator tests fail. The repair of a restored machine relies on the witness rebuilding two owners that have given up their data. A replica that missed a split would also count as a lost disk. |
| Mark the empty replicas of a node whose watermark proves a lost disk, and wait if they are a quorum | The scenario waits, also across a reboot during the wait, and an override ends it. But `SimulationTest` fails at seed 12, which empties four of five owners beside a current copy and demands progress (`DiskReplacer.replaceAllButOneCopy`). It also misses disks that are replaced with a reboot. |

Both make a current last copy wait too, which the simulator and `DiskFaultTest.lastCopyRebuildsTwoEmptiedDisks` forbid. So a fix first has to give up that recovery: each loss of a majority's disks would then need `cluster recover`.
The last acknowledged position of each arc in `/dev/shm` would tell the two cases apart, but only on the same boot. It was not built.

## Test

`EmptiedMajorityTest`, an expected failure.
