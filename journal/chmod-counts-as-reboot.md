# A chmod or a hard link made a restart count as a reboot

**Found by** an independent tester.

**Symptom.** After `chmod -R` or `cp -al` of n1's data directory, n1 restarted while n3 was down. All calls got 503 until n3 returned. Nothing was lost.

**Cause.** Since [the fix for a rolled-back watermark](rolled-back-watermark.md), `SharedMemoryFile` took any new change time of `identity` for a copy.

**Fix.** The watermark is bound to the birth and modification times of `start-marker`, which each start creates again. A copy has a new birth time. So has a restore in place after
a later run, because that run replaced the inode. A copy by hard links keeps the old inode, so a start changes its modification time before it unlinks it.

**Limits.** On a file system without birth times, the change time still decides. Earlier releases leave the marker alone, so their runs with another `/dev/shm` are not detected after a restore in place.

**Tests.** `SharedMemoryFileTest` has `chmod`, `chown`, a hard link, and four ways to copy and restore. A real node remains a voter after `chmod -R` and `chown -R`.

## A start without a free inode left no watermark

A review found that a failed creation of `start-marker` also skipped the watermark, so the next start counted as a reboot. The creation now uses the ballast and waits for space, like every other write of a start.
`SharedMemoryFileTest.startWithoutAFreeInodeLeavesAWatermark` fails without that.
