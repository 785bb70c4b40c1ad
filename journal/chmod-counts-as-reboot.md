# Open: a chmod or a hard link makes a restart count as a reboot

**Found by** an independent tester.

**Symptom.** After `chmod -R` or `cp -al` of n1's data directory, n1 restarted while n3 was down. All calls got 503 until n3 returned. Nothing was lost.

**Cause.** Since [the fix for a rolled-back watermark](rolled-back-watermark.md), `SharedMemoryFile` takes any new change time of `identity` for a copy.

**Not fixed.** A copy that is restored in place keeps the inode and the modification time, so only the change time shows it. The check stays, because serving an old copy is worse than waiting.

**Test.** `SharedMemoryFileTest.chmodOfTheBoundFileKeepsTheWatermark` is an expected failure.
